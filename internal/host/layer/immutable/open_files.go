package immutable

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/handles"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/locktable"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/pause"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

const (
	capabilityAttribute = "security.capability"
	maxAttemptCount     = 1000
)

// emptyCapabilities is a struct vfs_cap_data of revision 2 that grants nothing.
var emptyCapabilities = (&[20]byte{3: 2})[:]

// openFile is a file that a process can write to. merged is its descriptor in the overlay, and upper that of the upper
// inode. If the kernel reports no open through an overlay, inode is 0 and upper is -1.
type openFile struct {
	merged, upper int
	inode         watch.Inode
	isMapped      bool
	isUnlinked    bool
	// keepsMapping is true for a mapped file that is only shared memory: it has no name, or is a lock table.
	// Its stores go on, because a job that only reads makes them too, and must not get SIGBUS.
	keepsMapping bool
	// writerPIDs are the processes that have the file open for writing.
	writerPIDs []int
}

// SetOpenFiles flags the files that are open for writing, unlinked ones too.
func (l Layer) SetOpenFiles() error {
	tables := &lockTables{byLabel: map[string]openFile{}}
	err := l.visitOpenFiles(handles.Find, func(file openFile) error {
		if tables.add(file) {
			return nil
		}
		return l.flagOpenFile(file)
	})
	return errors.Join(err, l.flagLockTables(tables))
}

// HoldOpenFiles is SetOpenFiles without the mapped files. It returns their descriptors, for ReleaseFile.
func (l Layer) HoldOpenFiles() (files []int) {
	var mutex sync.Mutex
	// A file that cannot be flagged goes on growing, which the caller sees.
	_ = l.visitOpenFiles(handles.Find, func(file openFile) error {
		if file.isMapped {
			return nil
		}
		held, err := unix.FcntlInt(uintptr(file.upper), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return err
		}
		mutex.Lock()
		files = append(files, held)
		mutex.Unlock()
		return l.flagOpenFile(file)
	})
	return files
}

// ReleaseFile clears the flag of a held file and closes it, if isForced or if it has no writer any more.
func (l Layer) ReleaseFile(file int, isForced bool) (isReleased bool) {
	_ = l.ChangeFlags(file, func(hasWriter bool) error { // After a failure of the volume no flag matters.
		isReleased = isForced || !hasWriter
		return SetFlags(file, Flag, !isReleased)
	})
	if isReleased {
		fd.Close(file)
	}
	return isReleased
}

func (l Layer) flagOpenFile(file openFile) error {
	switch {
	case file.upper >= 0 && !file.keepsMapping:
		return l.ChangeFlags(file.upper, func(bool) error { return flagFile(file.upper, file.isMapped) })
	case file.upper >= 0 && len(file.writerPIDs) > 0:
		return l.ChangeFlags(file.upper, func(bool) error { return file.rejectDescriptorWrites() })
	case file.keepsMapping:
		_ = SetFlags(file.merged, mappedFlags, true) // The attribute can need a block of a full disk.
	}
	return nil
}

// rejectDescriptorWrites sets mappedFlags, and stops write(2) but no store through a mapping: a write first removes the
// file's capabilities, which the overlay cannot do while the upper inode is append-only.
//
// Each of the three steps would reject the one before it, so their order is fixed. A write between them does remove the
// capabilities. They are then repeated, with the writers paused.
func (f openFile) rejectDescriptorWrites() error {
	if flags, err := unix.IoctlGetUint32(f.upper, unix.FS_IOC_GETFLAGS); err != nil || flags&Flag != 0 {
		return os.NewSyscallError("ioctl", err) // The file was flagged before it was mapped.
	}
	var paused *pause.Pause
	for range maxAttemptCount {
		// Only a change through the overlay makes it forget that the file had no capabilities.
		err := errors.Join(unix.Fsetxattr(f.merged, capabilityAttribute, emptyCapabilities, unix.XATTR_CREATE),
			SetFlags(f.merged, mappedFlags, true))
		if errors.Is(err, unix.EROFS) || errors.Is(err, unix.ENOSPC) {
			return nil // The BPF deadline rejects the writes, or the attribute needs a block of a full disk.
		} else if err := SetFlags(f.upper, appendFlag, true); err != nil {
			return err
		} else if _, err := unix.Fgetxattr(f.upper, capabilityAttribute, nil); !errors.Is(err, unix.ENODATA) {
			return os.NewSyscallError("fgetxattr", err)
		}
		if paused == nil {
			paused = pause.Start(f.writerPIDs)
			defer paused.Resume()
		}
		paused.Settle()
		if err := ClearFlags(f.upper, f.merged); err != nil {
			return err
		}
	}
	_ = SetFlags(f.merged, mappedFlags, true) // The error below matters more.
	return fmt.Errorf("processes %v cannot be paused, and write to a mapped file without a break", f.writerPIDs)
}

// ClearFlags clears every flag of a file or directory. merged may be -1, and so may upper if merged is not.
func ClearFlags(upper, merged int) error { return clearFlagsExcept(upper, merged, 0) }

// getJobFlags returns those of mappedFlags that a job has set through the overlay. The switch sets both at once there,
// and only on a file that mayBeMapped: a lock table, or one with no name. If upper is -1, any flag of another file
// counts as the job's.
func getJobFlags(upper int, mayBeMapped bool) (flags uint32) {
	flags = mappedFlags
	if upper >= 0 {
		var value [8]byte
		_, _ = unix.Fgetxattr(upper, mappedAttribute, value[:]) // It rarely exists.
		if bytes.IndexByte(value[:], 'i') < 0 {
			flags &^= Flag
		}
		if bytes.IndexByte(value[:], 'a') < 0 {
			flags &^= appendFlag
		}
	}
	if mayBeMapped && flags == mappedFlags {
		return 0
	}
	return flags
}

// clearFlagsExcept is ClearFlags that leaves jobFlags in the overlay.
func clearFlagsExcept(upper, merged int, jobFlags uint32) error {
	if upper >= 0 {
		if err := errors.Join(SetFlags(upper, Flag, false), SetFlags(upper, appendFlag, false)); err != nil {
			return err
		}
		var value [32]byte
		length, err := unix.Fgetxattr(upper, capabilityAttribute, value[:])
		if err == nil && bytes.Equal(value[:length], emptyCapabilities) {
			_ = unix.Fremovexattr(upper, capabilityAttribute) // Otherwise the next write removes it.
		}
	}
	if merged >= 0 {
		return SetFlags(merged, mappedFlags&^jobFlags, false)
	}
	if jobFlags == 0 {
		_ = unix.Fremovexattr(upper, mappedAttribute) // It rarely exists.
	}
	return nil
}

// visitOpenFiles calls visit concurrently, because setting a flag waits for the file's writeback.
func (l Layer) visitOpenFiles(find func(device uint64) ([]handles.Handle, error), visit func(openFile) error) error {
	failpoint.Pause("scan-open-files")
	found, err := find(l.Device)
	if err != nil {
		return err
	}
	byInode := map[uint64][]handles.Handle{}
	for _, handle := range found {
		if handle.Kind != handles.WorkingDirectory {
			byInode[handle.Inode] = append(byInode[handle.Inode], handle)
		}
	}
	var changes stallGroup
	var group errgroup.Group
	group.SetLimit(64)
	for _, fileHandles := range byInode {
		file := l.openAnyHandle(fileHandles)
		if file.merged < 0 {
			continue
		}
		change := func() (err error) {
			defer fd.Close(file.merged)
			if file.inode != 0 {
				file.upper, err = l.Subscription.OpenInode(file.inode)
				if err != nil {
					return fmt.Errorf("open inode %d of the layer: %w", file.inode, err)
				}
				defer fd.Close(file.upper)
			}
			return visit(file)
		}
		group.Go(func() error { return changes.runChange(change) })
	}
	err = group.Wait()
	return errors.Join(err, changes.Wait())
}

// openAnyHandle opens one file by the first of fileHandles that still exists, and leaves upper at -1. A child process
// has its parent's descriptors and mappings, and may have lost them since the scan by calling exec or exit.
func (l Layer) openAnyHandle(fileHandles []handles.Handle) openFile {
	file := openFile{merged: -1, upper: -1}
	for _, handle := range fileHandles {
		if handle.Kind == handles.Mapping {
			file.isMapped = true
		} else {
			file.writerPIDs = append(file.writerPIDs, handle.PID)
		}
		if file.merged < 0 {
			file.merged, file.inode = l.openHandle(handle)
		}
	}
	file.isUnlinked = fileHandles[0].LinkCount == 0
	file.keepsMapping = file.isMapped && (file.isUnlinked || locktable.MatchesFile(file.merged))
	return file
}

// openHandle opens a handle's file in the overlay, or returns -1. inode is that of the upper file, or 0.
func (l Layer) openHandle(handle handles.Handle) (file int, inode watch.Inode) {
	// The link may lead to any other file by now, so it is checked before an open that could have an effect.
	link, err := unix.Open(handle.Path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, 0
	}
	defer fd.Close(link)
	if device, actual := fd.GetIdentity(link); device != l.Device || actual != handle.Inode {
		return -1, 0
	}
	inode = l.Subscription.IdentifyOpen(func() {
		file, _ = unix.Open(fd.GetPath(link), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0) // It is -1 on a failure.
	})
	return file, inode
}
