package devclustertest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const diskBytes = 64 << 30

// CreateDisk returns the root of a disk like that of Start, for a test that runs `tine dev up` itself.
func CreateDisk(t testing.TB) string {
	directory := t.TempDir()
	require.NoError(t, mountDisk(directory))
	t.Cleanup(func() { require.NoError(t, unmountDisk(directory, nil)) })
	return directory
}

// mountDisk mounts an empty ext4 filesystem on directory. With default settings each host allocates gigabytes ahead of
// its mounts' writes, and dozens of clusters run at once. In a sparse image those allocations take no space.
func mountDisk(directory string) error {
	// A test may look for loop devices whose images are below directory.
	image := filepath.Join(filepath.Dir(directory), "disk-"+rand.Text())
	if err := errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, diskBytes)); err != nil {
		return err
	}
	// Nothing in the image has to survive a crash of the machine, so it needs no barriers and no name.
	const script = `mkfs.ext4 -q -m 0 -J size=32 -E lazy_itable_init=1,lazy_journal_init=1 "$1" &&
		device=$(losetup --find --show "$1") && rm "$1" || exit
		trap 'losetup --detach "$device"' EXIT
		mount -o discard,nobarrier,noinit_itable "$device" "$2"`
	command := exec.Command("bash", "-c", script, "bash", image, directory)
	command.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	if output, err := command.CombinedOutput(); err != nil {
		_ = os.Remove(image) // The script may have removed it.
		return fmt.Errorf("mount a disk on %s: %w: %s", directory, err, output)
	}
	return nil
}

// unmountDisk frees the disk, and leaves only keptPaths in directory.
func unmountDisk(directory string, keptPaths []string) (err error) {
	contents := map[string][]byte{}
	for _, path := range keptPaths {
		content, readErr := os.ReadFile(path)
		contents[path] = content
		err = errors.Join(err, readErr)
	}
	if unmountErr := unix.Unmount(directory, unix.MNT_DETACH); unmountErr != nil {
		return errors.Join(err, fmt.Errorf("unmount %s: %w", directory, unmountErr))
	}
	if len(keptPaths) == 0 {
		return os.Remove(directory)
	}
	for path, content := range contents {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o600))
	}
	return err
}
