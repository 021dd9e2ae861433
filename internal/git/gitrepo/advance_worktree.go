package gitrepo

import (
	"path"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// executableBit is the only permission that git tracks.
const executableBit = 0o100

// mergeChildren edits the checkout below parent. It reads no directory that is equal in both snapshots, and no
// untracked one.
func (a *advance) mergeChildren(parent snapshot.Difference) error {
	a.ReportActivity()
	return a.Reader.DiffChildren(a.ctx, parent, func(d snapshot.Difference) error {
		switch {
		case d.Path == ".git":
			return nil
		case d.New == nil:
			isRemoved, err := a.removeTrackedFiles(d.Path, d.Old)
			if isRemoved {
				a.edits.deleteEntry(d.Path)
			}
			return err
		case isDirectory(d.New):
			return a.mergeDirectory(d)
		default:
			return a.mergeFile(d)
		}
	})
}

func (a *advance) mergeDirectory(d snapshot.Difference) error {
	if !isDirectory(d.Old) {
		prefix, _ := path.Split(d.Path)
		a.edits.ensureDirectory(prefix).hasNewDirectory = true
		a.edits.ensureDirectory(d.Path)
		a.replaced[d.Path] = d.Old
	}
	return a.mergeChildren(d)
}

func (a *advance) mergeFile(d snapshot.Difference) error {
	switch {
	case d.Old != nil && d.Old.HasSameContent(d.New) && (d.Old.Mode^d.New.Mode)&executableBit == 0:
		a.kept[d.Path] = d.Old
		return nil
	case isDirectory(d.Old):
		isRemoved, err := a.removeTrackedFiles(d.Path, d.Old)
		if err != nil {
			return err
		}
		if !isRemoved && d.Old.Ref.Size > 0 {
			a.addConflict(d.Path, "has untracked files, and becomes a file")
		}
	default:
		a.replaced[d.Path] = d.Old
	}
	a.written[d.Path] = d.New
	return nil
}

// removeTrackedFiles handles an entry that the target lacks. It reports whether all of it is tracked, and the caller
// must then delete it. Otherwise it deletes the tracked files below the entry.
func (a *advance) removeTrackedFiles(entryPath string, entry *tree.Entry) (isRemoved bool, err error) {
	switch {
	case !isDirectory(entry) && a.removed[entryPath]:
		a.replaced[entryPath] = entry
		return true, nil
	case !isDirectory(entry):
		a.untracked = append(a.untracked, entryPath)
		return false, nil
	case a.removed[entryPath] && entry.Ref.Size == 0: // A submodule that was never filled.
		return true, nil
	case !a.removed[entryPath+"/"]:
		a.untracked = append(a.untracked, entryPath+"/")
		return false, nil
	}
	a.ReportActivity()
	var removedPaths []string
	for child, err := range a.Reader.ListEntries(a.ctx, entry.Ref) {
		if err != nil {
			return false, err
		}
		childPath := snapshot.JoinPath(entryPath, child.Name)
		isChildRemoved, err := a.removeTrackedFiles(childPath, child)
		if err != nil {
			return false, err
		}
		if isChildRemoved {
			removedPaths = append(removedPaths, childPath)
		}
	}
	if uint64(len(removedPaths)) == entry.Ref.Size {
		return true, nil
	}
	for _, removedPath := range removedPaths {
		a.edits.deleteEntry(removedPath)
	}
	// The target's untracked cache does not know this directory.
	a.untracked = append(a.untracked, entryPath+"/")
	return false, nil
}
