package caller

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestProcessHasExitedOnlyIfThatIsCertain(t *testing.T) {
	command := exec.Command("sleep", "infinity")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	child, err := FindProcess(command.Process.Pid, 1)
	require.NoError(t, err)
	require.Equal(t, command.Process.Pid, child.ID)
	require.False(t, child.HasExited())
	_, err = FindProcess(command.Process.Pid, uint64(os.Getpid())+1)
	require.ErrorIs(t, err, errcode.Unsupported)
	_, err = FindProcess(0, 1)
	require.ErrorIs(t, err, errcode.Unsupported)

	earlierWithSameID := child
	earlierWithSameID.StartTicks--
	require.True(t, earlierWithSameID.HasExited())
	beforeReboot := child
	beforeReboot.BootID = "other"
	require.True(t, beforeReboot.HasExited())

	var childWatch, earlierWatch ExitWatch
	for range 2 {
		require.False(t, childWatch.HasExited(child))
		require.True(t, earlierWatch.HasExited(earlierWithSameID))
	}
	require.NotNil(t, childWatch.pidfd)
	defer childWatch.Close()

	require.NoError(t, command.Process.Kill())
	require.Eventually(t, func() bool { return childWatch.HasExited(child) }, time.Minute, time.Millisecond)
	require.Eventually(t, child.HasExited, time.Minute, time.Millisecond, "a zombie has exited")
	require.Error(t, command.Wait())
	require.True(t, child.HasExited())
	child.Namespaces = "other"
	require.False(t, child.HasExited())
}
