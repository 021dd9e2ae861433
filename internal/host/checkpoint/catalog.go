package checkpoint

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

// MaxPageSize is the control service's limit on a page of a listing.
const MaxPageSize = 1000

const importPollInterval = 100 * time.Millisecond

// Catalog is a host's access to workspaces that it has not mounted.
type Catalog struct {
	Keeper  *lease.Keeper
	Control *control.Client
	// CopyPacks has the contract of stagedcopy.Copier.CopyPacks.
	CopyPacks func(ctx context.Context, needed *controlv1.NeededPacks, reportProgress func()) error
}

// AcquireFunc takes the lease under which a call publishes. It sets the request's name and purpose.
type AcquireFunc func(request *controlv1.AcquireRequest) (Lease, error)

// RunWithNewLease runs a call that publishes to the workspace name under a lease of its own, unless its request id has
// done so. A workspace that the call creates and does not publish to disappears with the lease.
func (t *Catalog) RunWithNewLease(
	ctx context.Context, c *call.Call, name string, run func(acquire AcquireFunc) (Outcome, error),
) (Outcome, error) {
	var held *lease.Lease
	defer func() {
		if held != nil {
			held.Release(context.WithoutCancel(ctx))
		}
	}()
	if err := t.WaitForSession(ctx, c); err != nil {
		return Outcome{}, err
	}
	if result, isFound, err := t.FindPublished(ctx, c, name); isFound || err != nil {
		return result, err
	}
	c.MayHaveCommitted = false
	return run(func(request *controlv1.AcquireRequest) (_ Lease, err error) {
		request.Name = name
		request.Purpose = controlv1.Purpose_PURPOSE_IMPORT
		request.CreateIfMissing = true
		held, err = t.acquireAfterImports(ctx, c, request)
		return held, err
	})
}

// WaitForSession returns once none of this host's earlier calls can commit any more.
func (t *Catalog) WaitForSession(ctx context.Context, c *call.Call) error {
	ctx, cancel := c.WithIdleTimeout(ctx)
	defer cancel()
	return t.Keeper.WaitForSession(ctx)
}

// acquireAfterImports waits while another import holds the workspace, as when two pushes arrive together.
func (t *Catalog) acquireAfterImports(
	ctx context.Context, c *call.Call, request *controlv1.AcquireRequest,
) (*lease.Lease, error) {
	for deadline := time.Now().Add(c.IdleTimeout); ; {
		var held *lease.Lease
		err := t.RetryUntilStored(ctx, c, request.GetName(), func() (err error) {
			request.RequestId = ""
			held, err = call.Control(ctx, c, t.Keeper.Acquire, request)
			return err
		})
		if errors.Is(err, errcode.OutcomeUnknown) {
			return nil, errcode.Unavailable.Errorf("nothing was saved: %s", err.Error())
		} else if !errors.Is(err, errcode.LeaseHeld) {
			return held, err
		}
		resolved, _ := call.Control(ctx, c, t.Control.Resolve, &controlv1.ResolveRequest{
			Ref: request.GetName(),
		}) // A first import has no head to resolve.
		if resolved.GetWorkspace().GetHolder().GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT {
			return nil, err
		}
		if time.Until(deadline) < 2*importPollInterval || !tick.Sleep(ctx, importPollInterval) {
			// The holder may be an earlier try of this request, which may still commit.
			return nil, errcode.OutcomeUnknown.Errorf("%s", err.Error())
		}
	}
}

// FindPublished returns the checkpoint that an earlier call with this call's request id published, if there is one.
func (t *Catalog) FindPublished(
	ctx context.Context, c *call.Call, workspace string,
) (result Outcome, isFound bool, err error) {
	response, err := call.Control(ctx, c, t.Control.LookupRequest, &controlv1.LookupRequestRequest{
		RequestId: c.RequestID,
	})
	switch {
	case errors.Is(err, errcode.NotFound):
		return Outcome{}, false, nil
	case err != nil:
		return Outcome{}, false, err
	case response.GetKind() != "publish" || (workspace != "" && response.GetWorkspace() != workspace):
		return Outcome{}, false, errcode.InvalidArgument.Errorf(
			"request id %q was used for a %s of workspace %q: choose a new one",
			c.RequestID, response.GetKind(), response.GetWorkspace())
	case isOtherCall(c.Request, response.GetFingerprint(), response.GetCheckpoint()):
		return Outcome{}, false, requestlog.NewReuseError(c.RequestID)
	}
	return Outcome{
		Checkpoint: response.GetCheckpoint(), UploadedBytes: response.GetUploadedBytes(), IsReplayed: true,
	}, true, nil
}

// ReadPinned calls read with the checkpoint ref, which no collection removes meanwhile.
func (t *Catalog) ReadPinned(
	ctx context.Context, c *call.Call, ref string, read func(checkpoint *controlv1.Checkpoint, root tree.Entry) error,
) error {
	pin, err := call.Control(ctx, c, t.Keeper.PinForReading, ref)
	if errors.Is(err, errcode.OutcomeUnknown) {
		// The next reconciliation removes a pin whose reply was lost.
		return errcode.Unavailable.Errorf("resolve %q: %s", ref, err.Error())
	} else if err != nil {
		return err
	}
	defer pin.Release(context.WithoutCancel(ctx))
	checkpoint := pin.GetState().Head
	root, err := DecodeRoot(checkpoint)
	if err != nil {
		return err
	}
	return read(checkpoint, *root)
}

// Resolve returns the checkpoint that ref names.
func (t *Catalog) Resolve(ctx context.Context, c *call.Call, ref string) (*controlv1.Checkpoint, error) {
	response, err := call.Control(ctx, c, t.Control.Resolve, &controlv1.ResolveRequest{Ref: ref})
	return response.GetCheckpoint(), err
}
