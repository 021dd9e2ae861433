package gitindex

import (
	"bytes"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// maxUntrackedCacheSize holds the names of several million directories, which precede the larger stat data.
const maxUntrackedCacheSize = 64 << 20

// VisitCachedDirectories calls visit for each directory of the untracked cache, parents first. prefix is the path with
// its final slash, or empty for the root, and is valid during the call. An error from visit ends the iteration.
func (f *File) VisitCachedDirectories(visit func(prefix []byte) error) error {
	if !f.hasExtension(untrackedExtension) {
		return nil
	}
	data, err := f.readPrefix(untrackedExtension, maxUntrackedCacheSize)
	if err != nil {
		return err
	}
	_, err = f.visitCache(data, visit)
	return err
}

// visitCache visits the directories in data, which is the start of an untracked cache, and returns what follows them.
func (f *File) visitCache(data []byte, visit func(prefix []byte) error) (rest []byte, err error) {
	cursor := &untrackedCursor{data: data}
	if headerSize := cursor.readVarint() + 2*untrackedStatSize + 4 + 2*f.Format.Size; headerSize <= len(cursor.data) {
		cursor.data = cursor.data[headerSize:]
	} else {
		return nil, ErrUnsupported
	}
	cursor.readString() // the name of ignore files
	if directoryCount := cursor.readVarint(); directoryCount == 0 {
		return nil, cursor.err
	}
	err = cursor.visitDirectory(make([]byte, 0, 4096), 0, visit)
	return cursor.data, err
}

// untrackedCursor keeps its first error, after which every read gives a zero value.
type untrackedCursor struct {
	data []byte
	err  error
}

func (c *untrackedCursor) readVarint() int {
	value, length := parseVarint(c.data)
	c.data = c.data[length:]
	if length == 0 {
		c.data = nil
		c.err = ErrUnsupported
	}
	return value
}

func (c *untrackedCursor) readString() []byte {
	text, rest, found := bytes.Cut(c.data, []byte{0})
	c.data = rest
	if !found {
		c.err = ErrUnsupported
	}
	return text
}

func (c *untrackedCursor) visitDirectory(prefix []byte, depth int, visit func([]byte) error) error {
	untrackedCount := c.readVarint()
	childCount := c.readVarint()
	name := c.readString()
	for ; untrackedCount > 0 && c.err == nil; untrackedCount-- {
		c.readString()
	}
	if c.err != nil || depth > tree.MaxDepth || len(name) > tree.MaxNameLength {
		return ErrUnsupported
	}
	if depth > 0 {
		prefix = append(append(prefix, name...), '/')
	}
	err := visit(prefix)
	for ; childCount > 0 && err == nil; childCount-- {
		err = c.visitDirectory(prefix, depth+1, visit)
	}
	return err
}
