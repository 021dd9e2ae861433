package mount

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestRestoreIsFinishedAfterAnErrorOfTheHost(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	f.faults.cause = unix.ENOMEM
	f.faults.start("OpenRoot#1")
	request := &tinev1.RestoreRequest{RequestId: "restore", Mount: "job", Ref: "main"}
	_, err := f.Restore(t.Context(), f.newCall("restore"), request)
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)
	f.waitUntil("the restore's checkpoint", func() bool { return f.readHead("job") == "base" })
}

func TestRestoreIsFinishedAfterItsCheckpointIsRejected(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, code := range []errcode.Code{errcode.PermissionDenied, errcode.FailedPrecondition, errcode.LimitExceeded} {
		name := string(code)
		f.forkWithWork(name)
		require.NoError(t, f.saveMount(name))
		f.faults.cause = code
		f.faults.start("SyncCapture#1")
		request := &tinev1.RestoreRequest{RequestId: name, Mount: name, Ref: "main"}
		_, err := f.Restore(t.Context(), f.newCall(name), request)
		require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)
		f.waitUntil("the restore's checkpoint", func() bool { return f.readHead(name) == "base" })

		f.writeWork(f.getPath(name), "later")
		result, err := f.Restore(t.Context(), f.newCall(name), request)
		require.NoError(t, err)
		require.EqualValues(t, 2, result.Checkpoint.GetSequence())
		require.Equal(t, "later", f.checkStatus(name))
	}
}

// interruptRestore leaves the workspace "job" with the intent of a restore to "main", under requestID.
func (f *fixture) interruptRestore(m *Mount, requestID string) {
	f.faults.cause = unix.ENOMEM
	f.faults.start("OpenRoot#1")
	defer f.faults.stop()
	f.faults.setHook("OpenRoot#1", func() { m.record.Restore.RequestID = requestID })
	request := &tinev1.RestoreRequest{RequestId: "restore", Mount: "job", Ref: "main"}
	_, err := f.Restore(f.Context(), f.newCall("restore"), request)
	require.ErrorIs(f, err, errInjected)
}

func (f *fixture) getStatusWarnings(name string) string {
	c := call.New(caller.Identity{})
	_, err := f.GetStatus(f.Context(), c, name, StatusPage{})
	require.NoError(f, err)
	return strings.Join(c.GetWarnings(), "\n")
}

func (f *fixture) requireRestoreEndsBeforeNextSave() {
	require.Contains(f, f.getStatusWarnings("job"), "`tine rescue`")
	require.NoError(f, f.saveMount("job"))
	require.Equal(f, "base", f.readHead("job"))
	require.Empty(f, f.getStatusWarnings("job"))
	f.writeWork(f.getPath("job"), "later")
	require.NoError(f, f.saveMount("job"))
	require.Equal(f, "later", f.readHead("job"))
}

func TestRestoreIsFinishedAfterItsRequestIDHasExpired(t *testing.T) {
	t.Parallel()
	const expiredID = "016f5e66-e800-7000-8000-000000000000" // A UUIDv7 of 2020.
	f := startFixtureWithServers(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.RequestRetention = 16 * time.Second },
	})
	f.forkWithWork("job")
	m := f.mounts.list()[0]
	f.waitUntil("the id's expiry", func() bool {
		_, err := m.lease.Confirm(t.Context(), expiredID)
		return errors.Is(err, errcode.FailedPrecondition)
	})
	f.interruptRestore(m, expiredID)
	f.requireRestoreEndsBeforeNextSave()
}

func TestRestoreIsFinishedAfterAnotherCallHasTakenItsRequestID(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	m := f.mounts.list()[0]
	f.interruptRestore(m, m.record.RequestID)
	f.requireRestoreEndsBeforeNextSave()
}
