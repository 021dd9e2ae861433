package mount

import (
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func (f *fixture) startOwner() (processID int, kill func()) {
	owner := exec.Command("sleep", "infinity")
	require.NoError(f, owner.Start())
	kill = sync.OnceFunc(func() {
		assert.NoError(f, owner.Process.Kill())
		assert.Error(f, owner.Wait())
	})
	f.Cleanup(kill)
	return owner.Process.Pid, kill
}

func TestOwnedForkWithALostReplyNeedsOnlyItsRecord(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	processID, kill := f.startOwner()
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("job", "ForkReply#1", processID))
	f.waitForCleanup()
	f.restartWorker()
	f.waitForReaper()
	require.True(t, f.hasWorkspace("job"))
	kill()
	f.checkNothingIsLeft("job")
	require.False(t, f.hasWorkspace("job"))
}

func TestRepeatedOwnedForkTakesTheLeaseOfALostReply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	processID, kill := f.startOwner()
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("job", "ForkReply#1", processID))
	require.Empty(t, f.runFork("job", "", processID))
	require.NoError(t, runUnmount(false)(f, f.newCall("unmount"), "job"))
	kill()
	f.waitForReaper()
	require.True(t, f.hasWorkspace("job"))
	f.checkNothingIsLeft("job")
}

func TestInterruptedOwnedForkDeletesNoSavedWork(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.Empty(t, f.runFork("job", "", 0))
	f.writeWork(f.getPath("job"), "work")
	require.NoError(t, runUnmount(true)(f, f.newCall("unmount"), "job"))
	f.waitForCleanup()
	// This repetition stops between its lease and its check of the head.
	processID, kill := f.startOwner()
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("job", "AcquireReply#1", processID))
	kill()
	f.checkNothingIsLeft("job")
	require.Equal(t, "work", f.readHead("job"))
	_, err := f.takeOver("job", false)
	require.NoError(t, err)
}
