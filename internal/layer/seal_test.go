package layer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Any program can hold the lock of sysfs for longer than the supervisor has until the grace deadline.
func TestSealNeedsNoSysfs(t *testing.T) {
	f := startFixture(t, nil)
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	f.stopManager()
	require.NoError(t, unix.Mount("empty", "/sys", "tmpfs", unix.MS_RDONLY, "")) // The mount namespace is this process's own.
	err := SealMounted(t.Context(), f.config.Directory)
	require.NoError(t, unix.Unmount("/sys", 0))
	require.NoError(t, err)
	_, err = writer.WriteString("late")
	require.ErrorIs(t, err, unix.EPERM)
}
