// Package lowerfstest helps tests that mount the lower filesystem. They need root.
package lowerfstest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// MountOverlay mounts a writable overlay on lower, with its layer in a tmpfs, until unmount is called or the test ends.
// Every user can reach the path that it returns.
func MountOverlay(t testing.TB, lower string) (path string, unmount func()) {
	t.Helper()
	base, err := os.MkdirTemp("", "overlay")
	require.NoError(t, err)
	require.NoError(t, unix.Mount("tmpfs", base, "tmpfs", 0, "mode=755"))
	for _, name := range []string{"upper", "work", "merged"} {
		require.NoError(t, os.Mkdir(filepath.Join(base, name), 0o755))
	}
	unmount = func() {
		if _, err := os.Lstat(base); err == nil {
			require.NoError(t, errors.Join(unix.Unmount(base, unix.MNT_DETACH), os.Remove(base)))
		}
	}
	t.Cleanup(unmount)
	path = filepath.Join(base, "merged")
	options := fmt.Sprintf(
		"lowerdir=%s,upperdir=%s/upper,workdir=%s/work,redirect_dir=on,index=off,metacopy=off", lower, base, base,
	)
	require.NoError(t, unix.Mount("overlay", path, "overlay", unix.MS_NOSUID|unix.MS_NODEV, options))
	return path, unmount
}
