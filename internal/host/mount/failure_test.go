package mount

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// operation is a call whose steps fail in turn. Its workspace is called name.
type operation struct {
	prepare func(f *fixture, name string)
	run     func(f *fixture, c *call.Call, name string) error
	// before is the file in the mount before the call, and after that after it. Each is empty if there is no mount.
	before, after string
	// head is the file in the workspace's head after the call.
	head string
	// requiredSteps keep the test from passing because a step has lost its hook.
	requiredSteps string
}

func runUnmount(shouldSave bool) func(*fixture, *call.Call, string) error {
	return func(f *fixture, c *call.Call, name string) error {
		_, err := f.Unmount(f.Context(), c, &tinev1.UnmountRequest{
			RequestId: c.RequestID, Mount: name, Checkpoint: shouldSave,
		})
		return err
	}
}

func runDiscard(f *fixture, c *call.Call, name string) error {
	return f.Discard(f.Context(), c, &tinev1.DiscardRequest{RequestId: c.RequestID, Mount: name})
}

func runMount(isForced bool) func(*fixture, *call.Call, string) error {
	return func(f *fixture, c *call.Call, name string) error {
		_, err := f.MountWorkspace(f.Context(), c, &tinev1.MountWorkspaceRequest{
			RequestId: c.RequestID, Ref: name, Force: isForced,
		})
		return err
	}
}

func runRescue(f *fixture, c *call.Call, name string) error {
	_, err := f.Rescue(f.Context(), c, &tinev1.RescueRequest{
		RequestId: c.RequestID, Mount: name, Name: name + "-rescued",
	})
	if err == nil {
		require.Equal(f, "work", f.readHead(name+"-rescued"))
	}
	return err
}

func prepareUnmounted(f *fixture, name string) {
	f.forkWithWork(name)
	require.NoError(f, runUnmount(true)(f, f.newCall(rand.Text()), name))
	f.waitForCleanup()
}

var operations = map[string]operation{
	"fork": {
		prepare: func(*fixture, string) {},
		run: func(f *fixture, c *call.Call, name string) error {
			_, err := f.Fork(f.Context(), c, &tinev1.ForkRequest{RequestId: c.RequestID, Ref: "main", Name: name}, nil)
			return err
		},
		after: "base",
		head:  "base",
		requiredSteps: "SaveMount#1 FlushRequest#1 Fork#1 ForkReply#1 AttachLower#1 OpenMount#1 FlushMount#1 " +
			"CreateLayer#1 Mount#1",
	},
	"mount": {
		prepare: prepareUnmounted, run: runMount(false),
		after: "work", head: "work", requiredSteps: "Acquire#1 AcquireReply#1 SaveMount#1 CreateLayer#1 Mount#1",
	},
	"takeover": {
		prepare: func(f *fixture, name string) {
			prepareUnmounted(f, name)
			_, err := f.takeOver(name, false)
			require.NoError(f, err)
		},
		run: runMount(true), after: "work", head: "work", requiredSteps: "SetStage#1 CreateLayer#2 Destroy#1 Acquire#1",
	},
	"checkpoint": {
		prepare: (*fixture).forkWithWork,
		run: func(f *fixture, c *call.Call, name string) error {
			_, err := f.CreateCheckpoint(f.Context(), c, &tinev1.CreateCheckpointRequest{
				RequestId: c.RequestID, Mount: name,
			})
			return err
		},
		before: "work", after: "work", head: "work", requiredSteps: "Capture#1 SyncCapture#1 Upload#1 PublishReply#1",
	},
	"restore": {
		prepare: (*fixture).forkWithWork,
		run: func(f *fixture, c *call.Call, name string) error {
			_, err := f.Restore(f.Context(), c, &tinev1.RestoreRequest{
				RequestId: c.RequestID, Mount: name, Ref: "main",
			})
			return err
		},
		before: "work", after: "base", head: "base", requiredSteps: "Pin#1 SaveMount#3 OpenRoot#1 PublishReply#2",
	},
	"rescue": {
		prepare: func(f *fixture, name string) {
			f.forkWithWork(name)
			_, err := f.takeOver(name, true)
			require.NoError(f, err)
			require.ErrorIs(f, f.saveMount(name), errcode.Fenced)
		},
		run: runRescue, before: "work", after: "work", head: "base",
		requiredSteps: "Acquire#1 Capture#1 Upload#1 PublishReply#1 Release#1",
	},
	"unmount": {
		prepare: func(f *fixture, name string) {
			f.forkWithWork(name)
			require.NoError(f, f.saveMount(name))
		},
		run: runUnmount(false), before: "work", head: "work",
		requiredSteps: "ConfirmLease#1 TryDetach#1 SetReadOnly#1 Capture#3 SetStage#2 Destroy#1 Release#1",
	},
	"unmount-checkpoint": {
		prepare: (*fixture).forkWithWork, run: runUnmount(true), before: "work", head: "work",
		requiredSteps: "PublishReply#1 TryDetach#1 CheckCopiesUnused#1 Capture#3 SetStage#2 IsOverlayAlive#1",
	},
	"discard": {
		prepare: (*fixture).forkWithWork, run: runDiscard, before: "work", head: "base",
		requiredSteps: "SetStage#1 Destroy#1 CommitDeletions#1 DeleteMount#1 Release#1",
	},
}

// requestLogStep makes every write to the request log fail.
const requestLogStep = "RequestLog"

func TestEachFailedStepLeavesATrueStatusAndSavableWork(t *testing.T) {
	for kind, op := range operations {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t)
			steps := f.runWithFailure(op, "", false)
			require.Subset(t, steps, strings.Fields(op.requiredSteps))
			for _, step := range append(steps, requestLogStep) {
				t.Run(step+" then save", func(t *testing.T) { f.withTest(t).runWithFailure(op, step, false) })
				t.Run(step+" then repeat", func(t *testing.T) { f.withTest(t).runWithFailure(op, step, true) })
			}
		})
	}
}

// runWithFailure returns the steps of op. After an error it repeats op with the same request id, if shouldRepeat.
func (f *fixture) runWithFailure(op operation, failingStep string, shouldRepeat bool) []string {
	name := rand.Text()
	op.prepare(f, name)
	c := f.newCall(name)
	cause := errInjected
	if failingStep == requestLogStep {
		closed, err := requestlog.Open(requestlog.Config{Directory: f.TempDir()})
		require.NoError(f, err)
		require.NoError(f, closed.Close())
		c.Request, err = closed.Begin(name, requestlog.Binding{})
		require.NoError(f, err)
		cause = os.ErrClosed
	}
	f.faults.start(failingStep)
	err := op.run(f, c, name)
	f.waitForCleanup()
	steps := f.faults.stop()
	if err != nil {
		require.ErrorContains(f, err, cause.Error())
		content := f.checkStatus(name)
		require.True(f, content == op.before || (content == op.after && op.before != "" && op.after != ""),
			"the mount holds %q after %v", content, err)
	}
	if err != nil && shouldRepeat {
		// A fork that failed has deleted its workspace, and its request id says so.
		err = op.run(f, f.newCall(name), name)
		if op.before == "" && errors.Is(err, errcode.NotFound) {
			err = op.run(f, f.newCall(rand.Text()), name)
		}
		require.NoError(f, err)
	}
	if err == nil {
		require.Equal(f, op.after, f.checkStatus(name))
		require.Equal(f, op.head, f.readHead(name))
	}
	f.saveAndRemove(name)
	f.checkNothingIsLeft(name)
	return steps
}

// isReconciled reports whether every record belongs to a listed mount, or only waits for its owner process.
func (f *fixture) isReconciled() bool {
	for _, value := range f.reconcilers.Range {
		r := value.(*reconciler)
		isWaiting := r.getState().stage == record.Requested || f.Leases.GetClaim(r.id) == lease.Ended
		if isWaiting || r.getNextStep(true) != lifecycle.Wait || r.isRunning.Load() {
			return false
		}
	}
	return true
}

func (f *fixture) waitForCleanup() {
	f.Helper()
	f.waitUntil("the end of the reconcilers' steps", f.isReconciled)
}

// checkStatus compares status with the kernel and the catalog, and returns the mount's file, or "" if there is no
// mount.
func (f *fixture) checkStatus(name string) string {
	path := f.getPath(name)
	m, err := f.selectMount(call.New(caller.Identity{}), name, lease.Held)
	if errors.Is(err, errcode.NotFound) {
		require.NoDirExists(f, path)
		return ""
	}
	require.NoError(f, err)
	// A restore that has begun ends in the background.
	f.waitUntil("the end of a restore", func() bool {
		m.operationLock <- struct{}{}
		defer m.unlock()
		return m.record.Restore == nil
	})
	require.NoError(f, f.Catalog.Keeper.WaitForSession(f.Context()))
	status, err := f.getStatus(name)
	require.NoError(f, err)
	content, err := os.ReadFile(filepath.Join(path, "work"))
	require.NoError(f, err)
	require.False(f, status.IsIncomplete)
	require.Equal(f, string(content) != f.readHead(name), len(status.Changes) > 0, "%v", status.Changes)
	require.NotEqual(f, stateReadOnly, status.State, status.Reason)
	require.Equal(f, status.State == stateWritable, acceptsWrites(path))
	return string(content)
}

// acceptsWrites changes nothing at path. While a read-only remount syncs the layer, writes already fail with EROFS but
// access(2) still succeeds. unlink(2) checks the mount as a write does, before it looks up the name.
func acceptsWrites(path string) bool {
	return errors.Is(unix.Unlink(filepath.Join(path, "absent")), unix.ENOENT) && unix.Access(path, unix.W_OK) == nil
}

// saveAndRemove proves that the mount, if there is one, can still be saved.
func (f *fixture) saveAndRemove(name string) {
	status, err := f.getStatus(name)
	switch {
	case errors.Is(err, errcode.NotFound):
	case status.State == stateFenced:
		c := f.newCall(rand.Text())
		_, err := f.Rescue(f.Context(), c, &tinev1.RescueRequest{
			RequestId: c.RequestID, Mount: name, Name: name + "-last",
		})
		require.NoError(f, err)
		require.Equal(f, "work", f.readHead(name+"-last"))
		require.NoError(f, runDiscard(f, f.newCall(rand.Text()), name))
	default:
		f.writeWork(f.getPath(name), "later work")
		require.NoError(f, runUnmount(true)(f, f.newCall(rand.Text()), name))
		require.Equal(f, "later work", f.readHead(name))
	}
}

func (f *fixture) checkNothingIsLeft(name string) {
	f.waitForCleanup()
	require.Empty(f, f.List())
	require.NoDirExists(f, f.getPath(name))
	stages, err := f.Records.ListMounts()
	require.NoError(f, err)
	require.Empty(f, stages)
	layerIDs, err := f.Layers.List()
	require.NoError(f, err)
	require.Empty(f, layerIDs)
	require.NoError(f, f.Catalog.Keeper.WaitForSession(f.Context()))
	if resolved, err := f.Catalog.Control.Resolve(f.Context(), &controlv1.ResolveRequest{Ref: name}); err == nil {
		require.NotEqual(f, "host", resolved.GetWorkspace().GetHolder().GetHostName())
	}
}

func TestStatusReadsNoCheckpointThatALostReplyUnpinned(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	c := f.newCall("first")
	first, err := f.CreateCheckpoint(t.Context(), c, &tinev1.CreateCheckpointRequest{
		RequestId: c.RequestID, Mount: "job",
	})
	require.NoError(t, err)
	f.writeWork(f.getPath("job"), "second")
	f.faults.start("PublishReply#1")
	require.ErrorIs(t, f.saveMount("job"), errcode.OutcomeUnknown)
	require.NoError(t, f.Catalog.Keeper.WaitForSession(t.Context()))

	// With keep_last 1 the collector does this, and the caches may have dropped the nodes.
	root, err := checkpoint.DecodeRoot(first.Checkpoint)
	require.NoError(t, err)
	f.packs.Delete(root.Ref.Locator.Pack)
	f.Reader = snapshot.NewReader(f.packs, snapshot.ReaderConfig{})
	require.Equal(t, "second", f.checkStatus("job"))
}

func TestWriteAfterAnUnmountIsKeptForRescue(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	m := f.mounts.list()[0]
	path := t.TempDir()
	// This stands in for a shared mapping in another mount namespace, which writes until the superblock is gone.
	f.faults.start("")
	f.faults.setHook("IsOverlayAlive#1", func() {
		target, err := os.Open(path)
		assert.NoError(t, err)
		assert.NoError(t, errors.Join(m.layer.Mount(t.Context(), m.getLower(), target, false), target.Close()))
		assert.NoError(t, os.WriteFile(filepath.Join(path, "work"), []byte("late"), 0o644))
		assert.NoError(t, m.layer.TryDetach(t.Context()))
	})
	require.NoError(t, runUnmount(true)(f, f.newCall("unmount"), "job"))
	f.waitUntil("the last scan", func() bool { return len(f.List()) == 1 })

	require.Equal(t, "work", f.readHead("job"))
	status, err := f.getStatus("job")
	require.NoError(t, err)
	require.Equal(t, stateFenced, status.State)
	require.Equal(t, []snapshot.PathChange{{Path: "work", Kind: snapshot.Modified}}, status.Changes)
	require.ErrorIs(t, runUnmount(false)(f, f.newCall("again"), "job"), errcode.UnsavedChanges)
	require.NoError(t, runMount(false)(f, f.newCall("mount"), "job"))
	_, err = f.Rescue(t.Context(), f.newCall("rescue"), &tinev1.RescueRequest{Mount: "job", Name: "rescued"})
	require.NoError(t, err)
	require.Equal(t, "late", f.readHead("rescued"))
	require.NoError(t, runDiscard(f, f.newCall("discard"), m.record.ID))
	require.Equal(t, "work", f.checkStatus("job"))
}
