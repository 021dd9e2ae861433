package catalog

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// MaxExpiredRequestCount is the number of results that one ExpireRequests command removes at most.
	// Publications wait behind it in the applier.
	MaxExpiredRequestCount = 64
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
	// sourceFingerprint is ForkRequest.source_fingerprint.
	sourceFingerprint uint64
	// isMountStep marks a command whose rejection describes one mount or attempt, and is no result of the user's call.
	isMountStep bool
}

// hashArguments returns a call's fingerprint, which every replica must agree on. Protobuf's encoding is not canonical,
// so the hash is of text, in which fmt sorts a map's keys. A command of format 1 was applied with no fingerprint.
func (t *transaction) hashArguments(options *controlv1.WorkspaceOptions, others ...any) uint64 {
	if !t.has(requestFingerprints) {
		return 0
	}
	return contract.HashText(fmt.Sprintf("%q %d %d %q %t %q", options.GetLabels(), options.GetKeepLast(),
		options.GetTtl().AsDuration(), options.GetExcludePatterns(), options.GetProtect(), fmt.Sprintln(others...)))
}

// matches reports whether c repeats the call of the given kind that stored describes.
func (c call) matches(kind string, stored *catalogv1.Request) bool {
	hasSameSubject := kind == c.kind && stored.GetSubjectHash() == contract.HashText(c.subject)
	return hasSameSubject && !contract.IsFingerprintReused(stored.GetFingerprint(), c.fingerprint)
}

// findResult returns the result of an earlier call with the same request id, or nil if c is to be executed.
func (r *Reader) findResult(c call, stored *catalogv1.Request) (*catalogv1.Request, error) {
	if stored.GetRejection() != nil {
		return nil, replayRejection(c, stored)
	}
	if stored.GetKind() == "" {
		if issuedAt := naming.ParseIssueTime(c.requestID); issuedAt != 0 && issuedAt < r.cluster.GetRequestWatermark() {
			return nil, errcode.FailedPrecondition.Errorf(
				"request id %q dates from %s, and results before %s have expired; "+
					"check the outcome with `tine log` and use a new id, or correct the caller's clock",
				c.requestID, formatTime(issuedAt), formatTime(r.cluster.GetRequestWatermark()))
		}
		return nil, nil
	}
	if !c.matches(stored.GetKind(), stored) {
		return nil, errcode.InvalidArgument.Errorf(
			"request id %q was used for another call (%s, workspace %q); use a new id",
			c.requestID, stored.GetKind(), stored.GetWorkspace(),
		)
	}
	return stored, nil
}

// executeOnce returns the recorded result of c, after calling execute if there was none.
// rejection.go describes what a rejection records.
func (t *transaction) executeOnce(
	c call, execute func() (*catalogv1.Request, error),
) (result *catalogv1.Request, isReplayed bool, err error) {
	stored := getRow[catalogv1.Request](t.Reader, newRequestKey(c.requestID))
	result, err = t.findResult(c, stored)
	if result != nil || err != nil {
		return result, result != nil, err
	}
	if err := t.checkTryAllowed(c, stored); err != nil {
		return nil, false, err
	}
	result, err = execute()
	if err != nil {
		return result, false, t.recordRejection(c, stored, err)
	}
	result.Kind = c.kind
	result.SubjectHash = contract.HashText(c.subject)
	result.Fingerprint = c.fingerprint
	t.putRequest(c.requestID, result)
	return result, false, nil
}

// getUnmountID returns the id of the row for an unmount, whose request id may also have the row of a checkpoint.
// No caller's id has a control character.
func getUnmountID(requestID string) string { return requestID + "\x03" }

// recordUnmount makes the head of the workspace that mount holds, if any, the result of unmount, which may be nil.
func (t *transaction) recordUnmount(mount *catalogv1.Mount, unmount *controlv1.UnmountCall) {
	workspace := t.getLeasedWorkspace(mount)
	if unmount == nil || workspace == nil {
		return
	}
	t.putRequest(getUnmountID(unmount.GetRequestId()), &catalogv1.Request{
		Kind: contract.UnmountKind, Fingerprint: unmount.GetFingerprint(), MountId: mount.GetId(),
		WorkspaceId: workspace.GetId(), Workspace: workspace.GetName(),
		Checkpoint: t.getCheckpoint(workspace, workspace.GetHeadSequence()),
	})
}

func (t *transaction) putRequest(requestID string, request *catalogv1.Request) {
	// A result must outlive the time from which its id is rejected, whatever the clocks say.
	request.RecordedAt = max(t.command.GetTime(), naming.ParseIssueTime(requestID), t.cluster.GetRequestWatermark())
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
	describeIncomplete(checkpoint, r.getWorkspace(checkpoint.GetWorkspaceId()))
	checkpoint.Root = getRow[controlv1.Checkpoint](r, newCheckpointKey(contract.GetCheckpointID(checkpoint))).GetRoot()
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
	if request.GetPrefersUnmount() {
		stored = cmp.Or(getRow[catalogv1.Request](r, newRequestKey(getUnmountID(request.GetRequestId()))), stored)
	}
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
	if response.GetIsMountAbandoned() {
		workspace := r.getWorkspace(stored.GetWorkspaceId())
		response.AbandonedEpoch = max(workspace.GetAbandonedEpoch(), stored.GetCheckpoint().GetEpoch())
	}
	return response, r.err
}

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339)
}
