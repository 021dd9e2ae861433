package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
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
