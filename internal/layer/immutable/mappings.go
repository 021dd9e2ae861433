package immutable

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/lazyregexp"
)

// lockFilePath matches the files in which the readers of SQLite, LMDB and Berkeley DB register themselves.
var lockFilePath = lazyregexp.New(`(-shm|-lock|/lock\.mdb|/__db\.[0-9]+)$`)

// isSharedMemory reports whether a mapped file holds no data of the workspace: it has no name, or it is the lock table
// of a database. A job that only reads also stores to such a file, and must not get SIGBUS.
func isSharedMemory(file int, isUnlinked bool) bool {
	path, _ := os.Readlink(fd.GetPath(file)) // An empty path does not match.
	return isUnlinked || lockFilePath.MatchString(path)
}

// flagFile sets Flag. ext4 tests it only at the first store to a clean page, so if the file mayBeMapped,
// the pages that became dirty while the flag was set are then written back.
func flagFile(file int, mayBeMapped bool) error {
	err := SetFlags(file, Flag, true)
	if err == nil && mayBeMapped {
		_ = unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) // The volume's check finds a failure.
	}
	return err
}
