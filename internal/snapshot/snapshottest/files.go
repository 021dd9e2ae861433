package snapshottest

import (
	"context"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// File is a file, symlink or directory.
type File struct {
	Type    tree.Type
	Mode    uint32
	ModTime tree.Timestamp
	Data    string
}

// Files maps paths to entries. The root's path is "". A directory that is only implied has mode 0755 and mtime 0.
type Files map[string]File

// NewFile returns a regular file with mode 0644.
func NewFile(data string) File { return File{Type: tree.File, Mode: 0o644, Data: data} }

// GetChange returns the change that turns any snapshot into f.
func (f Files) GetChange() snapshot.Change {
	return f.convert("", f.groupByParent(), snapshot.FromNothing)
}

// GetEdits returns the change that sets the paths of f and leaves the others. The zero File deletes its path.
func (f Files) GetEdits() snapshot.Change {
	return f.convert("", f.groupByParent(), snapshot.FromParent)
}

func (f Files) groupByParent() map[string]map[string]bool {
	children := map[string]map[string]bool{}
	for path := range f {
		for path != "" {
			parent := path[:max(strings.LastIndexByte(path, '/'), 0)]
			if children[parent] == nil {
				children[parent] = map[string]bool{}
			}
			children[parent][path] = true
			path = parent
		}
	}
	return children
}

func (f Files) convert(path string, children map[string]map[string]bool, origin snapshot.OriginKind) snapshot.Change {
	file, isListed := f[path]
	if !isListed {
		file = File{Type: tree.Directory, Mode: 0o755}
	}
	return snapshot.Change{
		Name: path[strings.LastIndexByte(path, '/')+1:], Deleted: file == File{},
		Type: file.Type, Mode: file.Mode, ModTime: file.ModTime,
		Size: int64(len(file.Data)), Open: snapshot.OpenBytes([]byte(file.Data)),
		Origin: snapshot.Origin{Kind: origin},
		List: func() (changes []snapshot.Change, _ error) {
			for child := range children[path] {
				changes = append(changes, f.convert(child, children, origin))
			}
			return changes, nil
		},
	}
}

// ReadFiles returns every entry of a snapshot.
func ReadFiles(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (Files, error) {
	files := Files{}
	return files, files.read(ctx, reader, "", &root)
}

func (f Files) read(ctx context.Context, reader *snapshot.Reader, path string, entry *tree.Entry) error {
	file := File{Type: entry.Type, Mode: entry.Mode, ModTime: entry.ModTime}
	if entry.Type != tree.Directory {
		data := make([]byte, entry.Ref.Size)
		_, err := reader.ReadAt(ctx, entry.Ref, data, 0)
		file.Data = string(data)
		f[path] = file
		return err
	}
	f[path] = file
	for child, err := range reader.ListEntries(ctx, entry.Ref) {
		if err == nil {
			err = f.read(ctx, reader, snapshot.JoinPath(path, child.Name), child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
