package server

import (
	"context"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/staging/manager"
)

// StagingFileName is the name of the staging file in a server's data directory.
const StagingFileName = "staged-packs"

// DefaultStagingBytes is the default of the setting staging_size. It holds about 18,000 checkpoints of 47 KB.
const DefaultStagingBytes = 1 << 30

func (s *server) openStaging() (*manager.Manager, error) {
	identity := s.config.Credentials.Identity()
	config := manager.Config{
		ClusterID: identity.ClusterID, ServerName: identity.Name,
		Path: filepath.Join(s.config.Directory, StagingFileName), SizeBytes: s.config.StagingBytes,
		IsStoreSuspect: func() bool {
			return s.store.HasFailedCheck() || s.confirmer.IsStrict() || s.confirmer.IsLate()
		},
		GetConfirmedCount: func() uint64 { return s.confirmer.GetStoredCount() },
		Node:              s.node, Store: s.store.Verifier, Execute: collectedCatalog{s}.Execute,
		TLS: s.config.Credentials.NewClientConfig(pki.RoleServer), Logger: s.config.Logger, Dial: s.config.getDialer(),
	}
	return manager.Open(config)
}

func (s *server) RegisterStaging(
	ctx context.Context, request *connect.Request[controlv1.RegisterStagingRequest],
) (*connect.Response[controlv1.RegisterStagingResponse], error) {
	identity := getIdentity(ctx)
	if identity.Role != pki.RoleServer {
		return nil, errcode.PermissionDenied.Errorf("only a server can register a staging file")
	}
	response, err := s.staging.RegisterServer(ctx, identity.Name, request.Msg)
	return connect.NewResponse(response), err
}

func (s *server) WaitForStored(
	ctx context.Context, request *connect.Request[controlv1.WaitForStoredRequest],
) (*connect.Response[controlv1.WaitForStoredResponse], error) {
	resolved, err := s.Resolve(ctx, connect.NewRequest(&controlv1.ResolveRequest{Ref: request.Msg.GetRef()}))
	if err != nil {
		return nil, err
	}
	response, err := s.staging.WaitForStored(ctx, resolved.Msg.GetCheckpoint())
	return connect.NewResponse(response), err
}

// describeStaging adds the staged packs to status, and marks the followers that are not repaired.
func (s *server) describeStaging(ctx context.Context, status *controlv1.GetClusterStatusResponse) (err error) {
	status.Staging, err = s.staging.GetStatus()
	if status.GetStaging() == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxElectionWait)
	defer cancel()
	s.staging.DescribeServers(ctx, status.GetServers())
	return nil
}

// rollBackAll waits until each staged pack from before the last restore or recovery is stored or lost, and then rolls
// back the workspaces that have lost one.
func (s *server) rollBackAll(ctx context.Context) error {
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	if err := s.staging.WaitForFlush(ctx, cluster.GetFenceIndex()); err != nil {
		return err
	}
	for {
		var candidates []*controlv1.Checkpoint
		workspaceID, err := readLocal(ctx, s, func(reader *catalog.Reader) (id uint64, err error) {
			id, candidates, err = reader.FindRollBack()
			return id, err
		})
		if err != nil || workspaceID == 0 {
			return err
		}
		if err := s.rollBack(ctx, workspaceID, candidates); err != nil {
			return err
		}
	}
}

// rollBack makes the first intact one of candidates the head of the workspace.
func (s *server) rollBack(ctx context.Context, workspaceID uint64, candidates []*controlv1.Checkpoint) error {
	command := &catalogv1.RollBack{WorkspaceId: workspaceID}
	for _, candidate := range candidates {
		corruptions, err := s.auditCheckpoints(ctx, []*controlv1.Checkpoint{candidate}, nil)
		if err != nil {
			return err
		}
		if corruptions[0] == nil {
			command.IntactSequence = new(candidate.GetSequence())
			break
		}
	}
	operation := &catalogv1.Command_RollBack{RollBack: command}
	result, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: operation})
	if head, _ := result.(*controlv1.Checkpoint); head != nil {
		s.config.Logger.Error("a workspace was rolled back",
			"head", catalog.FormatRef(head), "reason", head.GetMessage())
	}
	s.staging.NotifyStored()
	return err
}
