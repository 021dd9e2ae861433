package freeze

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// fileID identifies a file or a pipe in every mount namespace.
type fileID struct{ device, inode uint64 }

// identifyFile sends no request to a FUSE server.
func identifyFile(path string) (id fileID, isPipe bool) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &stat)
	id = fileID{device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), inode: stat.Ino}
	return id, err == nil && stat.Mode&unix.S_IFMT == unix.S_IFIFO
}

// transferIndexes has, for each system call that can sleep with a pipe's lock, which of its arguments are descriptors.
var transferIndexes = map[int][]int{unix.SYS_SPLICE: {0, 2}, unix.SYS_SENDFILE: {0, 1}}

// listPipes returns the pipes of the call, or all of its process if isForeign hides its arguments.
func (c *blockedCall) listPipes() (pipes []fileID) {
	var paths []string
	if c.isForeign {
		descriptors, _ := fd.ReadNamesAt(unix.AT_FDCWD, c.getPath("fd")) // The thread may have exited.
		for _, descriptor := range descriptors {
			paths = append(paths, c.getPath("fd/"+descriptor))
		}
	} else {
		for _, index := range transferIndexes[c.number] {
			paths = append(paths, c.getArgumentPath(index))
		}
	}
	for _, path := range paths {
		if id, isPipe := identifyFile(path); isPipe {
			pipes = append(pipes, id)
		}
	}
	return pipes
}

// listPipeLockHolders returns the other calls that can hold the lock of a pipe for which one of splices waits.
//
// That wait is uninterruptible. A transfer between the pipe and a socket or a terminal keeps the lock while it sleeps,
// so it must be restarted too.
func listPipeLockHolders(splices []blockedCall) []blockedCall {
	isAwaited := map[fileID]bool{}
	isListed := map[int]bool{}
	for _, call := range splices {
		isListed[call.threadID] = true
		if call.readField("status", "State") != "D" || call.isWaitingForThaw() {
			continue
		}
		for _, id := range call.listPipes() {
			isAwaited[id] = true
		}
	}
	if len(isAwaited) == 0 {
		return nil
	}
	holders, _ := listCalls(func(call *blockedCall) bool { // The next round tries again.
		call.isForeign = transferIndexes[call.number] == nil
		if isListed[call.threadID] || call.isForeign && !strings.Contains(call.readFile("stack"), "splice") {
			return false
		}
		return slices.ContainsFunc(call.listPipes(), func(id fileID) bool { return isAwaited[id] })
	})
	return holders
}

func (c *blockedCall) isWaitingForThaw() bool {
	return strings.Contains(c.readFile("stack"), " percpu_rwsem_wait+")
}
