package mount

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// runFork forks "main" with name as the request id and the workspace's name, while failingStep fails.
func (f *fixture) runFork(name, failingStep string, ownerProcessID int) errcode.Code {
	f.faults.start(failingStep)
	defer f.faults.stop()
	c := f.newCall(name)
	c.Peer.ProcessID = ownerProcessID
	request := &tinev1.ForkRequest{RequestId: name, Ref: "main", Name: name, OwnerPid: uint32(ownerProcessID)}
	if _, err := f.Fork(f.Context(), c, request, nil); err != nil {
		require.ErrorIs(f, err, errInjected)
		return errcode.Classify(err)
	}
	return ""
}

func TestMountThatFailsAfterFencingGivesOutcomeUnknown(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	prepareUnmounted(f, "job")
	_, err := f.takeOver("job", false)
	require.NoError(t, err)
	f.faults.cause = errcode.NoSpace
	// Only the first takeover has a holder to fence.
	for _, expected := range []errcode.Code{errcode.OutcomeUnknown, errcode.NoSpace} {
		f.faults.start("CreateLayer#2")
		err := runMount(true)(f, f.newCall(string(expected)), "job")
		require.Equal(t, expected, errcode.Classify(err), "%v", err)
		require.NoError(t, f.Catalog.Keeper.WaitForSession(t.Context()))
	}
}

func TestFailedRepetitionDeletesTheWorkspaceOfALostReply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.cause = errcode.NoSpace
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("after-lease", "ForkReply#1", 0))
	require.Equal(t, errcode.NoSpace, f.runFork("after-lease", "Mount#1", 0))
	require.False(t, f.hasWorkspace("after-lease"))

	require.Equal(t, errcode.OutcomeUnknown, f.runFork("before-lease", "ForkReply#1", 0))
	f.CheckStore = func() error { return errcode.FailedPrecondition.Errorf("%w", errInjected) }
	require.Equal(t, errcode.FailedPrecondition, f.runFork("before-lease", "", 0))
	require.False(t, f.hasWorkspace("before-lease"))
}

func TestRepetitionOverATokensLimitDeletesTheWorkspaceOfALostReply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.cause = errcode.NoSpace
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("job", "ForkReply#1", 0))
	// Only after the limit of a host does the gateway repeat the fork on another.
	for _, limitText := range []string{errcode.MountLimitText, "the token has its limit of"} {
		f.CheckStore = func() error { return errcode.LimitExceeded.Errorf("%s 1 mounts", limitText) }
		c := f.newCall("job")
		c.Grant = &controlv1.Grant{WritePatterns: []string{"*"}}
		_, err := f.Fork(t.Context(), c, &tinev1.ForkRequest{RequestId: "job", Ref: "main", Name: "job"}, nil)
		require.ErrorIs(t, err, errcode.LimitExceeded)
		require.Equal(t, limitText == errcode.MountLimitText, f.hasWorkspace("job"), limitText)
	}
}

func TestFailedRepetitionKeepsAWorkspaceThatHasHadAMount(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.cause = errcode.NoSpace
	require.Empty(t, f.runFork("acknowledged", "", 0))
	require.NoError(t, runUnmount(false)(f, f.newCall("unmount"), "acknowledged"))
	f.waitForCleanup()
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("acknowledged", "ForkReply#1", 0))

	require.Equal(t, errcode.OutcomeUnknown, f.runFork("taken", "ForkReply#1", 0))
	held, err := f.takeOver("taken", true)
	require.NoError(t, err)
	held.Release(t.Context())
	for _, name := range []string{"acknowledged", "taken"} {
		require.Equal(t, errcode.OutcomeUnknown, f.runFork(name, "Mount#1", 0))
		require.True(t, f.hasWorkspace(name))
	}
}

func TestOwnerExitDeletesTheWorkspaceOfALostReply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	owner := exec.CommandContext(t.Context(), "sleep", "infinity")
	require.NoError(t, owner.Start())
	for _, name := range []string{"unused", "taken"} {
		require.Equal(t, errcode.OutcomeUnknown, f.runFork(name, "ForkReply#1", owner.Process.Pid))
	}
	held, err := f.takeOver("taken", true)
	require.NoError(t, err)
	held.Release(t.Context())
	f.waitForReaper()
	require.True(t, f.hasWorkspace("unused"))

	assert.NoError(t, owner.Process.Kill())
	assert.Error(t, owner.Wait())
	f.waitForReaper()
	require.False(t, f.hasWorkspace("unused"))
	require.True(t, f.hasWorkspace("taken"))
}

func TestRepeatedForkThatCannotBeMountedGetsAFinalError(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.cause = errcode.FailedPrecondition
	require.Empty(t, f.runFork("job", "", 0))
	require.NoError(t, runUnmount(false)(f, f.newCall("unmount"), "job"))
	f.waitForCleanup()
	f.faults.start("Mount#1")
	request := &tinev1.ForkRequest{RequestId: "job", Ref: "main", Name: "job"}
	_, err := f.Fork(f.Context(), f.newCall("job"), request, nil)
	require.Equal(t, errcode.FailedPrecondition, errcode.Classify(err), "%v", err)
	require.ErrorContains(t, err, "the workspace that an earlier try has forked stays")
	require.True(t, f.hasWorkspace("job"))
}

func TestFailedRepetitionAfterARestartDeletesTheWorkspaceOfALostReply(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.Equal(t, errcode.OutcomeUnknown, f.runFork("job", "ForkReply#1", 0))
	f.restartWorker()
	f.faults.cause = errcode.FailedPrecondition
	require.Equal(t, errcode.FailedPrecondition, f.runFork("job", "Mount#1", 0))
	require.False(t, f.hasWorkspace("job"), "the failed fork left its workspace")

	require.Equal(t, errcode.OutcomeUnknown, f.runFork("before-lease", "ForkReply#1", 0))
	f.restartWorker()
	f.CheckStore = func() error { return errcode.FailedPrecondition.Errorf("%w", errInjected) }
	require.Equal(t, errcode.FailedPrecondition, f.runFork("before-lease", "", 0))
	require.False(t, f.hasWorkspace("before-lease"), "the failed fork left its workspace")
}

func TestForkIsOneCommitAfterItsRequestIsDurable(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.start("")
	f.forkWithWork("job")
	steps := f.faults.stop()
	require.Equal(t, []string{"SaveMount#1", "FlushRequest#1", "Fork#1", "ForkReply#1"}, steps[:4])
	require.Equal(t, []string{"ForkReply#1"},
		slices.DeleteFunc(steps, func(step string) bool { return !strings.Contains(step, "Reply") }))
}

func TestOwnerExitKeepsTheWorkspaceThatARepetitionHasTaken(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	processID, kill := f.startOwner()
	for _, name := range []string{"abandoned", "repeated"} {
		require.Equal(t, errcode.OutcomeUnknown, f.runFork(name, "ForkReply#1", processID))
	}
	require.Empty(t, f.runFork("repeated", "", os.Getpid()))
	kill()
	f.waitForReaper()
	require.False(t, f.hasWorkspace("abandoned"))
	require.True(t, f.hasWorkspace("repeated"))
}
