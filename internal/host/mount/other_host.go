package mount

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// A caller whose host has failed repeats its request id on another. That host has neither the mount nor the request's
// entry, and must not report "no such mount" for a call that has saved a checkpoint.

// checkCanLookUp fails at once if this host cannot ask the catalog for the request id of a call that found no mount,
// with selectErr. The result is selectErr if no other host can have seen that id.
func (g *Manager) checkCanLookUp(c *call.Call, selectErr error) error {
	if c.HasGeneratedID {
		return selectErr
	}
	if status := g.Leases.GetStatus(); !status.IsReachable {
		return newLookupError(selectErr, status.Err)
	}
	return nil
}

// findSaveElsewhere returns the checkpoint that c's request id has saved in the workspace selector, or else selectErr.
func (g *Manager) findSaveElsewhere(
	ctx context.Context, c *call.Call, selector string, selectErr error,
) (checkpoint.Outcome, error) {
	if err := g.checkCanLookUp(c, selectErr); err != nil {
		return checkpoint.Outcome{}, err
	}
	result, isFound, err := g.Catalog.FindPublished(ctx, c, selector)
	switch {
	case isFound:
		return result, nil
	case err == nil || errors.Is(err, errcode.InvalidArgument):
		return checkpoint.Outcome{}, selectErr
	default:
		return checkpoint.Outcome{}, newLookupError(selectErr, err)
	}
}

// findUnmountElsewhere returns the result of the unmount with c's request id, or else selectErr.
func (g *Manager) findUnmountElsewhere(
	ctx context.Context, c *call.Call, selector string, selectErr error,
) (checkpoint.Outcome, error) {
	if err := g.checkCanLookUp(c, selectErr); err != nil {
		return checkpoint.Outcome{}, err
	}
	lookup := &controlv1.LookupRequestRequest{RequestId: c.RequestID, PrefersUnmount: true}
	earlier, err := call.Control(ctx, c, g.Catalog.Control.LookupRequest, lookup)
	switch {
	case errors.Is(err, errcode.NotFound):
		return checkpoint.Outcome{}, selectErr
	case err != nil:
		return checkpoint.Outcome{}, newLookupError(selectErr, err)
	case earlier.GetFingerprint() != c.Request.GetFingerprint():
		return checkpoint.Outcome{}, selectErr
	case selector != earlier.GetWorkspace() && selector != earlier.GetMountId():
		return checkpoint.Outcome{}, errcode.InvalidArgument.Errorf(
			"request id %q belongs to an unmount of workspace %q: give that name, or choose a new id",
			c.RequestID, earlier.GetWorkspace())
	case earlier.GetKind() != contract.UnmountKind:
		// A rejected unmount has its first save too, and so has one whose host failed before the release.
		return checkpoint.Outcome{}, errcode.OutcomeUnknown.Errorf(
			"another host has saved %s for this unmount, but has not reported the unmount: see `tine list`",
			checkpoint.FormatRef(earlier.GetCheckpoint()))
	}
	return checkpoint.Outcome{Checkpoint: earlier.GetCheckpoint(), IsReplayed: true}, nil
}

func newLookupError(selectErr, lookupErr error) error {
	return errcode.OutcomeUnknown.Errorf("%s; this host cannot ask whether another one has run the request: %s",
		selectErr.Error(), lookupErr.Error())
}
