package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
)

// unmountAndForget runs `unmount --checkpoint` of a new fork "job" with the request id "save", and then replaces the
// request log by an empty one, as another host has.
func (f *fixture) unmountAndForget() {
	f.forkWithWork("job")
	require.NoError(f, runUnmount(true)(f, f.newCall("save"), "job"))
	f.waitForCleanup()
	require.NoError(f, f.requests.Close())
	var err error
	f.requests, err = requestlog.Open(requestlog.Config{Directory: f.directory + "/other-requests"})
	require.NoError(f, err)
}

func TestUnmountRepeatedOnAnotherHostLeavesItsMount(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.unmountAndForget()
	require.NoError(t, runMount(false)(f, f.newCall("mount"), "job"))
	f.writeWork(f.getPath("job"), "unfinished")
	require.ErrorIs(t, runUnmount(true)(f, f.newCall("save"), "job"), errcode.InvalidArgument)
	require.Equal(t, "work", f.readHead("job"))
	require.Equal(t, "unfinished", f.checkStatus("job"))
}

func TestUnmountRepeatedOnItsOwnMountNeedsNoRequestLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	f.faults.start("TryDetach#1")
	c := f.newCall("save")
	require.ErrorIs(t, runUnmount(true)(f, c, "job"), errInjected)
	f.faults.stop()
	require.Equal(t, "work", f.readHead("job"))
	c.Request.Forget() // The API does that after a final error.
	require.NoError(t, runUnmount(true)(f, f.newCall("save"), "job"))
}

func TestUnmountRepeatedOnAHostWithoutTheMountGivesItsCheckpoint(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.unmountAndForget()
	request := &tinev1.UnmountRequest{RequestId: "save", Mount: "job", Checkpoint: true}
	result, err := f.Unmount(t.Context(), f.newCall("save"), request)
	require.NoError(t, err)
	require.Equal(t, "job@1", checkpoint.FormatRef(result.Checkpoint))
}
