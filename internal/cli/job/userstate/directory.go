package userstate

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// layerInodeMask clears the high bits of an inode number, in which overlayfs may put the number of a layer.
const layerInodeMask = 1<<56 - 1

func (w *WriteBack) applyDirectory(parent location, name string, changed *unix.Stat_t) error {
	directory := parent.getChild(name)
	existing, statusErr := getStatus(parent.host, name)
	hasOwnChange := statusErr == nil && w.hasChanged(parent, existing)
	if hasOwnChange {
		directory.recordHostChange(parent, name, changed, existing)
	}
	makeReadable(parent, name, changed)
	var upperErr, mergedErr, hostErr error
	var isCreated bool
	directory.upper, upperErr = fd.OpenDirectory(parent.upper, name)
	defer fd.Close(directory.upper)
	directory.merged, mergedErr = fd.OpenDirectory(parent.merged, name)
	defer fd.Close(directory.merged)
	var restoreMode func()
	hostErr = w.createEntry(parent, name, func(name string) (err error) {
		mkdirErr := unix.Mkdirat(parent.host, name, 0o700)
		isCreated = mkdirErr == nil
		directory.host, restoreMode, err = openWritableDirectory(parent.host, name)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return errors.Join(mkdirErr, err)
		case errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ELOOP):
			return fs.ErrExist
		case errors.Is(err, unix.EXDEV): // Something, such as a workspace, has been mounted there since.
			return fs.ErrExist
		}
		return err
	})
	if hostErr != nil {
		return newLossError(directory.path, hostErr)
	}
	defer fd.Close(directory.host)
	err := newLossError(directory.path, errors.Join(upperErr, mergedErr))
	if err == nil {
		err = w.applyChildren(directory, directory.hasChanged && !isCreated)
	}
	restoreMode()
	if isCreated {
		metadataErr := w.setMetadata(directory.path, directory.host, directory.upper, changed)
		return errors.Join(err, newLossError(directory.path, metadataErr))
	}
	w.updateDirectoryMetadata(directory, changed, hasOwnChange)
	return err
}

// recordHostChange is for the subdirectory name of parent, whose status on the host, existing, shows a change.
func (l *location) recordHostChange(parent location, name string, changed, existing *unix.Stat_t) {
	l.hasChanged = true
	l.isReplaced = parent.isReplaced || !isLowerDirectory(parent, name, changed, existing)
}

// isLowerDirectory reports whether the job's directory name is merged with the host's, which has the status existing.
// Only then does overlayfs give it that inode number in place of the upper one's.
func isLowerDirectory(parent location, name string, changed, existing *unix.Stat_t) bool {
	merged, err := getStatus(parent.merged, name)
	return err == nil && merged.Ino != changed.Ino && (merged.Ino^existing.Ino)&layerInodeMask == 0
}

func (w *WriteBack) applyChildren(directory location, mayHaveRemovals bool) error {
	children, listErr := fd.ReadNames(directory.upper)
	if mayHaveRemovals {
		directory.isCopy = w.newCopyFilter(directory.upper, children)
	}
	directory.companions = w.findCompanions(directory, children)
	err := newLossError(directory.path, errors.Join(listErr, w.removeHidden(directory)))
	for _, child := range children {
		err = errors.Join(err, w.applyEntry(directory, child))
	}
	return err
}

// updateDirectoryMetadata names the directory if it does not end with the job's mode and owner. If hasHostChange, a
// difference may be the host's doing, so it stays.
func (w *WriteBack) updateDirectoryMetadata(directory location, changed *unix.Stat_t, hasHostChange bool) {
	existing, err := getStatus(directory.host, ".")
	isEqual := err == nil && getAccess(existing) == getAccess(changed)
	if !hasHostChange && (!isEqual || existing.Mtim != changed.Mtim) {
		// Another user may own it. The result is checked below.
		_ = w.setMetadata(directory.path, directory.host, directory.upper, changed)
	} else {
		w.applyAttributes(directory.path, directory.host, directory.upper, hasHostChange)
	}
	var final unix.Stat_t
	if unix.Fstat(directory.host, &final) != nil || getAccess(&final) != getAccess(changed) {
		w.nameDiscarded(directory.path)
	}
}

// openWritableDirectory gives the owner of the host's directory all rights until restoreMode, as the job may have done.
func openWritableDirectory(parent int, name string) (directory int, restoreMode func(), err error) {
	handle, err := unix.Openat2(parent, name, &unix.OpenHow{
		Flags:   unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
	if err != nil {
		return -1, nil, err
	}
	defer fd.Close(handle)
	var status unix.Stat_t
	if err := unix.Fstat(handle, &status); err != nil {
		return -1, nil, err
	}
	mode := status.Mode & 0o7777
	accessErr := unix.Faccessat2(handle, "", unix.R_OK|unix.W_OK|unix.X_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
	isExtended := accessErr != nil && unix.Chmod(fd.GetPath(handle), mode|0o700) == nil
	directory, err = fd.OpenDirectory(handle, ".")
	return directory, func() {
		if isExtended {
			_ = unix.Fchmod(directory, mode) // The same call has just succeeded.
		}
	}, err
}

// makeReadable lets the owner read the job's file or directory name, whose status the caller has saved in changed.
func makeReadable(parent location, name string, changed *unix.Stat_t) {
	required := uint32(unix.S_IRUSR)
	if getType(changed) == unix.S_IFDIR {
		required |= unix.S_IXUSR
	}
	if changed.Mode&required != required {
		_ = unix.Fchmodat(parent.merged, name, changed.Mode&0o7777|required, 0) // Opening it reports a failure.
	}
}

// removeHidden removes the result of listHidden, except in a directory that isReplaced.
func (w *WriteBack) removeHidden(directory location) error {
	names, err := w.listHidden(directory)
	for _, name := range names {
		err = errors.Join(err, w.applyRemoval(directory, name))
	}
	return err
}

// listHidden returns the host's entries that the job did not see, because it had replaced their whole directory.
// It leaves out those that the host has created meanwhile.
func (w *WriteBack) listHidden(directory location) (names []string, err error) {
	hostNames, err := fd.ReadNames(directory.host)
	if err != nil || len(hostNames) == 0 {
		return nil, err
	}
	visibleNames, err := fd.ReadNames(directory.merged)
	if err != nil {
		return nil, err
	}
	for _, name := range hostNames {
		if _, isVisible := slices.BinarySearch(visibleNames, name); isVisible {
			continue
		}
		if _, upperErr := getStatus(directory.upper, name); upperErr == nil { // applyEntry handles that removal.
			continue
		}
		if w.predatesJob(directory.host, name) {
			names = append(names, name)
		}
	}
	return names, nil
}

// predatesJob reports whether the host's entry is older than StartTime, by its ctime or its birth time.
func (w *WriteBack) predatesJob(parent int, name string) bool {
	if status, err := getStatus(parent, name); err == nil && !w.hasNewChangeTime(status) {
		return true
	}
	var status unix.Statx_t
	if unix.Statx(parent, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status) != nil {
		return false
	}
	birthTime := time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
	return status.Mask&unix.STATX_BTIME != 0 && birthTime.Before(w.StartTime)
}

// applyRemoval names the entry if it stays.
func (w *WriteBack) applyRemoval(parent location, name string) error {
	if parent.isConflictingTree(name) || parent.companions.hasConflict(name) && isRegularFile(parent.host, name) {
		w.nameDiscarded(filepath.Join(parent.path, name))
		return nil
	}
	isRemoved, err := w.removeUnchanged(parent, name)
	if !isRemoved {
		w.nameDiscarded(filepath.Join(parent.path, name))
	}
	return err
}

// removeUnchanged removes name from the host's directory parent, except for sockets, FIFOs, mounts and whatever
// isContended. isRemoved is false if one of the last two stays.
func (w *WriteBack) removeUnchanged(parent location, name string) (isRemoved bool, err error) {
	status, err := getStatus(parent.host, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil:
		return false, err
	case isEndpoint(status):
		return true, nil
	case w.isContended(parent, name, status):
		return false, nil
	case getType(status) != unix.S_IFDIR:
		return true, w.moveToBackup(parent, name, status)
	}
	directory := parent.getChild(name)
	var restoreMode func()
	directory.host, restoreMode, err = openWritableDirectory(parent.host, name)
	if errors.Is(err, unix.EXDEV) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer fd.Close(directory.host)
	defer restoreMode()
	children, err := fd.ReadNames(directory.host)
	isRemoved = true
	for _, child := range children {
		isChildRemoved, childErr := w.removeUnchanged(directory, child)
		isRemoved = isRemoved && isChildRemoved
		err = errors.Join(err, childErr)
	}
	if removeErr := unix.Unlinkat(parent.host, name, unix.AT_REMOVEDIR); !errors.Is(removeErr, unix.ENOTEMPTY) {
		err = errors.Join(err, removeErr)
	}
	return isRemoved, err
}
