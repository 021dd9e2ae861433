package mount

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// While a mount's path does not lead to its overlay, a job can create files there that no checkpoint would have.
// As long as such outside files exist, no checkpoint is acknowledged, and the daemon mounts nothing that hides them.

const (
	displacedReason      = "another process has unmounted it from its path, mounted over it, or renamed a parent"
	displacedRemediation = "undo that, or run `tine unmount --checkpoint` and `tine mount`"
)

// isDisplaced reports whether the path of saved is gone, or leads to another filesystem than the overlay of mounted.
func isDisplaced(saved *record.Mount, mounted Layer) bool {
	var stat unix.Statx_t
	err := localdir.UseResolvedPath(saved.Path, getPathCreator(saved), func(pinnedPath string) error {
		return unix.Statx(unix.AT_FDCWD, pinnedPath, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, 0, &stat)
	})
	if err != nil {
		return errors.Is(err, unix.ENOENT)
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor) != mounted.GetOverlayDevice()
}

// findEntry returns the name of an entry at the path of saved, and the device number of the directory that has it.
// The name is empty if the directory is empty, is gone, or has a placeholder.
func findEntry(saved *record.Mount) (name string, device uint64) {
	_ = localdir.UseResolvedPath(saved.Path, getPathCreator(saved), func(pinnedPath string) error {
		directory, err := os.OpenFile(pinnedPath, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
		if err != nil {
			return err
		}
		device, _ = fd.GetIdentity(int(directory.Fd()))
		names, err := directory.Readdirnames(1)
		if err == nil {
			name = names[0]
		}
		return errors.Join(err, directory.Close())
	})
	return name, device
}

func newHiddenFilesError(saved *record.Mount, name string) error {
	return errcode.FailedPrecondition.Errorf(
		"workspace %q is not mounted, because that would hide the files in %q, such as %q, which are outside it: "+
			"move them elsewhere", saved.Base.GetWorkspace(), saved.Path, name)
}

// reopenEmptyTarget returns the directory of a mount whose overlay is not attached, with O_PATH.
func reopenEmptyTarget(saved *record.Mount) (*os.File, error) {
	target, err := localdir.ReopenOwnedDirectory(saved.Path, getPathCreator(saved))
	if err != nil {
		return nil, err
	}
	if name, _ := findEntry(saved); name != "" {
		err = newHiddenFilesError(saved, name)
	} else if isOverlayRoot(target) {
		err = errcode.Busy.Errorf("workspace %q is not mounted, because %q has another overlay: unmount that",
			saved.Base.GetWorkspace(), saved.Path)
	}
	if err != nil {
		return nil, errors.Join(err, target.Close())
	}
	return target, nil
}

// isOverlayRoot finds the empty workspace of a daemon that runs on a copy of the data directory.
func isOverlayRoot(directory *os.File) bool {
	var stat unix.Statx_t
	var filesystem unix.Statfs_t
	descriptor := int(directory.Fd())
	return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &stat) == nil &&
		stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 &&
		unix.Fstatfs(descriptor, &filesystem) == nil && filesystem.Type == unix.OVERLAYFS_SUPER_MAGIC
}

// checkNoOutsideFiles follows a capture. An unmount's last capture is exempt: the overlay has left its path on request.
func (m *Mount) checkNoOutsideFiles() error {
	if m.getLifecycle().Phase != lifecycle.Active {
		return nil
	} else if !isDisplaced(m.record, m.layer) {
		return m.checkNothingBeneath()
	}
	// The overlay may be attached or detached meanwhile.
	// accessMutex would let a slow lookup delay the read-only switch.
	earlierDevice := m.layer.GetOverlayDevice()
	name, device := findEntry(m.record)
	currentDevice := m.layer.GetOverlayDevice()
	if name == "" || device == earlierDevice || device == currentDevice {
		return nil
	} else if currentDevice == 0 {
		return newHiddenFilesError(m.record, name)
	}
	return errcode.FailedPrecondition.Errorf(
		"the files in %q, such as %q, are outside workspace %q, because %s: move them elsewhere, and then %s",
		m.record.Path, name, m.getName(), displacedReason, displacedRemediation)
}
