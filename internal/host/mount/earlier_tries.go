package mount

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// endEarlierTries ends those tries of c that have no mount, so that c can take their workspace and path. The record of
// a try precedes its intent, so a recovered request can hold the path although c.MayHaveCommitted is false.
func (g *Manager) endEarlierTries(ctx context.Context, c *call.Call) error {
	for _, value := range g.reconcilers.Range {
		r := value.(*reconciler)
		state := r.getState()
		if state.record == nil || state.record.RequestID != c.RequestID || !c.MayHaveCommitted && !state.isUnbuilt {
			continue
		}
		if err := r.endTry(ctx, c); err != nil {
			return errcode.OutcomeUnknown.Errorf("an earlier try may hold the workspace: %s", err.Error())
		}
	}
	return nil
}

func (r *reconciler) endTry(ctx context.Context, c *call.Call) error {
	if stage := r.getState().stage; stage == record.Mounted || stage == record.Unmounted {
		return nil
	}
	ctx, cancel := c.WithIdleTimeout(ctx)
	defer cancel()
	if err := r.lock(ctx); err != nil { // This waits for the step lifecycle.Build.
		return err
	}
	if r.getState().stage == record.Requested {
		r.commitUnusedEnd(record.Abandoned)
	}
	r.unlock()
	if !r.getState().stage.IsEnded() {
		return nil
	}
	return r.reconcile(ctx, c, true)
}

// findFork returns the catalog's result of c's request id if that is a fork, and otherwise nil.
func (g *Manager) findFork(ctx context.Context, c *call.Call) (*controlv1.LookupRequestResponse, error) {
	// In the next session no earlier try of this host can commit.
	if err := g.Catalog.WaitForSession(ctx, c); err != nil {
		return nil, err
	}
	request := &controlv1.LookupRequestRequest{RequestId: c.RequestID}
	result, err := call.Control(ctx, c, g.Catalog.Control.LookupRequest, request)
	if errors.Is(err, errcode.NotFound) || err == nil && result.GetKind() != "fork" {
		return nil, nil
	}
	return result, err
}

// isFirstMount reports whether the lease of mountID is known to be that of c's fork, or to follow only that of an
// abandoned try, in a workspace that has no checkpoint of its own.
func (g *Manager) isFirstMount(ctx context.Context, c *call.Call, mountID string, leased lease.State) bool {
	if leased.Head.GetForkedFrom() == "" {
		return false
	}
	fork, _ := g.findFork(ctx, c) // Without proof the workspace stays.
	return fork.GetMountId() == mountID || fork.GetIsMountAbandoned() && leased.Epoch == fork.GetAbandonedEpoch()+1
}

// undoAbandonedFork returns forkErr. If that is final, it first deletes the workspace of an abandoned try of c, unless
// that has had a lease since or is protected, and returns errcode.OutcomeUnknown if the catalog does not reply.
func (g *Manager) undoAbandonedFork(ctx context.Context, c *call.Call, forkErr error) error {
	switch errcode.Classify(forkErr) {
	case errcode.Unavailable, errcode.OutcomeUnknown, errcode.LeaseHeld:
		return forkErr
	case errcode.LimitExceeded:
		if c.Grant != nil && strings.Contains(forkErr.Error(), errcode.MountLimitText) {
			return forkErr // The gateway goes on to another host.
		}
	default:
	}
	if forkErr == nil || !c.MayHaveCommitted || g.findOpenedMount(c) != nil {
		return forkErr
	}
	fork, err := g.findFork(ctx, c)
	if fork.GetIsMountAbandoned() {
		_, err = call.Control(ctx, c, g.Catalog.Control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{
			Name: fork.GetWorkspace(), WorkspaceId: fork.GetWorkspaceId(), Epoch: fork.GetAbandonedEpoch(),
		})
	}
	switch {
	case err == nil:
		return forkErr
	case errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.PermissionDenied):
		return fmt.Errorf("workspace %q stays if it is protected or has had another mount: %w",
			fork.GetWorkspace(), forkErr)
	default:
		return errcode.OutcomeUnknown.Errorf("the workspace of an earlier try may remain: %w", forkErr)
	}
}

// checkSameOwner rejects the repetition of a fork with another owner process, whose exit would remove the first
// caller's mount, or from under which the mount would be removed.
func checkSameOwner(saved *record.Mount, repeated *caller.Process) error {
	switch first := saved.OwnerProcess; {
	case first == nil && repeated != nil:
		return requestlog.NewReuseError(saved.RequestID)
	case first != nil && (repeated == nil || *first != *repeated):
		return errcode.FailedPrecondition.Errorf(
			"the fork of request id %q belongs to process %d, and is deleted when that exits: use a new request id",
			saved.RequestID, first.ID)
	default:
		return nil
	}
}

// checkOwnableHead rejects an owner process for a repeated fork whose workspace has saved work since it was forked.
func checkOwnableHead(saved *record.Mount, head *controlv1.Checkpoint) error {
	if saved.OwnerProcess != nil && head.GetForkedFrom() == "" {
		return errcode.InvalidArgument.Errorf(
			"the fork of request id %q has saved %s, which an owner process would delete: use a new request id",
			saved.RequestID, checkpoint.FormatRef(head))
	}
	return nil
}
