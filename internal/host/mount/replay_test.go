package mount

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// failReplay mounts the restored workspace "job" under the request id "mount", and fails its replay.
func (f *fixture) failReplay(shouldFailRemoval bool) error {
	f.faults.start("OpenRoot#1")
	defer f.faults.stop()
	f.faults.setHook("OpenRoot#1", func() {
		if shouldFailRemoval {
			f.faults.start("SetStage#1")
		}
	})
	return runMount(false)(f, f.newCall("mount"), "job")
}

// startWithRestoredWorkspace returns a fixture whose unmounted workspace "job" has had a restore.
func startWithRestoredWorkspace(t *testing.T) *fixture {
	f := startFixture(t)
	f.forkWithWork("job")
	request := &tinev1.RestoreRequest{RequestId: "restore", Mount: "job", Ref: "main"}
	_, err := f.Restore(t.Context(), f.newCall("restore"), request)
	require.NoError(t, err)
	require.NoError(t, runUnmount(false)(f, f.newCall("unmount"), "job"))
	f.waitForCleanup()
	return f
}

func TestFailedReplayFailsASlowCall(t *testing.T) {
	t.Parallel()
	f := startWithRestoredWorkspace(t)
	// This stalls the call between the start of the mount's services and its replay. The duration is the fault.
	f.faults.setHook("Mount#1", func() {
		f.mounts.mutex.Lock()
		time.AfterFunc(4*resumeDelay, f.mounts.mutex.Unlock)
	})
	require.ErrorIs(t, f.failReplay(false), errInjected)
	require.Empty(t, f.List())
}

func TestRepeatedMountRunsAReplayThatWasRolledBack(t *testing.T) {
	t.Parallel()
	f := startWithRestoredWorkspace(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.faults.start("SetStage#1")
	f.faults.setHook("OpenRoot#1", cancel)
	_, err := f.MountWorkspace(ctx, f.newCall("mount"), &tinev1.MountWorkspaceRequest{RequestId: "mount", Ref: "job"})
	f.faults.stop()
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)

	require.NoError(t, runMount(false)(f, f.newCall("mount"), "job"))
	requireReplayedModTime(t, f)
}

func TestRepeatedMountReportsAReplayThatFailedInTheBackground(t *testing.T) {
	t.Parallel()
	f := startWithRestoredWorkspace(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.faults.start("SetStage#1")
	f.faults.setHook("OpenRoot#1", cancel)
	// The fault of the task's replay is set before the call returns, and so before the task can start.
	f.faults.setHook("SetStage#1", func() { f.faults.shouldFailExtraSpace.Store(true) })
	_, err := f.MountWorkspace(ctx, f.newCall("mount"), &tinev1.MountWorkspaceRequest{RequestId: "mount", Ref: "job"})
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)
	f.faults.stop()
	f.waitUntil("the task's replay", func() bool { return !f.faults.shouldFailExtraSpace.Load() })

	if err := runMount(false)(f, f.newCall("mount"), "job"); err == nil {
		requireReplayedModTime(t, f)
	}
}

func TestMountWarnsIfItsReplayExceedsTheLinkLimit(t *testing.T) {
	t.Parallel()
	f := startWithRestoredWorkspace(t)
	f.faults.cause = unix.EMLINK
	f.faults.shouldFailExtraSpace.Store(true)
	c := f.newCall("mount")
	require.NoError(t, runMount(false)(f, c, "job"))
	require.Contains(t, strings.Join(c.GetWarnings(), "\n"), "maximum number of hard links")
	require.Equal(t, "base", f.checkStatus("job"))
}

// requireReplayedModTime checks the file that startWithRestoredWorkspace has restored.
func requireReplayedModTime(t *testing.T, f *fixture) {
	t.Helper()
	head, err := f.Catalog.Resolve(t.Context(), f.newCall("resolve"), "job")
	require.NoError(t, err)
	root, err := checkpoint.DecodeRoot(head)
	require.NoError(t, err)
	saved, err := f.Reader.Lookup(t.Context(), root.Ref, "work")
	require.NoError(t, err)
	live, err := os.Stat(f.getPath("job") + "/work")
	require.NoError(t, err)
	require.True(t, live.ModTime().After(saved.ModTime.Time()), "the restored file has its old mtime")
}

func TestFailedReplayLeavesAMountOnlyWithAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	f := startWithRestoredWorkspace(t)
	require.Equal(t, errcode.Internal, errcode.Classify(f.failReplay(false)))
	require.Empty(t, f.List())

	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(f.failReplay(true)))
	require.NoError(t, runMount(false)(f, f.newCall("mount"), "job"))
	require.Equal(t, "base", f.checkStatus("job"))
}

// Release 0.3.0 has no record.Opening during a replay.
func TestRecoveredMountIsNotReadyBeforeItsReplay(t *testing.T) {
	t.Parallel()
	f := startWithRestoredWorkspace(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.faults.setHook("OpenRoot#1", func() {
		f.faults.hasCrashed.Store(true)
		cancel()
	})
	f.faults.start("")
	_, err := f.MountWorkspace(ctx, f.newCall("mount"), &tinev1.MountWorkspaceRequest{RequestId: "mount", Ref: "job"})
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)
	id := f.mounts.list()[0].record.ID
	require.NoError(t, f.Records.MarkMounted(id))
	f.restartWorker()

	// The task's replay may end before the repetition, so only the stage shows that the call would wait.
	require.Equal(t, record.Opening, f.mounts.list()[0].reconciler.getState().stage)
	require.NoError(t, runMount(false)(f, f.newCall("mount"), "job"))
	requireReplayedModTime(t, f)
	require.Equal(t, record.Mounted, f.mounts.list()[0].reconciler.getState().stage)
}

func TestReplayThatFailsWhileItIsAppliedUndoesAnUnorderedOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	source := t.TempDir()
	f.writeWork(source, "base")
	require.NoError(t, os.WriteFile(source+"/output", nil, 0o644))
	require.NoError(t, os.Chtimes(source+"/output", time.Time{}, time.Unix(1000, 0)))
	f.importDirectory("built", source)
	path := f.forkRef("built", "job")
	restoreJob := func(requestID, mode string) {
		request := &tinev1.RestoreRequest{RequestId: requestID, Mount: "job", Ref: "built", Mtimes: mode}
		_, err := f.Restore(t.Context(), f.newCall(requestID), request)
		require.NoError(t, err)
	}
	require.NoError(t, os.Remove(path+"/output"))
	restoreJob("output", "now")
	f.writeWork(path, "abandoned")
	restoreJob("input", "ordered")
	require.NoError(t, runUnmount(false)(f, f.newCall("unmount"), "job"))
	f.waitForCleanup()

	f.faults.cause = unix.EMLINK
	f.faults.extraSpaceSkipCount.Store(1)
	f.faults.shouldFailExtraSpace.Store(true)
	c := f.newCall("mount")
	require.NoError(t, runMount(false)(f, c, "job"))
	require.Contains(t, strings.Join(c.GetWarnings(), "\n"), "maximum number of hard links")
	output, outputErr := os.Stat(f.getPath("job") + "/output")
	input, inputErr := os.Stat(f.getPath("job") + "/work")
	require.NoError(t, errors.Join(outputErr, inputErr))
	require.Less(t, output.ModTime(), input.ModTime(), "the stale output looks fresh")
	require.Equal(t, "base", f.checkStatus("job"))
}
