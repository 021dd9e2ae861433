package userstate

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	comparisonBlockBytes = 64 << 10
	// statusBlockBytes is the unit of st_blocks.
	statusBlockBytes = 512
)

// applyLeaf writes back a file, a symlink or a device node.
func (w *WriteBack) applyLeaf(parent location, name string, changed *unix.Stat_t) error {
	switch getType(changed) {
	case unix.S_IFREG:
		return w.applyFile(parent, name, changed)
	case unix.S_IFLNK:
		return w.applySymlink(parent, name, changed)
	default:
		return w.createEntry(parent, name, func(name string) error {
			if err := unix.Mknodat(parent.host, name, changed.Mode, int(changed.Rdev)); err != nil {
				return err
			}
			return w.setNodeMetadata(parent, name, changed)
		})
	}
}

func (w *WriteBack) applySymlink(parent location, name string, changed *unix.Stat_t) error {
	target, err := os.Readlink(fd.GetPath(parent.upper) + "/" + name)
	if err != nil {
		return err
	}
	existing, statusErr := getStatus(parent.host, name)
	if statusErr == nil && isEqualSymlink(parent, name) {
		if getAccess(existing) == getAccess(changed) && w.hasChanged(parent, existing) {
			return nil
		} else if !w.hasChanged(parent, existing) && w.setNodeMetadata(parent, name, changed) == nil {
			return nil
		}
	}
	return w.createEntry(parent, name, func(name string) error {
		if err := unix.Symlinkat(target, parent.host, name); err != nil {
			return err
		}
		return w.setNodeMetadata(parent, name, changed)
	})
}

// isEqualSymlink reports whether the job's entry name and the host's are symlinks with one target.
func isEqualSymlink(parent location, name string) bool {
	target, err := os.Readlink(fd.GetPath(parent.upper) + "/" + name)
	if err != nil {
		return false
	}
	hostTarget, _ := os.Readlink(fd.GetPath(parent.host) + "/" + name) // No symlink has an empty target.
	return hostTarget == target
}

// setNodeMetadata gives the host's symlink or device node the owner and times of status. It names the entry if its mode
// or owner then differs, as after this process's umask.
func (w *WriteBack) setNodeMetadata(parent location, name string, status *unix.Stat_t) error {
	_ = unix.Fchownat(parent.host, name, int(status.Uid), int(status.Gid), unix.AT_SYMLINK_NOFOLLOW) // Checked below.
	times := []unix.Timespec{status.Atim, status.Mtim}
	if err := unix.UtimesNanoAt(parent.host, name, times, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	if final, err := getStatus(parent.host, name); err == nil && getAccess(final) != getAccess(status) {
		w.nameDiscarded(filepath.Join(parent.path, name))
	}
	return nil
}

func (w *WriteBack) applyFile(parent location, name string, changed *unix.Stat_t) error {
	makeReadable(parent, name, changed)
	source, err := openFile(parent.upper, name, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer source.Close() //nolint:errcheck // It was opened read-only.
	create := func(name string) error { return w.createCopy(parent, name, source, changed) }
	if parent.companions.hasConflict(name) {
		return w.createConflictEntry(parent, name, create)
	}
	existing, err := getStatus(parent.host, name)
	if err != nil || getType(existing) != unix.S_IFREG {
		return w.createEntry(parent, name, create)
	}
	isUpdated, err := w.updateFile(parent, name, source, changed, existing)
	if isUpdated || err != nil {
		return err
	}
	return w.createEntry(parent, name, create)
}

// createCopy creates the file name in parent.host as a copy of source, which has status.
func (w *WriteBack) createCopy(parent location, name string, source *os.File, status *unix.Stat_t) error {
	target, err := openFile(parent.host, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	return errors.Join(copyContent(target, source, 0, status.Size),
		w.setMetadata(filepath.Join(parent.path, name), int(target.Fd()), int(source.Fd()), status), target.Close())
}

// updateFile gives the host's file the content of source in place, so that the caller's descriptors of it stay valid.
// It does nothing, and isUpdated is false, if that file has other names, cannot be written or has changed too.
// unopened is its status from before this call: on an overlay, as in a nested job, opening it gives it a new ctime.
func (w *WriteBack) updateFile(
	parent location, name string, source *os.File, changed, unopened *unix.Stat_t,
) (isUpdated bool, err error) {
	hasChanged := w.isContended(parent, name, unopened)
	target, err := openFile(parent.host, name, unix.O_RDWR)
	if err != nil {
		return false, nil //nolint:nilerr // The caller replaces the file.
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	descriptor := int(target.Fd())
	// The holder is a program, or a write-back that has not waited for lockDirectory.
	if unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) != nil {
		return false, nil
	}
	var existing unix.Stat_t
	if err := unix.Fstat(descriptor, &existing); err != nil {
		return false, err
	}
	isSame := existing.Mtim == unopened.Mtim && getAccess(&existing) == getAccess(unopened)
	if !isSame || hasChanged {
		isEqual := existing.Size == changed.Size && existing.Mode == changed.Mode && hasPrefix(source, target)
		if isEqual {
			w.applyAttributes(filepath.Join(parent.path, name), descriptor, int(source.Fd()), true)
		}
		return isEqual, nil
	}
	if existing.Nlink > 1 {
		return false, nil
	}
	keptBytes := existing.Size
	// Comparing a sparse file would read its holes.
	if isSparse := existing.Blocks*statusBlockBytes < existing.Size; isSparse || !hasPrefix(source, target) {
		keptBytes = 0
		if err := w.copyToBackup(parent, name, target, &existing); err != nil {
			return false, err
		}
	}
	// Reading a large file gives the host time to change it, and it may have been renamed since its open.
	current, statusErr := getStatus(parent.host, name)
	if statusErr != nil || current.Ino != existing.Ino || current.Ctim != existing.Ctim {
		return false, nil //nolint:nilerr // The caller creates the file.
	}
	w.supersededInodes[unopened.Ino&layerInodeMask] = true
	if err := copyContent(target, source, keptBytes, changed.Size); err != nil {
		return true, err
	}
	err = w.setMetadata(filepath.Join(parent.path, name), descriptor, int(source.Fd()), changed)
	if !errors.Is(err, fs.ErrPermission) { // Another user may own it.
		return true, err
	}
	return true, nil
}

func openFile(parent int, name string, flags uint64) (*os.File, error) {
	how := unix.OpenHow{
		Flags: flags | unix.O_CLOEXEC | unix.O_NONBLOCK, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	}
	if flags&unix.O_CREAT != 0 {
		how.Mode = 0o600
	}
	descriptor, err := unix.Openat2(parent, name, &how)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// hasPrefix reports whether file starts with the content of prefix.
func hasPrefix(file, prefix *os.File) bool {
	fileBlock, prefixBlock := make([]byte, comparisonBlockBytes), make([]byte, comparisonBlockBytes)
	for offset := int64(0); ; offset += comparisonBlockBytes {
		fileLength, _ := file.ReadAt(fileBlock, offset) // After an error the block is too short.
		prefixLength, err := prefix.ReadAt(prefixBlock, offset)
		if !bytes.HasPrefix(fileBlock[:fileLength], prefixBlock[:prefixLength]) {
			return false
		}
		if err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

// copyContent replaces what follows the first keptBytes of target by that part of source, and keeps its holes.
func copyContent(target, source *os.File, keptBytes, size int64) error {
	if err := target.Truncate(keptBytes); err != nil {
		return err
	}
	for end := keptBytes; end < size; {
		start, err := source.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) { // The rest is a hole.
			break
		} else if err != nil {
			return err
		}
		end, err = source.Seek(start, unix.SEEK_HOLE)
		_, sourceErr := source.Seek(start, io.SeekStart)
		_, targetErr := target.Seek(start, io.SeekStart)
		if err := errors.Join(err, sourceErr, targetErr); err != nil {
			return err
		}
		if _, err := io.CopyN(target, source, end-start); err != nil {
			return err
		}
	}
	return target.Truncate(size)
}

// setMetadata gives the open file or directory at path the extended attributes of source, the mode and the times of
// status, and its owner if this thread may. chown clears capabilities, and the final mode may forbid attributes.
func (w *WriteBack) setMetadata(path string, descriptor, source int, status *unix.Stat_t) error {
	_ = unix.Fchown(descriptor, int(status.Uid), int(status.Gid)) // Only root's job can have chosen another owner.
	w.applyAttributes(path, descriptor, source, false)
	if err := unix.Fchmod(descriptor, status.Mode&0o7777); err != nil {
		return err
	}
	return unix.UtimesNanoAt(unix.AT_FDCWD, fd.GetPath(descriptor), []unix.Timespec{status.Atim, status.Mtim}, 0)
}
