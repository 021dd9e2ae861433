package profile

import (
	"context"
	"math"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxSearchedEntryCount is the size of the largest directory in which the name of a read file is searched.
	maxSearchedEntryCount = 16384
	// inodeBytes and listedEntryBytes estimate the kernel's memory for a name, and for an entry of a cached listing.
	inodeBytes       = 1 << 10
	listedEntryBytes = 64
)

// convertMisses returns misses by path, and notes that the kernel now has them. It drops those in a directory that the
// job's snapshot does not have, since two mounts can share a tag.
func (r *reporter) convertMisses(ctx context.Context, misses []lowerfs.Access) []sizedAccess {
	c := &conversion{reporter: r, accesses: make([]sizedAccess, 0, len(misses))}
	for _, miss := range misses {
		if miss.Directory != c.directory {
			c.directory = miss.Directory
			c.file = tree.Ref{}
			c.path = miss.Directory.GetPath()
			c.own, _ = r.config.Reader.ResolvePath(ctx, r.job.Root, c.path) // It is nil after an error.
		}
		if c.own != nil && c.own.Ref.Digest == miss.Directory.Entry.Ref.Digest {
			c.addMiss(ctx, miss)
		}
	}
	return c.accesses
}

// conversion is the state of one convertMisses. directory is that of the latest miss, and own its entry for the job.
type conversion struct {
	*reporter
	accesses  []sizedAccess
	directory *lowerfs.Directory
	path      string
	own       *tree.Entry
	// fileName is that of file, which is the latest that was read in directory.
	file     tree.Ref
	fileName string
}

func (c *conversion) addMiss(ctx context.Context, miss lowerfs.Access) {
	switch miss.Kind {
	case lowerfs.AccessFiles, lowerfs.AccessNames:
		c.addPopulation(miss)
	case lowerfs.AccessList:
		c.addAccess(c.markLoaded(access{miss.Kind, c.path}), inodeBytes+listedEntryBytes*c.own.Ref.Size)
	case lowerfs.AccessRead, lowerfs.AccessPart:
		c.addRead(ctx, miss)
	default:
		c.addAccess(c.markLoaded(c.nameAccess(miss.Kind, miss.Name)), inodeBytes)
	}
}

// addRead adds the parts that miss has touched. It replaces the lookup that precedes it, which a read implies.
func (c *conversion) addRead(ctx context.Context, miss lowerfs.Access) {
	if miss.File != c.file {
		c.file = miss.File
		c.fileName = c.findName(ctx, c.own.Ref, miss.File)
	}
	if c.fileName == "" {
		return
	}
	lookup := c.nameAccess(lowerfs.AccessLookup, c.fileName)
	if last := len(c.accesses) - 1; last >= 0 && c.accesses[last].access == lookup {
		c.accesses = c.accesses[:last]
	}
	start := miss.Offset / partBytes * partBytes
	end := min(miss.Offset+miss.Length, miss.File.Size)
	for offset := start; offset == start || offset < end; offset += partBytes {
		read := newReadAccess(lookup.path, offset)
		if last := len(c.accesses) - 1; last < 0 || c.accesses[last].access != read {
			c.addAccess(c.markLoaded(read), inodeBytes+min(miss.File.Size-min(offset, miss.File.Size), partBytes))
		}
	}
}

// addPopulation leaves the files of miss unreported until the job has used them.
func (c *conversion) addPopulation(miss lowerfs.Access) {
	added := &population{path: c.path, hasPages: miss.Kind == lowerfs.AccessFiles}
	added.isWhole = c.own.Ref.Size <= min(maxWholeEntryCount, uint64(len(miss.Entries))*3/2)
	for index := range miss.Entries {
		if entry := &miss.Entries[index]; entry.Type == tree.File {
			hidden, _ := added.describeFile(entry)
			c.markLoaded(hidden)
			added.unused = append(added.unused, entry)
		}
	}
	if !c.isIgnored {
		c.populations.add(added)
	}
}

func (c *conversion) nameAccess(kind lowerfs.AccessKind, name string) access {
	return access{kind, snapshot.JoinPath(c.path, name)}
}

func (c *conversion) markLoaded(loaded access) access {
	c.loaded.add(newLoadKey(loaded, c.own, c.job.Owner))
	return loaded
}

func (c *conversion) addAccess(added access, byteCount uint64) {
	c.accesses = appendSized(c.accesses, added, byteCount)
}

func appendSized(accesses []sizedAccess, added access, byteCount uint64) []sizedAccess {
	if !added.isValid() || len(accesses) >= maxListLength {
		return accesses
	}
	return append(accesses, sizedAccess{access: added, kibibytes: uint16(min(byteCount>>10, math.MaxUint16))})
}

// findName returns the name of a file with the given content in directory, or "".
func (s *Service) findName(ctx context.Context, directory, content tree.Ref) string {
	if directory.Size > maxSearchedEntryCount {
		return ""
	}
	for entry, err := range s.config.Reader.ListEntries(ctx, directory) {
		if err == nil && entry.Ref.Size == content.Size && entry.Ref.Digest == content.Digest {
			return entry.Name
		}
	}
	return ""
}
