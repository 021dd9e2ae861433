// Package gitindex reads and writes git's index file, as gitformat-index(5) specifies it, with its stat data and
// with the extensions that let git skip the worktree: the cache tree, the untracked cache and the fsmonitor token.
//
// Its readers treat an index as untrusted, because jobs write them.
package gitindex

import (
	"crypto/sha1"
	"crypto/sha256"
	"errors"
	"hash"
)

// ErrUnsupported reports an index that is corrupt or lacks a part that the call needs.
var ErrUnsupported = errors.New("git index is corrupt or has an unsupported layout")

// ObjectFormat is a repository's hash function.
type ObjectFormat struct {
	// Name is the value of extensions.objectFormat, and ID its number in binary files.
	Name    string
	ID      uint32
	Size    int
	NewHash func() hash.Hash
}

// ObjectFormats lists the formats that git has.
var ObjectFormats = []ObjectFormat{{"sha1", 1, sha1.Size, sha1.New}, {"sha256", 2, sha256.Size, sha256.New}}

// The modes of tree and index entries.
const (
	ModeTree       = 0o040000
	ModeFile       = 0o100644
	ModeExecutable = 0o100755
	ModeSymlink    = 0o120000
	ModeSubmodule  = 0o160000
)

// Entry is one tracked path.
type Entry struct {
	Path     []byte
	Mode     uint32
	ObjectID []byte
	Stat     Stat
}

const (
	signature = "DIRC"
	// plainVersion pads each entry. Version 3 adds flags to it, and compressedVersion shares prefixes of paths.
	plainVersion      = 2
	compressedVersion = 4

	headerSize          = 12
	hashBufferSize      = 256 << 10
	extensionHeaderSize = 8
	maxStoredPathLength = 0xfff
	assumeUnchangedFlag = 0x8000
	extendedFlag        = 0x4000
	// skipWorktreeFlag is one of the extended flags.
	skipWorktreeFlag = 0x4000
	// maxIndexSize follows from the 32-bit offsets in extensions.
	maxIndexSize = 1<<32 - 1
)

// getPaddedSize returns the size of a padded entry whose path ends at length. At least one NUL follows the path.
func getPaddedSize(length int) int { return (length + 8) &^ 7 }

// appendVarint uses git's encoding: big-endian groups of 7 bits, each but the last stored minus one.
func appendVarint(buffer []byte, value int) []byte {
	var digits [10]byte
	start := len(digits) - 1
	digits[start] = byte(value & 0x7f)
	for value >>= 7; value > 0; value >>= 7 {
		value--
		start--
		digits[start] = 0x80 | byte(value&0x7f)
	}
	return append(buffer, digits[start:]...)
}

// parseVarint returns a length of 0 unless data starts with a value of at most four bytes.
func parseVarint(data []byte) (value, length int) {
	for index, digit := range data[:min(len(data), 4)] {
		value |= int(digit & 0x7f)
		if digit < 0x80 {
			return value, index + 1
		}
		value = (value + 1) << 7
	}
	return 0, 0
}
