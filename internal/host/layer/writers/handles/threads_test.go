package handles

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const childVariable = "TINE_HANDLES_TEST_CHILD"

// The child maps its descriptor 3 and ends its main thread, on which init runs. The runtime's other threads stay.
func init() {
	if os.Getenv(childVariable) != "" {
		_, _ = unix.Mmap(3, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED) // The test fails without the mapping.
		_, _, _ = unix.Syscall(unix.SYS_EXIT, 0, 0, 0)
	}
}

func TestHandlesOfProcessWithoutMainThreadAreFound(t *testing.T) {
	t.Parallel()
	descriptor, err := unix.MemfdCreate("table", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	device, inode := fd.GetIdentity(descriptor)
	child := exec.CommandContext(t.Context(), "/proc/self/exe")
	child.Env = append(os.Environ(), childVariable+"=1")
	child.ExtraFiles = []*os.File{os.NewFile(uintptr(descriptor), "table")}
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the test's context kills it.
	require.NoError(t, child.ExtraFiles[0].Close())
	require.Eventually(t, func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", child.Process.Pid))
		return err == nil && strings.Contains(string(status), "State:\tZ")
	}, time.Minute, time.Millisecond)

	found, err := Find(device)
	require.NoError(t, err)
	var kinds []Kind
	for _, handle := range found {
		if handle.Inode == inode {
			kinds = append(kinds, handle.Kind)
		}
	}
	require.ElementsMatch(t, []Kind{Descriptor, Mapping}, kinds)
}
