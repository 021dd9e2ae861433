package gitrepo

import (
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// directoryEdit holds an advance's changes in and below one directory.
type directoryEdit struct {
	// entries have distinct names, which children lacks. Those with no mtime get that of the advance,
	// except the record of changes, whose mtime is fixed.
	entries  []snapshot.Change
	children map[string]*directoryEdit
	// hasNewDirectory says that the checkout lacks one of children.
	hasNewDirectory bool
}

func (e *directoryEdit) isEmpty() bool { return len(e.entries) == 0 && len(e.children) == 0 }

// ensureDirectory returns the edit of the directory at directoryPath, which may have a final slash.
func (e *directoryEdit) ensureDirectory(directoryPath string) *directoryEdit {
	for name := range strings.FieldsFuncSeq(directoryPath, func(character rune) bool { return character == '/' }) {
		if e.children == nil {
			e.children = map[string]*directoryEdit{}
		}
		if e.children[name] == nil {
			e.children[name] = &directoryEdit{}
		}
		e = e.children[name]
	}
	return e
}

// setEntry applies change at entryPath, in place of any edits below that path.
func (e *directoryEdit) setEntry(entryPath string, change snapshot.Change) {
	prefix, name := path.Split(entryPath)
	parent := e.ensureDirectory(prefix)
	change.Name = name
	parent.entries = append(parent.entries, change)
	delete(parent.children, name)
}

func (e *directoryEdit) deleteEntry(entryPath string) {
	e.setEntry(entryPath, snapshot.Change{Deleted: true})
}

// copyEntry gives entryPath the content of entry, which the target has at that path. Nothing is read or uploaded.
func (e *directoryEdit) copyEntry(entryPath string, entry *tree.Entry) {
	e.setEntry(entryPath, snapshot.Change{
		Type: entry.Type, Mode: entry.Mode, Size: int64(entry.Ref.Size),
		HasOriginContent: true, Origin: snapshot.Origin{Kind: snapshot.FromBase, Path: entryPath},
	})
}

func (e *directoryEdit) writeFile(filePath, content string) {
	e.setEntry(filePath, newTextFile(content))
}

func newTextFile(content string) snapshot.Change {
	return snapshot.Change{
		Type: tree.File, Mode: 0o644, Size: int64(len(content)), Open: snapshot.OpenBytes([]byte(content)),
	}
}

// convertEdit returns the change of a directory. old is the checkout's entry of that name, or nil.
func (a *advance) convertEdit(name string, old *tree.Entry, edit *directoryEdit) snapshot.Change {
	change := snapshot.Change{Name: name, Type: tree.Directory, Mode: 0o755, ModTime: a.modTime}
	oldDirectory := tree.EmptyDirectory
	if isDirectory(old) {
		oldDirectory = old.Ref
		change.Mode = old.Mode
		if len(edit.entries) == 0 && !edit.hasNewDirectory {
			change.ModTime = old.ModTime
		}
	}
	change.List = func() ([]snapshot.Change, error) {
		changes := make([]snapshot.Change, 0, len(edit.entries)+len(edit.children))
		for _, entry := range edit.entries {
			if entry.ModTime == (tree.Timestamp{}) && entry.Name != path.Base(gitmount.RecordPath) {
				entry.ModTime = a.modTime
			}
			changes = append(changes, entry)
		}
		for childName, child := range edit.children {
			oldChild, err := a.Reader.Lookup(a.ctx, oldDirectory, childName)
			if err != nil {
				return nil, err
			}
			changes = append(changes, a.convertEdit(childName, oldChild, child))
		}
		return changes, nil
	}
	return change
}

func isDirectory(entry *tree.Entry) bool { return entry != nil && entry.Type == tree.Directory }
