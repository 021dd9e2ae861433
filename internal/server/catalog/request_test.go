package catalog

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestRepeatedPublishReturnsItsFirstResult(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	b := f.newHost("b")
	mount := a.createWorkspace("main")
	other := a.createWorkspace("other")
	request := mount.startAttempt()
	first := mount.publish(request)
	mount.publish(mount.startAttempt())
	_, err := b.acquire(&controlv1.AcquireRequest{Name: "main", Force: true})
	require.NoError(t, err)

	first.Replayed = true
	requireEqualMessage(t, first, mount.publish(request))
	confirmed, err := f.newReader().ConfirmLease(
		&controlv1.ConfirmLeaseRequest{Mount: mount.getIdentity(), RequestId: request.GetRequestId()}, "a",
	)
	require.NoError(t, err)
	requireEqualMessage(t, first.GetCheckpoint(), confirmed.GetCheckpoint())
	found, err := f.newReader().LookupRequest(&controlv1.LookupRequestRequest{RequestId: request.GetRequestId()})
	require.NoError(t, err)
	requireEqualMessage(t, first.GetCheckpoint(), found.GetCheckpoint())

	reused := other.startAttempt()
	reused.RequestId = request.GetRequestId()
	f.requireRejected("a", reused, errcode.InvalidArgument)
	f.requireRejected(
		"a", &controlv1.ForkRequest{RequestId: request.GetRequestId(), Ref: "main"}, errcode.InvalidArgument,
	)
}

func TestRepeatedForkAndDeleteTakeEffectOnce(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("main")
	fork := &controlv1.ForkRequest{Ref: "main"}
	first := requireResponse[*controlv1.ForkResponse](f, "", fork)
	second := requireResponse[*controlv1.ForkResponse](f, "", fork)
	require.True(t, second.GetReplayed())
	requireEqualMessage(t, first.GetWorkspace(), second.GetWorkspace())

	name := first.GetWorkspace().GetName()
	deletion := &controlv1.DeleteWorkspaceRequest{Name: name}
	f.requireApplied("", deletion)
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: name})
	f.requireApplied("", deletion)
	f.requireRejected(
		"", &controlv1.DeleteWorkspaceRequest{Name: name, WorkspaceId: first.GetWorkspace().GetId()}, errcode.NotFound,
	)
	_, err := f.resolve(name)
	require.NoError(t, err)
}

func TestRequestsExpireByTheWatermark(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("main")
	dated := &controlv1.ForkRequest{RequestId: uuid.Must(uuid.NewV7()).String() + "/fork", Ref: "main"}
	f.requireApplied("", dated)
	for range MaxExpiredRequestCount {
		mount.publish(mount.startAttempt())
	}
	f.now = f.now.Add(time.Hour)
	recent := mount.startAttempt()
	mount.publish(recent)

	expiry := &catalogv1.ExpireRequests{Watermark: f.now.UnixNano()}
	require.EqualValues(t, MaxExpiredRequestCount, requireResponse[uint64](f, "", expiry))
	require.EqualValues(t, 3, requireResponse[uint64](f, "", expiry))
	require.Zero(t, requireResponse[uint64](f, "", &catalogv1.ExpireRequests{Watermark: 1}))
	f.requireRejected("", dated, errcode.FailedPrecondition)
	require.True(t, mount.publish(recent).GetReplayed())
}

func TestResultOutlivesTheTimeInItsID(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(-time.Hour)
	f.newHost("a").createWorkspace("main")
	request := &controlv1.ForkRequest{RequestId: uuid.Must(uuid.NewV7()).String(), Ref: "main"}
	f.requireApplied("", request)
	f.requireApplied("", &catalogv1.ExpireRequests{Watermark: f.now.Add(time.Minute).UnixNano()})
	require.True(t, requireResponse[*controlv1.ForkResponse](f, "", request).GetReplayed())
}

func TestRequestIDIsBoundToEveryArgument(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("main")
	publish := mount.startAttempt()
	publish.Fingerprint = 1
	mount.publish(publish)
	publish.Fingerprint = 2
	f.requireRejected("a", publish, errcode.InvalidArgument)

	labels := map[string]string{"a": "1", "b": "2", "c": "3"}
	for index, request := range []*controlv1.SetOptionsRequest{
		{SetLabels: labels}, {}, {SetLabels: map[string]string{"a": "2"}}, {RemoveLabels: []string{"a"}},
		{SetLabels: labels, KeepLast: new(uint64(0))}, {SetLabels: labels, Protect: new(false)},
		{SetLabels: labels, ClearExcludePatterns: true}, {SetLabels: labels, AddExcludePatterns: []string{"a"}},
	} {
		request.RequestId = "set"
		request.Name = "main"
		if index == 0 {
			f.requireApplied("", request)
			f.requireApplied("", request)
		} else {
			f.requireRejected("", request, errcode.InvalidArgument)
		}
	}
}

func TestReleaseThatKeepsPinsFreesTheWorkspace(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	mount := a.createWorkspace("main")
	f.requireApplied("a", &controlv1.ReleaseRequest{Mount: mount.getIdentity(), KeepPins: true})
	f.requireRejected("a", mount.startAttempt(), errcode.Fenced)

	next, err := f.newHost("b").acquire(&controlv1.AcquireRequest{Name: "main"})
	require.NoError(t, err)
	next.publish(next.startAttempt())
	id := mount.workspace.GetId()
	require.True(t, f.newReader().findPinnedSequences(id)[1])
	next.release()
	require.Equal(t, map[uint64]bool{1: true}, f.newReader().findPinnedSequences(id))
	mount.release()
	require.Empty(t, f.newReader().findPinnedSequences(id))
}
