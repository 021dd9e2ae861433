package gate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
)

const (
	// lockTimeout is how long HoldWriters waits for locks that the job has. Those are still taken when they are free.
	lockTimeout      = 20 * time.Millisecond
	lockPollInterval = 200 * time.Microsecond
	anyOpenMask      = unix.FAN_OPEN_PERM | unix.FAN_ONDIR
)

// HoldWriters holds each open in the overlay of the directory root, of directories too, and takes the overlay's inode
// lock of each of paths that exists. Every system call that changes such a file or directory then waits, with no
// signal. Reads, stores through mappings, and all access through the mount of the upper directory upper go on.
//
// Nothing is held after release, which waits for nothing, or after the death of this process. The caller calls release
// after an error too.
//
// An overlay that is asked to set a file's attributes locks its own inode, and then opens the upper file. A helper
// process makes such a request, and a permission mark on the upper file keeps it in that open.
func HoldWriters(ctx context.Context, root, upper int, paths []string) (release func(), err error) {
	group, err := createHoldGroup()
	if err != nil {
		return func() {}, os.NewSyscallError("fanotify_init", err)
	}
	// A mark would hold these opens, so they all precede the first.
	files := openForLocking(root, paths)
	defer func() {
		for _, file := range files {
			_ = file.Close() // It is only read.
		}
	}()
	err = lockFiles(ctx, group, upper, files)
	markErr := unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, anyOpenMask, root, ".")
	return func() { closeHoldGroup(group) }, errors.Join(err, os.NewSyscallError("fanotify_mark", markErr))
}

// openForLocking opens the regular files and directories among paths, each inode once. Their names are their paths.
func openForLocking(root int, paths []string) (files []*os.File) {
	isOpen := map[uint64]bool{}
	for _, path := range paths {
		// A FIFO may have the name by now, and its writer would notice a reader.
		entry, err := unix.Openat2(root, "./"+path, &unix.OpenHow{
			Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
		})
		if err != nil {
			continue
		}
		var stat unix.Stat_t
		_ = unix.Fstat(entry, &stat) // The type stays 0.
		fileType := stat.Mode & unix.S_IFMT
		if !isOpen[stat.Ino] && (fileType == unix.S_IFREG || fileType == unix.S_IFDIR) {
			if file, err := unix.Open(fd.GetPath(entry), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
				isOpen[stat.Ino] = true
				files = append(files, os.NewFile(uintptr(file), "./"+path))
			}
		}
		fd.Close(entry)
	}
	return files
}

// lockFiles returns once the helper has the locks of files, or lockTimeout after it has asked for them.
func lockFiles(ctx context.Context, group, upper int, files []*os.File) error {
	// The overlay reaches the upper files through a mount of its own, which this mark does not exempt.
	const exempt = unix.FAN_MARK_ADD | unix.FAN_MARK_MOUNT | unix.FAN_MARK_IGNORED_MASK |
		unix.FAN_MARK_IGNORED_SURV_MODIFY
	if err := unix.FanotifyMark(group, exempt, unix.FAN_OPEN_PERM, upper, "."); err != nil {
		return fmt.Errorf("exempt the upper directory's mount from a hold: %w", err)
	}
	var marked []*os.File
	for _, file := range files {
		upperFile, err := fd.OpenBeneath(upper, file.Name())
		if err != nil {
			continue // The job has renamed or removed it.
		}
		err = unix.FanotifyMark(group, unix.FAN_MARK_ADD, anyOpenMask, upperFile, "")
		fd.Close(upperFile)
		if err != nil {
			return fmt.Errorf("mark %q for a hold: %w", file.Name(), err)
		}
		marked = append(marked, file)
	}
	if len(marked) == 0 {
		return nil
	} else if err := startLockHelper(ctx, marked); err != nil {
		return err
	}
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(lockPollInterval) {
		// TIOCINQ is FIONREAD. The job's opens count too, which can only shorten the wait.
		queuedBytes, err := unix.IoctlGetUint32(group, unix.TIOCINQ)
		if err != nil || int(queuedBytes) >= len(marked)*unix.FAN_EVENT_METADATA_LEN {
			return os.NewSyscallError("FIONREAD", err)
		}
	}
	return nil
}
