package mount

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// crashedOperation is a call that a crash interrupts after each write to the records in turn.
type crashedOperation struct {
	operation
	// failingStep fails in the first try, if it is set.
	failingStep string
	// isDeleted is true if the workspace goes too. head is then empty.
	isDeleted bool
}

func runDiscardWithDeletion(f *fixture, c *call.Call, name string) error {
	return f.Discard(f.Context(), c, &tinev1.DiscardRequest{RequestId: c.RequestID, Mount: name, DeleteWorkspace: true})
}

func runReadOnlyMount(f *fixture, c *call.Call, name string) error {
	_, err := f.MountWorkspace(f.Context(), c,
		&tinev1.MountWorkspaceRequest{RequestId: c.RequestID, Ref: name, ReadOnly: true, Path: f.getPath(name)})
	return err
}

var crashedOperations = map[string]crashedOperation{
	"fork":       {operation: operations["fork"]},
	"lost reply": {operation: operations["fork"], failingStep: "ForkReply#1"},
	"takeover":   {operation: operations["takeover"]},
	"read-only mount": {
		operation: operation{prepare: prepareUnmounted, run: runReadOnlyMount, after: "work", head: "work"},
	},
	"unmount": {operation: operations["unmount-checkpoint"]},
	"discard": {operation: operations["discard"]},
	"deletion": {
		operation: operation{prepare: operations["unmount"].prepare, run: runDiscardWithDeletion, before: "work"},
		isDeleted: true,
	},
}

// crashDuring restarts the worker after the write with writeNumber, or else after run and the steps that follow it.
// It reports whether there was such a write.
func (f *fixture) crashDuring(writeNumber int, kind crashKind, run func()) (hasCrashed bool) {
	faults := f.faults
	hasMount := len(f.List()) > 0
	ctx, cancel := context.WithCancel(f.T.Context())
	defer cancel()
	f.disk.scheduleCrash(writeNumber, func() {
		faults.hasCrashed.Store(true)
		// A failed removal would cancel its intent. A new mount writes no more, and may be flushing the log just now.
		if hasMount {
			_ = f.requests.Close() // restartWorker opens it again.
			cancel()               // A removal would wait for the control service, which the worker no longer reaches.
		}
	})
	f.callContext = ctx
	run()
	f.callContext = nil
	f.waitUntil("the crash or the last step", func() bool { return faults.hasCrashed.Load() || f.isReconciled() })
	hasCrashed = faults.hasCrashed.Swap(true)
	f.disk = f.disk.reset(kind)
	f.restartWorker()
	return hasCrashed
}

// requirePinsOfListedMounts checks that the catalog has exactly the mounts that the host lists, and that these work.
func (f *fixture) requirePinsOfListedMounts() {
	f.Helper()
	f.waitForReaper()
	status, err := f.client.GetClusterStatus(f.Context(), &controlv1.GetClusterStatusRequest{})
	require.NoError(f, err)
	for _, host := range status.GetHosts() {
		require.Contains(f, []string{"host", "other"}, host.GetId(), "pins wait for an operator")
		if host.GetId() == "host" {
			require.Len(f, f.List(), int(host.GetMountCount()))
		}
	}
	for _, m := range f.mounts.list() {
		require.NoError(f, m.enforce())
	}
	for _, listed := range f.List() {
		require.Contains(f, []string{stateWritable, stateReadOnly}, listed.State)
	}
}

// readWork returns the file in the mount of name, or "" if there is none.
func (f *fixture) readWork(name string) string {
	if len(f.List()) == 0 {
		return ""
	}
	content, err := os.ReadFile(f.getPath(name) + "/work")
	require.NoError(f, err)
	return string(content)
}

// runWithCrash reports whether op has a write with writeNumber.
func (f *fixture) runWithCrash(op crashedOperation, writeNumber int, kind crashKind) bool {
	name := rand.Text()
	op.prepare(f, name)
	f.waitForCleanup()
	var isAcknowledged bool
	hasCrashed := f.crashDuring(writeNumber, kind, func() {
		f.faults.start(op.failingStep)
		isAcknowledged = op.run(f, f.newCall(name), name) == nil && !f.faults.hasCrashed.Load()
	})
	// With one kind the repetition races with the reconciler, and with the others it follows that.
	if kind != keepsData {
		f.requirePinsOfListedMounts()
		content := f.readWork(name)
		require.True(f, content == op.after || (content == op.before && !isAcknowledged), "the mount has %q", content)
	}
	require.NoError(f, op.run(f, f.newCall(name), name))
	f.requirePinsOfListedMounts()
	require.Equal(f, op.after, f.readWork(name))
	require.Equal(f, !op.isDeleted, f.hasWorkspace(name))
	if !op.isDeleted {
		require.Equal(f, op.head, f.readHead(name))
	}
	if err := runDiscard(f, f.newCall(rand.Text()), name); !errors.Is(err, errcode.NotFound) {
		require.NoError(f, err)
	}
	f.checkNothingIsLeft(name)
	return hasCrashed
}

// forEachCrash calls run for each kind of crash, with writeNumber from 1 until run reports false.
func forEachCrash(t *testing.T, run func(f *fixture, writeNumber int, kind crashKind) bool) {
	f := startFixtureOnDisk(t, servertest.Options{}, newMemoryDirectory())
	for _, kind := range crashKinds {
		writeNumber := 1
		for ; ; writeNumber++ {
			_, _ = fmt.Fprintf(t.Output(), "%s after write %d\n", kind, writeNumber)
			if !run(f, writeNumber, kind) {
				break
			}
		}
		require.Greater(t, writeNumber, 3, "the operation wrote too little")
	}
}

func TestCrashAfterEachWriteLosesAndLeaksNothing(t *testing.T) {
	for name, op := range crashedOperations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachCrash(t, func(f *fixture, writeNumber int, kind crashKind) bool {
				return f.runWithCrash(op, writeNumber, kind)
			})
		})
	}
}

func TestCrashAfterEachWriteLeavesNoForkOfAnExitedOwner(t *testing.T) {
	for _, failingStep := range []string{"", "ForkReply#1", "CreateLayer#1"} {
		t.Run(failingStep, func(t *testing.T) {
			t.Parallel()
			forEachCrash(t, func(f *fixture, writeNumber int, kind crashKind) bool {
				name := rand.Text()
				processID, kill := f.startOwner()
				hasCrashed := f.crashDuring(writeNumber, kind, func() {
					if f.runFork(name, failingStep, processID) == "" {
						_ = runDiscard(f, f.newCall(rand.Text()), name) // The crash may come first.
					}
				})
				f.requirePinsOfListedMounts()
				kill()
				f.ReportLeaseChange()
				f.checkNothingIsLeft(name)
				require.False(f, f.hasWorkspace(name))
				return hasCrashed
			})
		})
	}
}

func TestRecoveredRequestIsListedAtOnceAndKeepsTheEpochOfALostLease(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	prepareUnmounted(f, "job")
	f.faults.start("")
	f.faults.setHook("AttachLower#1", func() { f.faults.hasCrashed.Store(true) })
	require.ErrorIs(t, runMount(false)(f, f.newCall("mount"), "job"), errInjected)
	taken, err := f.takeOver("job", true)
	require.NoError(t, err)

	f.mayConnect = make(chan struct{})
	f.restartWorker()
	listed := f.List()
	require.Len(t, listed, 1)
	require.Equal(t, stateUnrecovered, listed[0].State)
	require.ErrorIs(t, runDiscard(f, f.newCall("early"), listed[0].Name), errcode.Unavailable)
	close(f.mayConnect)
	f.waitForReaper()
	listed = f.List()
	require.Len(t, listed, 1)
	require.Equal(t, stateFenced, listed[0].State)
	require.ErrorIs(t, os.WriteFile(listed[0].Path+"/late", nil, 0o644), unix.EROFS)
	require.ErrorIs(t, f.saveMount("job"), errcode.Fenced)
	require.Equal(t, taken.GetState().Epoch-1, listed[0].Epoch)
}

// A caller that has no reply to its fork cleans up by the name or the path that it gave.
func TestRemovalOfARecoveredRequestIsUnavailableUntilItIsFinished(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	path := f.getPath("chosen")
	f.faults.start("")
	f.faults.setHook("AttachLower#1", func() { f.faults.hasCrashed.Store(true) })
	_, err := f.Fork(f.Context(), f.newCall("fork"),
		&tinev1.ForkRequest{RequestId: "fork", Ref: "main", Name: "job", Path: path}, nil)
	require.Error(t, err)

	f.mayConnect = make(chan struct{})
	f.restartWorker()
	listed := f.List()
	require.Len(t, listed, 1)
	require.Equal(t, path, listed[0].Path)
	for _, selector := range []string{path, "job"} {
		require.ErrorIs(t, runDiscard(f, f.newCall(rand.Text()), selector), errcode.Unavailable, selector)
		require.ErrorIs(t, runUnmount(false)(f, f.newCall(rand.Text()), selector), errcode.Unavailable, selector)
	}
	require.ErrorIs(t, runDiscard(f, f.newCall(rand.Text()), "other"), errcode.NotFound)
	close(f.mayConnect)
	f.waitForReaper()
	require.NoError(t, runDiscard(f, f.newCall(rand.Text()), "job"))
	require.ErrorIs(t, runDiscard(f, f.newCall(rand.Text()), "job"), errcode.NotFound)
	f.requirePinsOfListedMounts()
	require.Empty(t, f.List())
}

func TestDiscardByNameIsUnavailableDuringAForkOrMount(t *testing.T) {
	t.Parallel()
	for _, operationName := range []string{"fork", "read-only mount", "takeover"} {
		t.Run(operationName, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			op := crashedOperations[operationName]
			op.prepare(f, "job")
			f.waitForCleanup()
			var earlyErr error
			f.faults.start("")
			f.faults.setHook("AttachLower#1", func() { earlyErr = runDiscard(f, f.newCall("early"), "job") })
			require.NoError(t, op.run(f, f.newCall("open"), "job"))
			require.ErrorIs(t, earlyErr, errcode.Unavailable)
			require.NoError(t, runDiscard(f, f.newCall("late"), "job"))
		})
	}
}
