package lowerfs

import "github.com/nuvola-labs/tine/internal/format/tree"

// AccessKind says how a job used a path. Its values are part of the profile protocol.
type AccessKind uint8

// The kinds of access.
const (
	// AccessLookup finds a file or symlink. The lookup of a directory is implied by the accesses below it.
	AccessLookup AccessKind = iota + 1
	// AccessMissing looks up a name that the snapshot does not have.
	AccessMissing
	AccessList
	AccessRead
	// AccessFiles and AccessNames report a population, which hides the job's next requests. With AccessNames the
	// entries have got dentries, and with AccessFiles the files of one chunk among them have got their pages too.
	AccessFiles
	AccessNames
	// AccessPart reads a file at an offset other than 0, which AccessRead has.
	AccessPart
)

// Access is a job's request that the kernel could not serve from its caches, or the population that followed one.
type Access struct {
	// Tag is that of the overlay that sent the request; see AddMeter.
	Tag       uint32
	Kind      AccessKind
	Directory *Directory
	// Name is set for a lookup. File is set for a read, because an inode has no name.
	Name string
	File tree.Ref
	// Offset and Length are set for a read.
	Offset, Length uint64
	// Entries is set for AccessFiles and AccessNames. The receiver must not modify it.
	Entries []tree.Entry
}
