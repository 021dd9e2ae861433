package mount

import (
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/lease"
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
	f.abandonedForks.remove("job", f.abandonedForks.get("job")) // A restart loses this entry.
	require.Len(t, f.Records.ListDeletions(), 1)
	f.waitForReaper()
	require.True(t, f.hasWorkspace("job"))
	kill()
	f.waitUntil("the deletion", func() bool { return !f.hasWorkspace("job") && len(f.Records.ListDeletions()) == 0 })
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
	f.waitUntil("no pending deletion", func() bool { return len(f.Records.ListDeletions()) == 0 })
}

func TestInterruptedOwnedForkDeletesNoSavedWork(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	require.NoError(t, runUnmount(true)(f, f.newCall("unmount"), "job"))
	f.waitForCleanup()
	// This is a repetition that has stopped between its lease and its check of the head.
	held, err := f.takeOver("job", false)
	require.NoError(t, err)
	processID, kill := f.startOwner()
	owner, err := caller.FindProcess(processID, uint64(processID))
	require.NoError(t, err)
	kill()
	require.Equal(t, lease.Held, held.GetState().Phase)
	f.addDeletion(held, newForkDeletion(held.GetMountID(), "fork", &owner))
	f.waitForReaper()
	require.Equal(t, "work", f.readHead("job"))
	_, err = f.takeOver("job", false)
	require.NoError(t, err)
}
