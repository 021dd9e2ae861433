package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestFinalRejectionIsTheResultOfItsRequestID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	host := f.newHost("a")
	deletion := &controlv1.DeleteWorkspaceRequest{RequestId: "delete", Name: "job"}
	fork := &controlv1.ForkRequest{RequestId: "fork", Ref: "job", Name: "fork"}
	update := &controlv1.SetOptionsRequest{RequestId: "set", Name: "job", KeepLast: new(uint64(1))}
	requireAllRejected := func() {
		f.requireRejected("", deletion, errcode.NotFound)
		f.requireRejected("", fork, errcode.NotFound)
		f.requireRejected("", update, errcode.NotFound)
		_, err := host.acquire(&controlv1.AcquireRequest{RequestId: "mount", Name: "job", Force: true})
		require.ErrorIs(t, err, errcode.NotFound)
		require.ErrorContains(t, err, `workspace "job" does not exist`)
	}
	requireAllRejected()
	host.createWorkspace("job").release()
	requireAllRejected()
	f.requireRejected("", &controlv1.DeleteWorkspaceRequest{RequestId: "fork", Name: "job"}, errcode.InvalidArgument)
	require.Equal(t, []string{"job"}, f.listNames(nil))
	_, err := f.newReader().LookupRequest(&controlv1.LookupRequestRequest{RequestId: "fork"})
	require.ErrorIs(t, err, errcode.NotFound)

	f.requireApplied("", &catalogv1.ExpireRequests{Watermark: f.now.Add(time.Hour).UnixNano()})
	require.Empty(t, f.listRowNames(requestTable))
}

func TestTransientRejectionBlocksOnlyTheTriesOfItsOwnCall(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	host := f.newHost("a")
	host.createWorkspace("main")
	sendFork := func(callID uint64, isInDoubt bool) error {
		command := wrapOperation(&controlv1.ForkRequest{
			RequestId: "request", Ref: "main", Name: "job", Mount: host.newMount().getIdentity(),
		})
		command.Caller = "a"
		command.CallId = callID
		command.IsInDoubt = isInDoubt
		_, err := f.applyCommand(command)
		return err
	}
	host.lapse()
	require.ErrorIs(t, sendFork(7, true), errcode.StaleSession)
	host.reconcile()
	require.ErrorIs(t, sendFork(7, false), errcode.Unavailable)
	require.NoError(t, sendFork(8, false))
}

func TestHostMayChooseAnotherSourceForARequestID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("main")
	buildFork := func(id, ref string) *controlv1.ForkRequest {
		return &controlv1.ForkRequest{RequestId: id, Ref: ref, Name: "job", SourceFingerprint: 1}
	}
	f.requireRejected("", buildFork("first", "expired@1"), errcode.NotFound)
	f.requireApplied("", buildFork("first", "main@1"))

	mount.publish(mount.startAttempt())
	f.requireRejected("", buildFork("second", "main@1"), errcode.AlreadyExists)
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "job"})
	f.requireRejected("", buildFork("second", "main@2"), errcode.AlreadyExists)
}

func TestRejectedAttemptLeavesItsRequestIDToTheNextOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("job")
	request := mount.startAttempt()
	request.ParentSequence++
	f.requireRejected("a", request, errcode.FailedPrecondition)
	request.ParentSequence--
	mount.publish(request)
}
