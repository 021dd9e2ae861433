// Package metadata detects the file metadata that a snapshot cannot hold, so that no call drops it silently.
package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Loss is a set of the kinds of metadata that an entry has and a snapshot omits.
type Loss uint8

const (
	// Owner is a uid or gid other than that of the tree's owner.
	Owner Loss = 1 << iota
	// ExtendedAttributes include ACLs and file capabilities.
	ExtendedAttributes
	// SpecialFile is a FIFO or a device node. A socket is none, because it is useless without its listener.
	SpecialFile
	// GitAlternates are the objects that a git repository reads from outside the tree.
	GitAlternates
)

// Kinds lists each Loss of one kind.
var Kinds = []Loss{Owner, ExtendedAttributes, SpecialFile, GitAlternates}

var warningFormats = map[Loss]string{
	Owner: "owners are not saved, such as that of %q: " +
		"in a fork or a later mount every file belongs to the mount's owner",
	ExtendedAttributes: "extended attributes, ACLs and file capabilities are not saved, such as those of %q: " +
		"set them again in a fork or a later mount",
	SpecialFile: "FIFOs and device nodes are not saved, such as %q: create them again in a fork or a later mount",
	GitAlternates: "git objects outside the directory are not saved, such as those that %q names, so git fails " +
		"on a host that lacks them: import the commit with --git, or run `git repack -a` and delete that file",
}

// systemPrefixes start the names of attributes that the kernel or the daemon sets by itself.
var systemPrefixes = []string{"trusted.tine.", "security.selinux", "security.SMACK64", "security.ima", "security.evm"}

// In an upper directory, overlayfs keeps its own attributes under overlayPrefix, and those that a process has set with
// that prefix under escapedOverlayPrefix.
const (
	overlayPrefix        = "trusted.overlay."
	escapedOverlayPrefix = overlayPrefix + "overlay."
)

// Origin is the kind of tree that has an entry.
type Origin uint8

const (
	// PlainDirectory is a user's directory.
	PlainDirectory Origin = iota
	// UpperDirectory is the upper directory of a layer.
	UpperDirectory
)

// CheckOwner returns Owner unless status has that uid and gid.
func CheckOwner(status *unix.Stat_t, uid, gid uint32) Loss {
	if status.Uid != uid || status.Gid != gid {
		return Owner
	}
	return 0
}

// CheckType returns SpecialFile for a FIFO, and for a device node that is no whiteout of overlayfs.
func CheckType(status *unix.Stat_t) Loss {
	fileType := status.Mode & unix.S_IFMT
	if fileType == unix.S_IFIFO || fileType == unix.S_IFBLK || (fileType == unix.S_IFCHR && status.Rdev != 0) {
		return SpecialFile
	}
	return 0
}

// maxListLength holds the names of all system attributes of one entry.
const maxListLength = 512

// CheckAttributes returns ExtendedAttributes if an open file or directory has one that a user has set.
func CheckAttributes(descriptor int, origin Origin) Loss {
	var names [maxListLength]byte
	length, err := unix.Flistxattr(descriptor, names[:])
	return classifyNames(names[:max(length, 0)], origin, err)
}

// CheckAttributesAt is CheckAttributes for a path. It does not follow a final symlink.
func CheckAttributesAt(path string, origin Origin) Loss {
	var names [maxListLength]byte
	length, err := unix.Llistxattr(path, names[:])
	return classifyNames(names[:max(length, 0)], origin, err)
}

// classifyNames takes the result of listxattr. An error other than ERANGE, such as ENOTSUP, counts as an empty list.
func classifyNames(names []byte, origin Origin, err error) Loss {
	if errors.Is(err, unix.ERANGE) {
		return ExtendedAttributes
	}
	for len(names) > 0 {
		isPrefix := func(prefix string) bool { return bytes.HasPrefix(names, []byte(prefix)) }
		isOverlayOwned := origin == UpperDirectory && isPrefix(overlayPrefix) && !isPrefix(escapedOverlayPrefix)
		if !isOverlayOwned && !slices.ContainsFunc(systemPrefixes, isPrefix) {
			return ExtendedAttributes
		}
		_, names, _ = bytes.Cut(names, []byte{0})
	}
	return 0
}

// Report keeps one example path for each kind of Loss. The zero value is empty, and safe for concurrent use.
type Report struct {
	// examples maps a Loss of one kind to a path.
	examples sync.Map
}

// AddLoss records what the entry at path loses. The path of the root is empty.
func (r *Report) AddLoss(path string, loss Loss) {
	for _, kind := range Kinds {
		if loss&kind != 0 {
			r.examples.LoadOrStore(kind, "./"+path)
		}
	}
}

// FormatWarnings returns one sentence for each kind of Loss that was recorded.
func (r *Report) FormatWarnings() (warnings []string) {
	for _, kind := range Kinds {
		if path, isFound := r.examples.Load(kind); isFound {
			warnings = append(warnings, fmt.Sprintf(warningFormats[kind], path))
		}
	}
	return warnings
}
