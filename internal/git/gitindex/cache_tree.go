package gitindex

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Directory is a node of the cache tree, which gives the tree object of each tracked directory.
type Directory struct {
	Name     string
	ObjectID string
	// EntryCount counts the index entries at any depth below the directory.
	EntryCount int
	// Children are in the order of SortChildren.
	Children []*Directory
}

func compareName(child *Directory, name string) int {
	return cmp.Or(cmp.Compare(len(child.Name), len(name)), strings.Compare(child.Name, name))
}

// SortChildren puts the children in the order in which git stores them, so that git's rewrite keeps the same bytes.
func (d *Directory) SortChildren() {
	slices.SortFunc(d.Children, func(a, b *Directory) int { return compareName(a, b.Name) })
}

// FindChild returns the subdirectory called name, or nil.
func (d *Directory) FindChild(name string) *Directory {
	if index, found := slices.BinarySearchFunc(d.Children, name, compareName); found {
		return d.Children[index]
	}
	return nil
}

func appendCacheTree(buffer []byte, directory *Directory) []byte {
	buffer = append(append(buffer, directory.Name...), 0)
	buffer = append(strconv.AppendInt(buffer, int64(directory.EntryCount), 10), ' ')
	buffer = append(strconv.AppendInt(buffer, int64(len(directory.Children)), 10), '\n')
	buffer = append(buffer, directory.ObjectID...)
	for _, child := range directory.Children {
		buffer = appendCacheTree(buffer, child)
	}
	return buffer
}

// ReadTreeID returns the ID at the root of the cache tree. It fails if git has invalidated a part of that tree, which
// invalidates the root too.
func (f *File) ReadTreeID() (string, error) {
	const maxRootSize = 128
	data, err := f.readPrefix(cacheTreeExtension, maxRootSize)
	if err != nil {
		return "", err
	}
	root, _, _, err := parseNode(string(data), f.Format.Size)
	if err != nil {
		return "", err
	}
	return root.ObjectID, nil
}

// ReadCacheTree returns the root of the cache tree. It fails if git has invalidated a part of it.
// It reads the whole extension into memory, so it is only for an index that an import has written.
func (f *File) ReadCacheTree() (*Directory, error) {
	data, err := f.readPrefix(cacheTreeExtension, maxIndexSize)
	if err != nil {
		return nil, err
	}
	root, _, err := parseDirectory(string(data), f.Format.Size, 0)
	return root, err
}

// parseNode returns the first directory of data, without its children.
func parseNode(data string, hashSize int) (directory *Directory, childCount uint64, rest string, err error) {
	name, rest, _ := strings.Cut(data, "\x00")
	counts, rest, _ := strings.Cut(rest, "\n")
	entryText, childText, _ := strings.Cut(counts, " ")
	entryCount, entryErr := strconv.ParseUint(entryText, 10, 31)
	childCount, childErr := strconv.ParseUint(childText, 10, 31)
	if entryErr != nil || childErr != nil || len(rest) < hashSize {
		return nil, 0, "", ErrUnsupported
	}
	directory = &Directory{Name: name, ObjectID: rest[:hashSize], EntryCount: int(entryCount)}
	return directory, childCount, rest[hashSize:], nil
}

func parseDirectory(data string, hashSize, depth int) (directory *Directory, rest string, err error) {
	directory, childCount, rest, err := parseNode(data, hashSize)
	if err != nil || depth > tree.MaxDepth {
		return nil, "", ErrUnsupported
	}
	for range childCount {
		var child *Directory
		child, rest, err = parseDirectory(rest, hashSize, depth+1)
		if err != nil {
			return nil, "", err
		}
		directory.Children = append(directory.Children, child)
	}
	return directory, rest, nil
}
