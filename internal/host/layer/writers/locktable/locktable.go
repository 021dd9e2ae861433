// Package locktable recognizes the files in which the readers of an SQLite or LMDB database register themselves.
// Such a file holds no data of the workspace: each library initializes it again when no other process has it open.
package locktable

import (
	"encoding/binary"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// The first word of SQLite's WAL index and of LMDB's lock file, in the machine's byte order.
	walIndexVersion = 3007000
	lmdbMagic       = 0xBEEFC0DE
	// walIndexRegionBytes is the size of a WAL index whose first connection has not yet written the header.
	walIndexRegionBytes = 32 << 10
)

var pathPattern = lazyregexp.New(`(-shm|-lock|/lock\.mdb)$`)

// MatchesPath reports whether path, which contains a "/", ends in a name that a lock table can have.
func MatchesPath(path string) bool { return pathPattern.MatchString(path) }

// MatchesFile reports whether an open file has both the name and the header of a lock table. It may seek in file.
func MatchesFile(file int) bool {
	path, _ := os.Readlink(fd.GetPath(file)) // An empty path does not match.
	if !MatchesPath(path) {
		return false
	}
	var header [4]byte
	if length, _ := unix.Pread(file, header[:], 0); length != len(header) { // It is -1 on a failure.
		return false
	}
	firstWord := binary.NativeEndian.Uint32(header[:])
	if !strings.HasSuffix(path, "-shm") {
		return firstWord == lmdbMagic
	}
	if firstWord == 0 {
		size, _ := unix.Seek(file, 0, unix.SEEK_END) // It is -1 on a failure.
		return size == walIndexRegionBytes
	}
	return firstWord == walIndexVersion
}
