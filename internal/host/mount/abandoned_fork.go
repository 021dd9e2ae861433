package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/requestlog"
)

// abandonedFork describes the tries of one fork that got no reply from the catalog. It is immutable.
// If one of them has created the workspace, and that still has its first epoch, it has never had a mount.
type abandonedFork struct {
	// mountIDs are those of the tries. None has become a mount.
	mountIDs []string
	// owner is the owner process of the last try, or nil.
	owner   *caller.Process
	addedAt time.Time
}

// abandonedForks holds each abandonedFork until a repetition takes the lease. It is safe for concurrent use.
type abandonedForks struct {
	mutex       sync.Mutex
	byRequestID map[string]*abandonedFork
}

func (a *abandonedForks) add(requestID, mountID string, owner *caller.Process) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	added := &abandonedFork{mountIDs: []string{mountID}, owner: owner, addedAt: time.Now()}
	if earlier := a.byRequestID[requestID]; earlier != nil {
		added.mountIDs = append(added.mountIDs, earlier.mountIDs...)
	} else if a.byRequestID == nil {
		a.byRequestID = map[string]*abandonedFork{}
	}
	a.byRequestID[requestID] = added
}

// get returns the entry of requestID, or nil.
func (a *abandonedForks) get(requestID string) *abandonedFork {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.byRequestID[requestID]
}

func (a *abandonedForks) list() map[string]*abandonedFork {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.byRequestID)
}

// remove deletes the entry of requestID, unless a later try has replaced expected.
func (a *abandonedForks) remove(requestID string, expected *abandonedFork) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byRequestID[requestID] == expected {
		delete(a.byRequestID, requestID)
	}
}

// findAbandonedHead returns the first checkpoint of the workspace that a try of abandoned has created, or nil.
// abandoned is nil if the worker knows of no such try. Only the catalog can then tell that one has never had a mount.
func (g *Manager) findAbandonedHead(
	ctx context.Context, c *call.Call, requestID string, abandoned *abandonedFork,
) (*controlv1.Checkpoint, error) {
	// In the next session no such try can commit, or has a lease.
	if err := g.Catalog.WaitForSession(ctx, c); err != nil {
		return nil, err
	}
	request := &controlv1.LookupRequestRequest{RequestId: requestID}
	result, err := call.Control(ctx, c, g.Catalog.Control.LookupRequest, request)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return nil, err
	}
	isKnown := abandoned != nil && slices.Contains(abandoned.mountIDs, result.GetMountId())
	if !isKnown && (result.GetKind() != "fork" || !result.GetIsMountAbandoned()) {
		return nil, nil
	}
	return result.GetCheckpoint(), nil
}

// isFirstMount reports whether held, the lease of a replayed fork, is known to follow only that of an abandoned try.
func (g *Manager) isFirstMount(
	ctx context.Context, c *call.Call, abandoned *abandonedFork, held checkpoint.Lease,
) bool {
	head, _ := g.findAbandonedHead(ctx, c, c.RequestID, abandoned) // Without proof the workspace stays.
	return head != nil && held.GetState().Epoch == head.GetEpoch()+1
}

// deleteAbandonedFork deletes the workspace that a try of abandoned has created, unless it has had a lease since or is
// protected. isKept reports those cases.
func (g *Manager) deleteAbandonedFork(
	ctx context.Context, c *call.Call, requestID string, abandoned *abandonedFork,
) (isKept bool, err error) {
	head, err := g.findAbandonedHead(ctx, c, requestID, abandoned)
	if head != nil {
		_, err = call.Control(ctx, c, g.Catalog.Control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{
			Name: head.GetWorkspace(), WorkspaceId: head.GetWorkspaceId(), Epoch: head.GetEpoch(),
		})
	}
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.PermissionDenied) {
		// The workspace is gone, has another epoch, or is protected.
		var current *controlv1.Checkpoint
		current, err = g.Catalog.Resolve(ctx, c, head.GetWorkspace())
		isKept = current.GetWorkspaceId() == head.GetWorkspaceId()
	}
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return false, err
	}
	g.abandonedForks.remove(requestID, abandoned)
	return isKept, nil
}

// undoAbandonedFork returns forkErr. If that is final, it first deletes the workspace of an abandoned try of c, and
// returns errcode.OutcomeUnknown if that may remain.
func (g *Manager) undoAbandonedFork(ctx context.Context, c *call.Call, forkErr error) error {
	abandoned := g.abandonedForks.get(c.RequestID)
	code := errcode.Classify(forkErr)
	if forkErr == nil || code == errcode.Unavailable || code == errcode.OutcomeUnknown || code == errcode.LeaseHeld {
		return forkErr
	}
	if abandoned == nil && (c.Request == nil || !c.Request.IsRepeated() || g.findOpenedMount(c) != nil) {
		return forkErr
	}
	// The catalog's proof outlasts this call, so with that alone every repetition would have an unknown outcome.
	if isKept, err := g.deleteAbandonedFork(ctx, c, c.RequestID, abandoned); err != nil || isKept && abandoned != nil {
		return errcode.OutcomeUnknown.Errorf("the workspace of an earlier try may remain: %w", forkErr)
	}
	return forkErr
}

// reapAbandonedForks deletes the workspaces whose owner process has exited before they had a mount.
func (g *Manager) reapAbandonedForks(ctx context.Context) error {
	for requestID, abandoned := range g.abandonedForks.list() {
		if abandoned.owner != nil && abandoned.owner.HasExited() {
			if _, err := g.deleteAbandonedFork(ctx, call.New(caller.Identity{}), requestID, abandoned); err != nil {
				return err
			}
		} else if time.Since(abandoned.addedAt) > requestlog.Retention {
			g.abandonedForks.remove(requestID, abandoned)
		}
	}
	return nil
}
