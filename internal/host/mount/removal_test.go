package mount

import (
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestDiscardReturnsBeforeTheLayersCommitAndKeepsTheRecordUntilThen(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	mayCommit := make(chan struct{})
	allowCommit := sync.OnceFunc(func() { close(mayCommit) })
	defer allowCommit()
	listStages := func() []record.Stage {
		stages, err := f.Records.ListMounts()
		require.NoError(t, err)
		return slices.Collect(maps.Values(stages))
	}
	f.faults.start("")
	f.faults.setHook("CommitDeletions#1", func() { <-mayCommit })

	require.NoError(t, runDiscard(f, f.newCall("discard"), "job"))
	require.NoDirExists(t, f.getPath("job"))
	require.Equal(t, []record.Stage{record.Removed}, listStages())
	allowCommit()
	f.waitForCleanup()
	require.Empty(t, listStages())
}

func TestRepeatedDeletionDoesNotWaitForTheLayersCommit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	isCommitting, mayCommit := make(chan struct{}), make(chan struct{})
	defer close(mayCommit)
	f.faults.start("")
	f.faults.setHook("CommitDeletions#1", func() {
		close(isCommitting)
		<-mayCommit
	})
	require.NoError(t, runDiscardWithDeletion(f, f.newCall("discard"), "job"))
	<-isCommitting
	require.NoError(t, runDiscardWithDeletion(f, f.newCall("discard"), "job"))
}

// forkWithLostChange returns the mount "job", whose tracker takes an unsaved change for saved.
func forkWithLostChange(t *testing.T) (*fixture, *Mount) {
	f := startFixture(t)
	f.forkWithWork("job")
	require.NoError(t, f.saveMount("job"))
	f.writeWork(f.getPath("job"), "edited")
	m := f.mounts.list()[0]
	captured, err := m.layer.Capture(t.Context(), layer.CaptureOptions{})
	require.NoError(t, err)
	captured.Commit() // The head does not move.
	captured.Close()
	return f, m
}

func TestLayerIsKeptForAChangeThatTheTrackerHasLost(t *testing.T) {
	t.Parallel()
	f, m := forkWithLostChange(t)
	require.NoError(t, runUnmount(true)(f, f.newCall("saving"), "job"))
	require.Equal(t, lifecycle.Kept, f.waitForVerification(m))
	request := &tinev1.RescueRequest{RequestId: "rescue", Mount: "job", Name: "rescued"}
	_, err := f.Rescue(t.Context(), f.newCall("rescue"), request)
	require.NoError(t, err)
	require.Equal(t, "edited", f.readHead("rescued"))
}

func TestUnmountOnADrainingHostFindsChangeThatTheTrackerHasLost(t *testing.T) {
	t.Parallel()
	f, _ := forkWithLostChange(t)
	f.IsDraining = func() bool { return true }
	require.ErrorIs(t, runUnmount(false)(f, f.newCall("plain"), "job"), errcode.UnsavedChanges)
	require.NoError(t, runUnmount(true)(f, f.newCall("saving"), "job"))
	require.Equal(t, "edited", f.readHead("job"))
}

func TestRepeatedUnmountIsNotFoundAfterAnotherCallRemovedItsMount(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, test := range map[string]struct {
		failingStep string
		remove      func(*fixture, *call.Call, string) error
	}{
		"discarded":   {"TryDetach#1", runDiscard},
		"unmounted":   {"TryDetach#1", runUnmount(true)},
		"uncommitted": {"SetStage#1", runDiscard},
	} {
		f.forkWithWork(name)
		f.faults.start(test.failingStep)
		require.ErrorIs(t, runUnmount(true)(f, f.newCall(name), name), errInjected)
		require.Equal(t, "work", f.readHead(name))
		f.writeWork(f.getPath(name), "later")
		require.NoError(t, test.remove(f, f.newCall(name+"-removal"), name))
		f.waitForCleanup()
		require.ErrorIs(t, runUnmount(true)(f, f.newCall(name), name), errcode.NotFound)
	}
}

func TestRemovalWhoseReleaseIsRejectedStillEndsTheLease(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, remove := range map[string]func(*fixture, *call.Call, string) error{
		"unmounted": runUnmount(true), "discarded": runDiscard,
	} {
		f.forkWithWork(name)
		f.faults.start("Release#1")
		require.NoError(t, remove(f, f.newCall(name), name))
		resolved, err := f.Catalog.Control.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: name})
		require.NoError(t, err)
		require.Nil(t, resolved.GetWorkspace().GetHolder(), name)
		f.waitForCleanup()
	}
}

// The fixture of a parallel test would copy these mounts into a new namespace, which keeps their overlays alive.
func TestUnmountWithoutALeaseReleasesItsPinsWithinTheCall(t *testing.T) {
	f := startFixture(t)
	prepareUnmounted(f, "read-only")
	require.NoError(t, runReadOnlyMount(f, f.newCall("mount"), "read-only"))
	f.forkWithWork("fenced")
	require.NoError(t, f.saveMount("fenced"))
	_, err := f.takeOver("fenced", true)
	require.NoError(t, err)
	for _, m := range f.mounts.listVisible() {
		require.NoError(t, runUnmount(false)(f, f.newCall(m.getName()), m.getName()))
		require.Equal(t, lease.Released, f.Leases.GetClaim(m.record.ID), m.getName())
	}
}

// A child of the daemon has such a reference between its fork and its exec.
func TestUnmountWithoutALeaseOutlastsABriefReferenceToItsOverlay(t *testing.T) {
	f := startFixture(t)
	prepareUnmounted(f, "job")
	require.NoError(t, runReadOnlyMount(f, f.newCall("mount"), "job"))
	m := f.mounts.listVisible()[0]
	reference, err := unix.OpenTree(unix.AT_FDCWD, m.record.Path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	require.NoError(t, err)
	closeReference := sync.OnceFunc(func() { fd.Close(reference) })
	defer closeReference()
	f.faults.start("")
	f.faults.setHook("IsOverlayAlive#3", closeReference)
	require.NoError(t, runUnmount(false)(f, f.newCall("unmount"), "job"))
	require.Equal(t, lease.Released, f.Leases.GetClaim(m.record.ID))
}
