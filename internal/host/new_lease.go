package host

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/lease"
)

const importPollInterval = 100 * time.Millisecond

// acquireFunc takes the lease under which a call publishes. It sets the request's name and purpose.
type acquireFunc func(request *controlv1.AcquireRequest) (*lease.Lease, error)

// runWithNewLease runs a call that publishes to the workspace name under a lease of its own, unless its request id has done so.
// A workspace that the call creates and does not publish to disappears with the lease.
func (d *daemon) runWithNewLease(ctx context.Context, name string, run func(acquire acquireFunc) (outcome, error)) (outcome, error) {
	var held *lease.Lease
	defer func() {
		if held != nil {
			held.Release(context.WithoutCancel(ctx))
		}
	}()
	if err := d.waitForSession(ctx); err != nil {
		return outcome{}, err
	}
	if result, isFound, err := d.findPublished(ctx, name); isFound || err != nil {
		return result, err
	}
	getCall(ctx).mayHaveCommitted = false
	return run(func(request *controlv1.AcquireRequest) (_ *lease.Lease, err error) {
		request.Name, request.Purpose, request.CreateIfMissing = name, controlv1.Purpose_PURPOSE_IMPORT, true
		held, err = d.acquireAfterImports(ctx, request)
		return held, err
	})
}

// waitForSession returns once none of this host's earlier calls can commit any more.
func (d *daemon) waitForSession(ctx context.Context) error {
	ctx, cancel := withIdleTimeout(ctx)
	defer cancel()
	return d.keeper.WaitForSession(ctx)
}

// acquireAfterImports waits while another import holds the workspace, as when two pushes arrive together.
func (d *daemon) acquireAfterImports(ctx context.Context, request *controlv1.AcquireRequest) (*lease.Lease, error) {
	for deadline := time.Now().Add(getCall(ctx).idleTimeout); ; {
		request.RequestId = ""
		held, err := callControl(ctx, d.keeper.Acquire, request)
		if errors.Is(err, errcode.OutcomeUnknown) {
			return nil, errcode.Unavailable.Errorf("nothing was saved: %s", err.Error())
		} else if !errors.Is(err, errcode.LeaseHeld) {
			return held, err
		}
		resolved, _ := callControl(ctx, d.control.Resolve, &controlv1.ResolveRequest{Ref: request.GetName()}) // A first import has no head to resolve.
		if resolved.GetWorkspace().GetHolder().GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT || time.Until(deadline) < 2*importPollInterval || !sleep(ctx, importPollInterval) {
			return nil, err
		}
	}
}
