// Package tree defines the nodes of a snapshot's Merkle tree and their stored encoding. It does no I/O.
package tree

import (
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Limits of a snapshot.
const (
	MaxNameLength    = 255
	MaxSymlinkLength = 4095
	MaxDepth         = 2048
	MaxFileSize      = 1 << 40
	// MaxChildCount bounds the entries of a leaf and the children of an index node, not the size of a directory.
	MaxChildCount = 1024
	// MaxExtentCount bounds each list of a Layout.
	MaxExtentCount = 16
	// ModeMask selects the permission bits, with setuid, setgid and sticky.
	ModeMask = 0o7777
	maxLevel = 8
)

// Type is the kind of an entry.
type Type uint8

// The values are stored.
const (
	File      Type = 1
	Directory Type = 2
	Symlink   Type = 3
)

// Timestamp is a time since the Unix epoch, with the range and precision of struct timespec.
type Timestamp struct {
	Seconds     int64
	Nanoseconds uint32
}

// NewTimestamp converts a time.Time.
func NewTimestamp(t time.Time) Timestamp {
	return Timestamp{Seconds: t.Unix(), Nanoseconds: uint32(t.Nanosecond())}
}

// Time converts the timestamp to a time.Time.
func (t Timestamp) Time() time.Time { return time.Unix(t.Seconds, int64(t.Nanoseconds)) }

// Ref names the content of a file, symlink or directory, or a part of it, and says where it is stored.
type Ref struct {
	Digest object.Digest
	// Size counts bytes for a file or symlink, and entries for a directory.
	Size uint64
	// Level is 0 for a blob or a directory leaf. An index node is one level above its children.
	Level uint8
	// HasLinks is true for a directory, or a part of one, with an entry at any depth that has a Link.
	HasLinks bool
	Summary  Summary
	Locator  pack.Locator
}

// IsNode reports whether r, as the content of an entry of type entryType, is a node rather than a blob.
func (r Ref) IsNode(entryType Type) bool { return entryType == Directory || r.Level > 0 }

// Layout says where a directory's subtree is stored. It is a prefetch hint outside the digest, and keeps no pack alive.
type Layout struct {
	// Complete is true for a small subtree. Trees then covers all of its directory nodes, and Data all of its
	// single-blob files. Otherwise Data is empty, and Trees covers most nodes of the directories that are not complete.
	Complete bool
	Trees    []pack.Extent
	Data     []pack.Extent
}

// Entry is one name in a directory. A snapshot's root is a directory Entry with an empty name.
type Entry struct {
	// Name is a byte string, not necessarily UTF-8.
	Name    string
	Type    Type
	Mode    uint32
	ModTime Timestamp
	Ref     Ref
	// Layout is set for directories that are not empty.
	Layout *Layout
	// Link is set for a file or symlink with several names.
	Link *Link
}

// IsEquivalent reports whether two entries have the same metadata, content and links, wherever each is stored.
func (e *Entry) IsEquivalent(other *Entry) bool {
	return e.Mode == other.Mode && e.ModTime == other.ModTime && e.HasSameContent(other) && e.Link.Equal(other.Link)
}

// HasSameContent reports whether two entries have the same type and content.
func (e *Entry) HasSameContent(other *Entry) bool {
	return e.Type == other.Type && e.Ref.Digest == other.Ref.Digest && e.Ref.Level == other.Ref.Level
}

// CheckName returns an error unless name can be a directory entry's name.
func CheckName(name string) error {
	if len(name) > MaxNameLength {
		return errcode.LimitExceeded.Errorf(
			"file name %q has %d bytes; the limit is %d", name, len(name), MaxNameLength,
		)
	}
	if name == "" || name == "." || name == ".." || strings.Contains(name, "/") || strings.Contains(name, "\x00") {
		return errcode.InvalidArgument.Errorf("%q is not a valid file name", name)
	}
	return nil
}

// IsSmallSubtree reports whether e is a directory whose whole subtree is fetched as a unit.
func (e *Entry) IsSmallSubtree() bool { return e.Layout != nil && e.Layout.Complete }
