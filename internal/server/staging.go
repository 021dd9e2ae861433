package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/staging/manager"
)

// StagingFileName is the name of the staging file in a server's data directory.
const StagingFileName = "staged-packs"

// AutoStagingBytes makes the staging file follow its disk. It is the default of the setting staging_size.
const AutoStagingBytes = -1

// Such a file starts at initialStagingBytes, and grows while packs need the space. Ten minutes of 250 checkpoints a
// second, of 47 KB each, need 8.2 GiB.
const (
	initialStagingBytes = 1 << 30
	maxAutoStagingBytes = 32 << 30
)

// planStagingFile returns the sizes of packlog.Config on a disk of diskBytes, of which availableBytes are free or
// belong to the staging file.
func planStagingFile(diskBytes, availableBytes int64) (sizeBytes, maxSizeBytes int64) {
	maxSizeBytes = max(min(diskBytes/4, availableBytes/2, maxAutoStagingBytes), packlog.MinSizeBytes)
	return min(maxSizeBytes, initialStagingBytes), maxSizeBytes
}

func (s *server) openStaging() (*manager.Manager, error) {
	identity := s.config.Credentials.Identity()
	config := manager.Config{
		ClusterID: identity.ClusterID, ServerName: identity.Name,
		Path: filepath.Join(s.config.Directory, StagingFileName), SizeBytes: s.config.StagingBytes,
		Grace: s.config.Grace,
		IsStoreSuspect: func() bool {
			isBackupFailing := s.shipper.GetStatus().FailingFor > suspectBackupFailureDuration
			return isBackupFailing || s.store.HasFailedCheck() || s.confirmer.IsStrict() || s.confirmer.IsLate()
		},
		IsBackupLate: func() bool {
			return s.shipper.GetStatus().Lag > s.config.BackupLogInterval+maxSegmentDuration
		},
		GetConfirmedCount: func() uint64 { return s.confirmer.GetStoredCount() + s.shipper.GetSegmentCount() },
		Node:              s.node, Store: s.store.Verifier, Execute: collectedCatalog{s}.Execute,
		TLS: s.config.Credentials.NewClientConfig(pki.RoleServer), Logger: s.config.Logger, Dial: s.config.getDialer(),
	}
	if config.SizeBytes == AutoStagingBytes {
		var disk unix.Statfs_t
		if err := unix.Statfs(s.config.Directory, &disk); err != nil {
			return nil, fmt.Errorf("measure the disk of %s: %w", s.config.Directory, err)
		}
		availableBytes := int64(disk.Bavail) * disk.Bsize
		if existing, err := os.Stat(config.Path); err == nil {
			availableBytes += existing.Size()
		}
		config.SizeBytes, config.MaxSizeBytes = planStagingFile(int64(disk.Blocks)*disk.Bsize, availableBytes)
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

func (s *server) CheckCopies(
	ctx context.Context, request *connect.Request[controlv1.CheckCopiesRequest],
) (*connect.Response[controlv1.CheckCopiesResponse], error) {
	response, err := serveQuery(ctx, s, request, s.staging.CheckCopies)
	if err == nil {
		response.Msg.NeededPacks = s.staging.ListNeededPacks(request.Msg.GetCheckpoint())
	}
	return response, err
}

// describeStaging adds the staged packs to status, and marks the followers that are not repaired.
func (s *server) describeStaging(ctx context.Context, status *controlv1.GetClusterStatusResponse) (err error) {
	status.Staging, err = s.staging.GetStatus(nil)
	if status.GetStaging() == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxElectionWait)
	defer cancel()
	status.Staging, err = s.staging.GetStatus(s.staging.DescribeServers(ctx, status.GetServers()))
	return err
}

// rollBackAll waits until each staged pack from before the last restore or recovery is stored or lost, and then rolls
// back the workspaces that have lost one. A workspace with an unreadable candidate delays only itself, and the
// ancestors whose roll-backs would release its candidates. The error then wraps gc.ErrUnreadable.
func (s *server) rollBackAll(ctx context.Context) error {
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	if err := s.staging.WaitForFlush(ctx, cluster.GetFenceIndex()); err != nil {
		return err
	}
	var skippedID uint64
	var unreadableErr error
	var refs []string
	for {
		pending, err := readLocal(ctx, s, func(reader *catalog.Reader) (catalog.PendingRollBack, error) {
			return reader.FindRollBack(skippedID)
		})
		if err != nil {
			return err
		}
		if pending.WorkspaceID == 0 {
			break
		}
		err = s.rollBack(ctx, pending.WorkspaceID, pending.Candidates)
		if unreadable, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable {
			skippedID = pending.QueuedID
			unreadableErr = err
			refs = append(refs, unreadable.refs...)
		} else if err != nil {
			return err
		}
	}
	slices.Sort(refs)
	refs = slices.Compact(refs)
	s.audits.unreadableRefs.Store(new(refs[:min(len(refs), maxListedCorruptCount)]))
	return unreadableErr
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
			if candidate.GetWorkspaceId() != workspaceID {
				command.AncestorId = candidate.GetWorkspaceId()
			}
			break
		}
	}
	operation := &catalogv1.Command_RollBack{RollBack: command}
	result, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: operation})
	if head, _ := result.(*controlv1.Checkpoint); head != nil {
		s.config.Logger.Error("a workspace was rolled back",
			"head", naming.FormatRef(head), "reason", head.GetMessage())
	}
	s.staging.NotifyStored()
	return err
}
