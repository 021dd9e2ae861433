package checkpoint

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxAttemptCount bounds how often a checkpoint starts again after a writer, a new epoch or a collection interfered.
const maxAttemptCount = 4

// ErrRepairNeeded marks the end of an attempt on a head in which the scrub has found lost data. The next attempt must
// be a repair.
var ErrRepairNeeded = errcode.Corrupt.Errorf("the head needs a repair")

// RunAttempts calls try with a new attempt until one fails for a reason that another would not remove.
// earlierErrors joins the errors of the attempts before.
func RunAttempts(
	ctx context.Context, c *call.Call, held Lease,
	try func(attempt lease.Attempt, earlierErrors error) (Outcome, error),
) (Outcome, error) {
	var history error
	for count := 1; ; count++ {
		waitCtx, cancel := c.WithIdleTimeout(ctx)
		endWait := c.Steps.Start("session")
		attempt, err := held.BeginAttempt(waitCtx)
		endWait()
		cancel()
		if err != nil {
			return Outcome{}, err
		}
		attempt.SkipsRewrites = errors.Is(history, errRewriteNotStored)
		result, err := try(attempt, history)
		if !errors.Is(err, snapshot.ErrChanged) && !errors.Is(err, lease.ErrAttemptOutdated) &&
			!IsSourceRejected(err) && !errors.Is(err, errRewriteNotStored) && !errors.Is(err, ErrRepairNeeded) {
			return result, err
		}
		history = errors.Join(history, err)
		if count == maxAttemptCount {
			return Outcome{}, errcode.Unavailable.Errorf("nothing was saved after %d attempts: %s", count, err.Error())
		}
	}
}

// IsSourceRejected reports whether a publication failed because one of its sources is no longer retained, or is not
// in the store yet. The next attempt should do without its optional references.
func IsSourceRejected(err error) bool {
	return errors.Is(err, errcode.SourceGone) || errors.Is(err, errcode.NotStored)
}

// ConfirmHead returns the head of a lease that is held, or the checkpoint that was published with requestID.
func ConfirmHead(ctx context.Context, c *call.Call, held Lease, requestID string) (Outcome, error) {
	response, err := call.Control(ctx, c, held.Confirm, requestID)
	if requestID == c.RequestID && response.GetReplayed() &&
		isOtherCall(c.Request, response.GetFingerprint(), response.GetCheckpoint()) {
		return Outcome{}, requestlog.NewReuseError(requestID)
	}
	return Outcome{
		Checkpoint: response.GetCheckpoint(), UploadedBytes: response.GetUploadedBytes(),
		IsReplayed: response.GetReplayed(), NeedsRepair: response.GetNeedsRepair(),
	}, err
}

// isOtherCall reports whether request differs from the call with fingerprint that has published under its id.
func isOtherCall(request *requestlog.Request, fingerprint uint64, published *controlv1.Checkpoint) bool {
	return contract.IsFingerprintReused(fingerprint, request.GetFingerprint()) ||
		!request.AcceptsMessage(published.GetMessage())
}
