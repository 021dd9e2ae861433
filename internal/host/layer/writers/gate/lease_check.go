package gate

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// openUnlessLeased opens the regular files at paths beneath root, or none if mayHaveLease returns true.
//
// An open breaks a write lease, which sends SIGIO to the job. But the kernel first counts the reader, so that it grants
// no new write lease, and then asks fanotify. So mayHaveLease is called while all opens wait in that state. Only a
// fatal signal cancels them there, so after a result of true they wait until this process exits.
func openUnlessLeased(root int, paths []string, mayHaveLease func() bool) (targets []lockTarget) {
	// A mark on a private mount holds and counts no open of the job.
	mount, err := unix.OpenTree(root, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil
	}
	defer fd.Close(mount)
	group, _ := createHoldGroup() // FanotifyMark fails with -1.
	if unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_MOUNT, unix.FAN_OPEN_PERM, mount, ".") != nil {
		closeHoldGroup(group)
		return nil
	}
	opened := make([]lockTarget, len(paths))
	var opens sync.WaitGroup
	var failureCount atomic.Int64
	for index, path := range paths {
		opens.Go(func() {
			opened[index] = lockTarget{path: path, descriptor: openRegularFile(mount, path)}
			failureCount.Add(1) // It is read only while no open can succeed.
		})
	}
	for {
		heldCount, err := countHeldOpens(group)
		if err != nil {
			return nil
		} else if heldCount+int(failureCount.Load()) >= len(paths) {
			break
		}
		time.Sleep(lockPollInterval)
	}
	if mayHaveLease() {
		return nil
	}
	closeHoldGroup(group)
	opens.Wait()
	for _, target := range opened {
		if target.descriptor >= 0 {
			targets = append(targets, target)
		}
	}
	return targets
}

// openRegularFile returns -1 unless path beneath root is a regular file that can be opened.
func openRegularFile(root int, path string) int {
	entry, stat := openEntry(root, path)
	defer fd.Close(entry)
	if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return -1
	}
	return reopenEntry(entry)
}

// mayHaveWriteLease reports whether /proc/locks is unreadable, or lists a write lease in the filesystem of the
// directory root. A lease that is being broken counts too, because the list has only its next type.
func mayHaveWriteLease(root int) bool {
	device, _ := fd.GetIdentity(root)
	deviceField := fmt.Sprintf(" %02x:%02x:", unix.Major(device), unix.Minor(device))
	locks, err := os.ReadFile("/proc/locks")
	for line := range strings.Lines(string(locks)) {
		isLease := strings.Contains(line, " LEASE ") || strings.Contains(line, " DELEG ")
		isWrite := strings.Contains(line, " WRITE ") || strings.Contains(line, " BREAKING ")
		if isLease && isWrite && strings.Contains(line, deviceField) {
			return true
		}
	}
	return err != nil
}
