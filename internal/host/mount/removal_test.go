package mount

import (
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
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

func TestUnmountFindsChangeThatTheTrackerHasLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	require.NoError(t, f.saveMount("job"))
	f.writeWork(f.getPath("job"), "edited")
	captured, err := f.mounts.list()[0].layer.Capture(t.Context(), layer.CaptureOptions{})
	require.NoError(t, err)
	captured.Commit() // The head does not move.
	captured.Close()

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
