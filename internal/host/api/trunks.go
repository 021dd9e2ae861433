package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// WarmTrunk implements the API.
func (s *Service) WarmTrunk(
	ctx context.Context, request *connect.Request[tinev1.WarmTrunkRequest],
) (*connect.Response[tinev1.WarmTrunkResponse], error) {
	trunks, err := s.waitUntilWarm(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.WarmTrunkResponse{Trunks: convertTrunks(trunks)}), err
}

func (s *Service) waitUntilWarm(
	ctx context.Context, c *call.Call, request *tinev1.WarmTrunkRequest,
) ([]profile.TrunkStatus, error) {
	var owner *inode.Owner
	if requested := request.GetOwner(); requested != nil {
		if request.GetName() == "" {
			return nil, errcode.InvalidArgument.Errorf("an owner needs the name of a trunk")
		}
		if err := mount.CheckOwner(c.Identity, requested.GetUid(), requested.GetGid()); err != nil {
			return nil, err
		}
		owner = &inode.Owner{UID: requested.GetUid(), GID: requested.GetGid()}
	}
	if err := s.waitForHints(ctx, c); err != nil {
		return nil, err
	}
	reportProgress := func() { c.ReportProgress(1, 0) }
	if request.GetName() == "" {
		return s.Data.Profiles.WaitUntilAllWarm(ctx, reportProgress)
	}
	head, root, err := s.resolveHead(ctx, c, request.GetName())
	if err != nil {
		return nil, err
	}
	s.Data.Profiles.ObserveHead(head)
	return s.Data.Profiles.WaitUntilWarm(ctx, *root, owner, reportProgress)
}

// ForgetTrunk implements the API.
func (s *Service) ForgetTrunk(
	ctx context.Context, request *connect.Request[tinev1.ForgetTrunkRequest],
) (*connect.Response[tinev1.ForgetTrunkResponse], error) {
	c := getCall(ctx)
	if err := checkRoot(ctx, "delete a hot set"); err != nil {
		return nil, err
	}
	_, root, err := s.resolveHead(ctx, c, request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	if err := s.waitForHints(ctx, c); err != nil {
		return nil, err
	}
	s.Data.Profiles.Forget(*root)
	if !s.Data.Hints.ExchangeWithServers(ctx, s.Catalog.Control.ListHintServers()) {
		return nil, errcode.OutcomeUnknown.Errorf("no server has confirmed the deletion of the hot set: repeat it")
	}
	return connect.NewResponse(&tinev1.ForgetTrunkResponse{}), nil
}

func (s *Service) waitForHints(ctx context.Context, c *call.Call) error {
	ctx, cancel := context.WithTimeout(ctx, min(c.IdleTimeout, call.ControlTimeout))
	defer cancel()
	if s.Data.Hints.WaitUntilLoaded(ctx) != nil {
		return errcode.Unavailable.Errorf("host %s has not received the hot sets that the servers hold", s.HostName)
	}
	return nil
}

func (s *Service) resolveHead(
	ctx context.Context, c *call.Call, name string,
) (*controlv1.Checkpoint, *tree.Entry, error) {
	if err := limits.CheckName(name); err != nil {
		return nil, nil, err
	}
	response, err := call.Control(ctx, c, s.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: name})
	if err != nil {
		return nil, nil, err
	}
	if response.GetCheckpoint() == nil {
		return nil, nil, errcode.FailedPrecondition.Errorf("workspace %q has no checkpoint yet", name)
	}
	root, err := checkpoint.DecodeRoot(response.GetCheckpoint())
	return response.GetCheckpoint(), root, err
}

func convertTrunks(trunks []profile.TrunkStatus) (converted []*tinev1.TrunkStatus) {
	for _, trunk := range trunks {
		status := &tinev1.TrunkStatus{
			Workspace: trunk.Name, Warm: trunk.IsWarm(),
			AccessCount: uint64(trunk.AccessCount), LoadedCount: uint64(trunk.LoadedCount),
		}
		for _, owner := range trunk.Owners {
			status.Owners = append(status.Owners, &tinev1.Owner{Uid: owner.UID, Gid: owner.GID})
		}
		converted = append(converted, status)
	}
	return converted
}
