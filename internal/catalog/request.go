package catalog

import (
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// MaxExpiredRequestCount is the number of results that one ExpireRequests command removes at most.
	// Publications wait behind it in the applier.
	MaxExpiredRequestCount = 64
	maxRejectedCallCount   = 64
	uuidLength             = 36
	publishKind            = "publish"
)

// call describes a command that takes effect at most once per request id.
type call struct {
	requestID string
	kind      string
	// subject names what the call acts on, and fingerprint is a hash of its other arguments, or 0 to match any.
	// A repetition must share both.
	subject     string
	fingerprint uint64
}

func hashText(text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text)) // A hash.Hash never returns an error.
	return hash.Sum64()
}

// hashArguments returns a call's fingerprint, which every replica must agree on. Protobuf's encoding is not canonical,
// so the hash is of text, in which fmt sorts a map's keys. A command of format 1 was applied with no fingerprint.
func (t *transaction) hashArguments(options *controlv1.WorkspaceOptions, others ...any) uint64 {
	if t.isVersion1() {
		return 0
	}
	return hashText(fmt.Sprintf("%q %d %d %q %t %q", options.GetLabels(), options.GetKeepLast(),
		options.GetTtl().AsDuration(), options.GetExcludePatterns(), options.GetProtect(), fmt.Sprintln(others...)))
}

// IsFingerprintReused reports whether a request id that was recorded with one fingerprint is repeated with another.
func IsFingerprintReused(recorded, repeated uint64) bool {
	return recorded != 0 && repeated != 0 && recorded != repeated
}

// findResult returns the result of an earlier call with the same request id, or nil if c is to be executed.
func (r *Reader) findResult(c call, stored *catalogv1.Request) (*catalogv1.Request, error) {
	if stored.GetKind() == "" {
		if issuedAt := ParseIssueTime(c.requestID); issuedAt != 0 && issuedAt < r.cluster.GetRequestWatermark() {
			return nil, errcode.FailedPrecondition.Errorf(
				"request id %q dates from %s, and results before %s have expired; "+
					"check the outcome with `tine log` and use a new id, or correct the caller's clock",
				c.requestID, formatTime(issuedAt), formatTime(r.cluster.GetRequestWatermark()))
		}
		return nil, nil
	}
	isOtherCall := stored.GetKind() != c.kind || stored.GetSubjectHash() != hashText(c.subject)
	if isOtherCall || IsFingerprintReused(stored.GetFingerprint(), c.fingerprint) {
		return nil, errcode.InvalidArgument.Errorf(
			"request id %q was used for another call (%s, workspace %q); use a new id",
			c.requestID, stored.GetKind(), stored.GetWorkspace(),
		)
	}
	return stored, nil
}

// StaleTryError rejects a try that may have been sent before the last rejection of its request id.
// A caller whose call began after that rejection sends the command again with RejectionIndex.
type StaleTryError struct {
	RejectionIndex uint64
	// RejectedAt is the steady time of the rejection. It is zero if that went to the same client.
	RejectedAt time.Time
}

func (t *transaction) newStaleTryError(requestID string, stored *catalogv1.Request) error {
	t.hasWrites = true // Under a new leader the rejection's age grows only from its first write on.
	stale := &StaleTryError{RejectionIndex: stored.GetRejectionIndex()}
	if stored.GetRejectedClientId() != t.command.GetClientId() {
		stale.RejectedAt = time.Unix(0, stored.GetRejectedAt())
	}
	return errcode.Unavailable.Errorf("request %q: %w", requestID, stale)
}

func (e *StaleTryError) Error() string {
	return fmt.Sprintf("another try was rejected at index %d; repeat the request", e.RejectionIndex)
}

// executeOnce returns the recorded result of c, after calling execute if there was none.
//
// A rejection leaves the request id free. But the caller takes it as final, and an earlier try of any host may reach
// the log later, when it would succeed. So a try executes only if it names the index of the id's last rejection, which
// no earlier try can know. A caller before release 0.3.0 names none: a rejection then blocks only its own call id.
func (t *transaction) executeOnce(
	c call, execute func() (*catalogv1.Request, error),
) (result *catalogv1.Request, isReplayed bool, err error) {
	stored := getRow[catalogv1.Request](t.Reader, newRequestKey(c.requestID))
	result, err = t.findResult(c, stored)
	if result != nil || err != nil {
		return result, result != nil, err
	}
	rejectedCallIDs := stored.GetRefusedCallIds()
	if slices.Contains(rejectedCallIDs, t.command.GetCallId()) {
		return nil, false, errcode.Unavailable.Errorf(
			"another try of request %q was rejected; repeat the request", c.requestID,
		)
	}
	namesRejection := t.command.RejectionIndex != nil
	if namesRejection && t.command.GetRejectionIndex() < stored.GetRejectionIndex() {
		return nil, false, t.newStaleTryError(c.requestID, stored)
	}
	result, err = execute()
	switch {
	case err == nil:
		result.Kind = c.kind
		result.SubjectHash = hashText(c.subject)
		result.Fingerprint = c.fingerprint
		t.putRequest(c.requestID, result)
	case namesRejection:
		t.putRequest(c.requestID, &catalogv1.Request{
			RefusedCallIds: rejectedCallIDs, RejectionIndex: t.index,
			RejectedClientId: t.command.GetClientId(), RejectedAt: t.getSteadyTimestamp(),
		})
	case t.command.GetIsInDoubt() && len(rejectedCallIDs) >= maxRejectedCallCount:
		err = errcode.OutcomeUnknown.Errorf(
			"an earlier try of request %q may still commit; the last one failed: %s", c.requestID, err.Error(),
		)
	case t.command.GetIsInDoubt():
		t.putRequest(c.requestID, &catalogv1.Request{
			RefusedCallIds: append(rejectedCallIDs, t.command.GetCallId()), RejectionIndex: stored.GetRejectionIndex(),
			RejectedClientId: stored.GetRejectedClientId(), RejectedAt: stored.GetRejectedAt(),
		})
	}
	return result, false, err
}

func (t *transaction) putRequest(requestID string, request *catalogv1.Request) {
	// A result must outlive the time from which its id is rejected, whatever the clocks say.
	request.RecordedAt = max(t.command.GetTime(), ParseIssueTime(requestID), t.cluster.GetRequestWatermark())
	checkpoint := request.GetCheckpoint()
	if checkpoint != nil {
		root := checkpoint.Root
		checkpoint.Root = nil
		defer func() { checkpoint.Root = root }()
	}
	t.put(newRequestKey(requestID), request)
	t.putValue(newKey(requestExpiryTable, uint64(request.RecordedAt)).addStrings(requestID), nil)
}

// restoreCheckpoint returns the checkpoint of a recorded result, with its root unless that has been collected.
func (r *Reader) restoreCheckpoint(result *catalogv1.Request) *controlv1.Checkpoint {
	checkpoint := result.GetCheckpoint()
	if checkpoint == nil || checkpoint.Root != nil {
		return checkpoint
	}
	checkpoint = proto.CloneOf(checkpoint)
	checkpoint.Incomplete = isIncomplete(r.getWorkspace(checkpoint.GetWorkspaceId()), checkpoint.GetSequence())
	checkpoint.Root = getRow[controlv1.Checkpoint](r, newCheckpointKey(getCheckpointID(checkpoint))).GetRoot()
	return checkpoint
}

func (t *transaction) expireRequests(command *catalogv1.ExpireRequests) (count uint64) {
	watermark := max(t.cluster.GetRequestWatermark(), command.GetWatermark())
	// The cursor keeps the scan from iterating over the tombstones of earlier commands.
	lower := newKey(requestExpiryTable, uint64(t.cluster.GetRequestExpiryCursor()))
	t.cluster.RequestWatermark = watermark
	t.cluster.RequestExpiryCursor = watermark
	t.hasWrites = true
	for suffix := range t.scanRange(1, lower, newKey(requestExpiryTable, uint64(watermark))) {
		recordedAt := int64(suffix.getNumber(0))
		if count == MaxExpiredRequestCount {
			t.cluster.RequestExpiryCursor = recordedAt
			break
		}
		requestKey := newRequestKey(suffix[numberLength:].getString())
		if getRow[catalogv1.Request](t.Reader, requestKey).GetRecordedAt() == recordedAt {
			t.deleteRow(requestKey)
		}
		t.deleteRow(newKey(requestExpiryTable).addBytes(suffix))
		count++
	}
	return count
}

// LookupRequest returns the result of the call that committed with a request id.
func (r *Reader) LookupRequest(request *controlv1.LookupRequestRequest) (*controlv1.LookupRequestResponse, error) {
	stored := getRow[catalogv1.Request](r, newRequestKey(request.GetRequestId()))
	if stored.GetKind() == "" {
		return nil, r.finish(errcode.NotFound.Errorf(
			"no call with request id %.128q is recorded", request.GetRequestId(),
		))
	}
	response := &controlv1.LookupRequestResponse{
		Kind:          stored.GetKind(),
		WorkspaceId:   stored.GetWorkspaceId(),
		Workspace:     stored.GetWorkspace(),
		Checkpoint:    r.restoreCheckpoint(stored),
		MountId:       stored.GetMountId(),
		Attempt:       stored.GetAttempt(),
		UploadedBytes: stored.GetUploadedBytes(),
		Fingerprint:   stored.GetFingerprint(),

		SourceFingerprint: stored.GetSourceFingerprint(),
		IsMountAbandoned:  r.isMountAbandoned(stored),
	}
	return response, r.err
}

// ParseIssueTime returns the Unix time in nanoseconds of a request id that starts with a UUIDv7, or else 0.
func ParseIssueTime(requestID string) int64 {
	id, err := uuid.Parse(requestID[:min(len(requestID), uuidLength)])
	if err != nil || len(requestID) < uuidLength || id.Version() != 7 {
		return 0
	}
	// UnixNano is undefined after the year 2262.
	const maxMilliseconds = (1<<63 - 1) / uint64(time.Millisecond)
	return int64(min(key(id[:]).getNumber(0)>>16, maxMilliseconds)) * int64(time.Millisecond)
}

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339)
}
