package mount

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// forkWithOwner is forkWithWork for a fork that has an owner process.
func (f *fixture) forkWithOwner(name string) (killOwner func()) {
	processID, killOwner := f.startOwner()
	c := f.newCall(rand.Text())
	c.Peer.ProcessID = processID
	_, err := f.Fork(f.Context(), c, &tinev1.ForkRequest{
		RequestId: c.RequestID, Ref: "main", Name: name, OwnerPid: uint32(c.Peer.ProcessID),
	}, nil)
	require.NoError(f, err)
	f.writeWork(f.getPath(name), "work")
	return killOwner
}

func (f *fixture) hasWorkspace(name string) bool {
	_, err := f.Catalog.Resolve(f.Context(), call.New(caller.Identity{}), name)
	if err != nil {
		require.ErrorIs(f, err, errcode.NotFound)
	}
	return err == nil
}

// waitForReaper returns once the exits of owner processes so far have had their effect.
func (f *fixture) waitForReaper() {
	require.NoError(f, f.Leases.WaitForSession(f.Context()))
	f.ReportLeaseChange()
	f.waitForCleanup()
}

func TestReaperKeepsAWorkspaceThatWasUnmountedDuringItsStep(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	killOwner := f.forkWithOwner("job")
	f.faults.start("")
	// The reconciler has chosen the discard, and waits for the control service.
	f.faults.setHook("ConfirmLease#1", func() { assert.NoError(t, runUnmount(true)(f, f.newCall("unmount"), "job")) })
	killOwner()
	f.waitForReaper()
	require.Empty(t, f.List())
	require.Equal(t, "work", f.readHead("job"))
}

func TestReaperLeavesALayerThatIsKeptForARescue(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	killOwner := f.forkWithOwner("job")
	m := f.mounts.list()[0]
	f.faults.start("IsOverlayAlive#1")
	f.faults.setHook("IsOverlayAlive#1", func() { m.apply(lifecycle.FindChanges) })
	require.NoError(t, runUnmount(true)(f, f.newCall("unmount"), "job"))
	killOwner()
	f.waitForReaper()
	require.Equal(t, "work", f.readHead("job"))
	require.Equal(t, lifecycle.Kept, m.getLifecycle().Phase)
}

func TestReaperRemovesNothingWithoutAReply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	killOwner := f.forkWithOwner("job")
	f.faults.start("ConfirmLease#1")
	killOwner()
	f.waitUntil("the deletion", func() bool { return !f.hasWorkspace("job") })
	require.Equal(t, []string{"ConfirmLease#1", "ConfirmLease#2", "SetStage#1"}, f.faults.stop()[:3])
}

func TestDiscardedForkGoesOnceItsOwnerHasExited(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, name := range []string{"unused", "taken"} {
		killOwner := f.forkWithOwner(name)
		require.NoError(t, runDiscard(f, f.newCall(name), name))
		require.True(t, f.hasWorkspace(name))
		if name == "taken" {
			held, err := f.takeOver(name, false)
			require.NoError(t, err)
			held.Release(t.Context())
		}
		killOwner()
	}
	f.waitForReaper()
	require.False(t, f.hasWorkspace("unused"))
	require.True(t, f.hasWorkspace("taken"))
}

func TestFailedForkKeepsAWorkspaceThatAnotherMountHasHad(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.start("CreateLayer#1")
	require.ErrorIs(t, operations["fork"].run(f, f.newCall("unused"), "unused"), errInjected)
	require.False(t, f.hasWorkspace("unused"))

	f.faults.start("CreateLayer#1")
	f.faults.setHook("CreateLayer#1", func() {
		if held, err := f.takeOver("taken", true); assert.NoError(t, err) {
			held.Release(t.Context())
		}
	})
	err := operations["fork"].run(f, f.newCall("taken"), "taken")
	require.True(t, f.hasWorkspace("taken"))
	require.ErrorIs(t, err, errcode.OutcomeUnknown)
}

func TestDiscardDeletesItsWorkspaceAfterAFailedRelease(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, step := range []string{"Release#1", "ReleaseReply#1"} {
		f.forkWithWork("job")
		f.faults.start(step)
		request := &tinev1.DiscardRequest{Mount: "job", DeleteWorkspace: true}
		// The reaper may have sent the release first, and got the failure.
		if err := f.Discard(t.Context(), f.newCall(step), request); err != nil {
			require.ErrorIs(t, err, errInjected)
		}
		require.NoError(t, f.Discard(t.Context(), f.newCall(step), request))
		require.False(t, f.hasWorkspace("job"))
	}
}

func TestFailedTakeoverDoesNotCountAsUnchanged(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	operations["takeover"].prepare(f, "job")
	for _, step := range []string{"Acquire#1", "Mount#1"} {
		f.faults.start(step)
		c := f.newCall(step)
		require.ErrorIs(t, runMount(true)(f, c, "job"), errInjected)
		require.Equal(t, step == "Mount#1", c.MayHaveCommitted)
	}
}
