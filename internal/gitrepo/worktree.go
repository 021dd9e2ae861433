package gitrepo

import (
	"github.com/nuvola-labs/tine/internal/gitrepo/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// convertDirectory returns the change for a directory of the worktree, with extra added to its entries.
func (m *importer) convertDirectory(delta *directoryDelta, sizes []int64, extra ...snapshot.Change) snapshot.Change {
	change := m.newDirectory(delta.name)
	if delta.isNew {
		change.Origin.Kind = snapshot.FromNothing
	}
	change.List = func() ([]snapshot.Change, error) {
		files, err := parseTree(delta.files, m.source.format.Size)
		if err != nil {
			return nil, err
		}
		changes := append(make([]snapshot.Change, 0, len(extra)+len(files)+len(delta.children)), extra...)
		sizeIndex, blobs := delta.firstSizeIndex, &blobOpener{objects: m.objects}
		for _, file := range files {
			if file.mode == gitindex.ModeSubmodule {
				changes = append(changes, m.newDirectory(file.key))
				changes[len(changes)-1].Origin.Kind = snapshot.FromNothing
				continue
			}
			changes = append(changes, m.convertBlob(file, sizes[sizeIndex], blobs))
			sizeIndex++
		}
		for _, child := range delta.children {
			changes = append(changes, m.convertDirectory(child, sizes))
		}
		return appendDeletions(changes, delta.deletedNames), nil
	}
	return change
}

func (m *importer) convertBlob(entry treeEntry, size int64, blobs *blobOpener) snapshot.Change {
	change := snapshot.Change{
		Name: entry.key, Type: tree.File, Mode: entry.mode & 0o777, ModTime: m.modTime, Size: size,
		Open: blobs.addBlob(entry.objectID, size),
	}
	if entry.mode == gitindex.ModeSymlink {
		change.Type, change.Mode = tree.Symlink, 0o777
	}
	return change
}

// appendDeletions deletes each of names that changes does not mention.
func appendDeletions(changes []snapshot.Change, names []string) []snapshot.Change {
	if len(names) == 0 {
		return changes
	}
	isListed := make(map[string]bool, len(changes))
	for index := range changes {
		isListed[changes[index].Name] = true
	}
	for _, name := range names {
		if !isListed[name] {
			changes, isListed[name] = append(changes, snapshot.Change{Name: name, Deleted: true}), true
		}
	}
	return changes
}

func (m *importer) newDirectory(name string, children ...snapshot.Change) snapshot.Change {
	return snapshot.Change{
		Name: name, Type: tree.Directory, Mode: 0o755, ModTime: m.modTime,
		List: func() ([]snapshot.Change, error) { return children, nil },
	}
}

func (m *importer) newFile(name string, content string) snapshot.Change {
	return snapshot.Change{
		Name: name, Type: tree.File, Mode: 0o644, ModTime: m.modTime, Size: int64(len(content)), Open: snapshot.OpenBytes([]byte(content)),
	}
}
