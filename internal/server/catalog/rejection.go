package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A caller acts on a rejection, while another try of the same request id may still wait in a socket, a paused host or
// the network. The catalog cannot tell that try from a later one, so it gives both the same answer:
//
//   - A final rejection is the result of its request id, as a success is. Every later try gets it again.
//   - Any other rejection asks for a repetition, and leaves the id free. If the control client is in doubt about an
//     earlier try of its own call, the catalog records that call's id, and rejects its other tries.

const maxRejectedCallCount = 64

// isFinalRejection reports whether err is the outcome of the user's call c, and not a state that the host waits out.
func (t *transaction) isFinalRejection(c call, err error) bool {
	if c.isMountStep || t.command.GetHasPrivateRequestId() || errors.Is(err, contract.ErrHostRemoved) {
		return false
	}
	switch errcode.Classify(err) {
	case errcode.Unavailable, errcode.StaleSession, errcode.NotStored:
		return false
	case errcode.NotFound:
		return c.sourceFingerprint == 0 // Otherwise the host has chosen the missing checkpoint, and chooses another.
	default:
		return true
	}
}

// checkTryAllowed rejects a try of a call that has been told of a rejection.
func (t *transaction) checkTryAllowed(c call, stored *catalogv1.Request) error {
	isRejected := slices.Contains(stored.GetRefusedCallIds(), t.command.GetCallId())
	if !isRejected && t.isIndexedTry() && t.command.GetRejectionIndex() < stored.GetRejectionIndex() {
		t.hasWrites = true
		isRejected = true
	}
	if isRejected {
		return errcode.Unavailable.Errorf("another try of request %q was rejected; repeat the request", c.requestID)
	}
	return nil
}

// isIndexedTry reports whether the command is of a release in which every rejection left its id free. Such a try
// executes only if it names the index of the id's last rejection.
func (t *transaction) isIndexedTry() bool {
	return !t.has(finalRejections) && t.command.RejectionIndex != nil
}

// recordRejection keeps the earlier tries of c from committing after err, and returns the error for the caller.
func (t *transaction) recordRejection(c call, stored *catalogv1.Request, err error) error {
	rejectedCallIDs := stored.GetRefusedCallIds()
	switch {
	case t.has(finalRejections) && t.isFinalRejection(c, err):
		message := strings.ToValidUTF8(err.Error(), "\uFFFD") // Encoding a row with other bytes would stop the replica.
		rejection := &catalogv1.Rejection{Kind: c.kind, Code: string(errcode.Classify(err)), Message: message}
		t.putRequest(c.requestID, &catalogv1.Request{
			SubjectHash: contract.HashText(c.subject), Fingerprint: c.fingerprint,
			SourceFingerprint: c.sourceFingerprint,
			Rejection:         rejection,
		})
	case t.isIndexedTry():
		t.putRequest(c.requestID, &catalogv1.Request{
			RefusedCallIds: rejectedCallIDs, RejectionIndex: t.index,
			RejectedClientId: t.command.GetClientId(), RejectedAt: t.getSteadyTimestamp(),
		})
	case !t.command.GetIsInDoubt():
	case len(rejectedCallIDs) >= maxRejectedCallCount:
		return errcode.OutcomeUnknown.Errorf(
			"an earlier try of request %q may still commit; the last one failed: %s", c.requestID, err.Error(),
		)
	default:
		t.putRequest(c.requestID, &catalogv1.Request{
			RefusedCallIds: append(rejectedCallIDs, t.command.GetCallId()), RejectionIndex: stored.GetRejectionIndex(),
			RejectedClientId: stored.GetRejectedClientId(), RejectedAt: stored.GetRejectedAt(),
		})
	}
	return err
}

// replayRejection returns the error of c, whose request id has the rejection in stored.
func replayRejection(c call, stored *catalogv1.Request) error {
	rejection := stored.GetRejection()
	// The host may choose another checkpoint in each try, so its choice does not identify the call.
	hasSameSource := c.sourceFingerprint != 0 && c.sourceFingerprint == stored.GetSourceFingerprint()
	if !hasSameSource && !c.matches(rejection.GetKind(), stored) {
		return errcode.InvalidArgument.Errorf(
			"request id %q was used for another call (%s), which was rejected; use a new id",
			c.requestID, rejection.GetKind())
	}
	advice := fmt.Sprintf("that is the recorded result of request id %q, so a new try needs a new id", c.requestID)
	return errcode.Code(rejection.GetCode()).Errorf("%s (%s)", rejection.GetMessage(), advice)
}
