package mount

import (
	"crypto/rand"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

func (f *fixture) restoreToMain(name, requestID string) error {
	request := &tinev1.RestoreRequest{RequestId: requestID, Mount: name, Ref: "main"}
	_, err := f.Restore(f.Context(), f.newCall(requestID), request)
	return err
}

// startWithAllExemptions mounts "job" with keep_last 1. One more exemption trims job@1, whose file holds "0".
func startWithAllExemptions(t *testing.T) *fixture {
	f := startFixture(t)
	request := &tinev1.ForkRequest{RequestId: "fork", Ref: "main", Name: "job"}
	_, err := f.Fork(t.Context(), f.newCall("fork"), request, &controlv1.WorkspaceOptions{KeepLast: 1})
	require.NoError(t, err)
	for index := range limits.MaxExemptCount {
		f.writeWork(f.getPath("job"), strconv.Itoa(index))
		require.NoError(t, f.restoreToMain("job", rand.Text()))
	}
	f.writeWork(f.getPath("job"), "rejected")
	return f
}

func (f *fixture) requireSaveKeepsOldestExemption() {
	f.faults.stop()
	f.writeWork(f.getPath("job"), "later")
	require.NoError(f, f.saveMount("job"))
	require.Equal(f, "0", f.readHead("job@1"))
}

func TestSaveWaitsForTheWithdrawalOfARejectedRestore(t *testing.T) {
	t.Parallel()
	f := startWithAllExemptions(t)
	f.faults.shouldFailExtraSpace.Store(true)
	f.faults.start("RetainHead#2")
	require.ErrorIs(t, f.restoreToMain("job", "rejected"), errInjected)

	f.faults.start("RetainHead#1")
	f.writeWork(f.getPath("job"), "edit")
	err := f.saveMount("job")
	f.requireSaveKeepsOldestExemption()
	require.Equal(t, errcode.Unavailable, errcode.Classify(err), "%v", err)
}

func TestRestoreThatFailsBeforeItsIntentEvictsNoExemption(t *testing.T) {
	t.Parallel()
	f := startWithAllExemptions(t)
	f.faults.cause = unix.ENOSPC
	for _, step := range []string{"RetainHeadReply#1", "SaveMount#1", "SaveMount#2"} {
		f.writeWork(f.getPath("job"), step)
		f.faults.start(step)
		require.ErrorIs(t, f.restoreToMain("job", rand.Text()), errInjected)
		f.requireSaveKeepsOldestExemption()
	}
}

func TestRestoreThatFailsBeforeItsIntentAndARestartEvictsNoExemption(t *testing.T) {
	t.Parallel()
	f := startWithAllExemptions(t)
	f.faults.start("RetainHeadReply#1")
	require.ErrorIs(t, f.restoreToMain("job", "rejected"), errInjected)
	f.restartWorker()
	f.waitUntil("a writable mount", func() bool {
		return f.mounts.list()[0].getLifecycle().IsAttached &&
			os.WriteFile(f.getPath("job")+"/work", []byte("later"), 0o644) == nil
	})
	f.waitUntil("a checkpoint", func() bool { return f.saveMount("job") == nil })
	_, err := f.Catalog.Resolve(t.Context(), f.newCall("resolve"), "job@1")
	require.NotErrorIs(t, err, errcode.NotFound, "the oldest exempt checkpoint is gone")
	require.Equal(t, "0", f.readHead("job@1"))
}
