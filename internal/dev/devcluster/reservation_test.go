package devcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// reserveOnePort creates clusterDirectory, and returns the path of a reservation for it in a registry of its own.
func reserveOnePort(t *testing.T, clusterDirectory string) string {
	require.NoError(t, os.MkdirAll(clusterDirectory, 0o755))
	record, err := encodeReservation(clusterDirectory)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "20000")
	require.NoError(t, os.WriteFile(path, record, 0o644))
	return path
}

func isPortReserved(t *testing.T, reservationPath string) bool {
	require.NoError(t, removeStaleReservations(filepath.Dir(reservationPath)))
	_, err := os.Lstat(reservationPath)
	return err == nil
}

func TestPortIsReservedUntilItsClusterIsDeleted(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "not UTF-8 \xff")
	path := reserveOnePort(t, directory)
	require.True(t, isPortReserved(t, path))
	require.NoError(t, os.Remove(directory))
	require.False(t, isPortReserved(t, path))
}

func TestPortOfAClusterInAnotherMountNamespaceStaysReserved(t *testing.T) {
	t.Parallel()
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""))
	path := reserveOnePort(t, filepath.Join(mountPoint, "cluster"))
	// What remains is the view of another namespace: an empty mount point.
	require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
	require.True(t, isPortReserved(t, path))
	require.NoError(t, os.Remove(mountPoint))
	require.False(t, isPortReserved(t, path))
}
