package treegen

import (
	"path"
	"slices"
)

// Commit sizes, in files, follow a power law: half touch one file, and 1 in 100 more than 100.
const (
	commitSizeShape    = 1.0
	maxCommitFileCount = 2000
)

// History generates the trunk commits that follow a Tree. It keeps the edits, not their content.
// It is not safe for concurrent use.
type History struct {
	tree   *Tree
	random random
	// packages holds the current regular files of each package that a commit has touched.
	packages map[int][]editedFile
}

type editedFile struct {
	original File
	edits    []Edit
}

// NewHistory returns the history at its start. Equal trees have equal histories.
func (t *Tree) NewHistory() *History {
	return &History{tree: t, random: newRandom(t.seed, 4), packages: map[int][]editedFile{}}
}

// GenerateCommit returns the next commit: at least one change, each to a different path.
// Half of the package choices are Zipf-like and half are uniform.
func (h *History) GenerateCommit() []Change {
	r := &h.random
	packageCount := len(h.tree.Packages)
	remaining := r.drawPareto(1, maxCommitFileCount, commitSizeShape)
	var changes []Change
	for touched := map[int]bool{}; remaining > 0 && len(touched) < packageCount; {
		index := r.drawIndex(packageCount)
		if r.drawChance(0.5) {
			index = r.drawSkewedIndex(packageCount)
		}
		if !touched[index] {
			touched[index] = true
			edited := h.editPackage(index, min(remaining, 1+r.drawIndex(20)))
			changes = append(changes, edited...)
			remaining -= len(edited)
		}
	}
	return changes
}

func (h *History) editPackage(packageIndex, editCount int) []Change {
	files, found := h.packages[packageIndex]
	var targets []string
	for _, file := range h.tree.ListFiles(packageIndex) {
		if file.Target != "" {
			targets = append(targets, path.Join(path.Dir(file.Path), file.Target))
		} else if !found {
			files = append(files, editedFile{original: file})
		}
	}
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.original.Path
	}
	var changes []Change
	for _, edit := range drawEdits(&h.random, paths, editCount) {
		// A package never becomes empty and no symlink dangles.
		if edit.Kind == Remove && (len(files) == 1 || slices.Contains(targets, edit.Path)) {
			edit.Kind = Modify
		}
		if edit.Kind == Create {
			files = append(files, editedFile{original: File{Path: edit.Path, Mode: 0o644}})
		}
		index := slices.IndexFunc(files, func(file editedFile) bool { return file.original.Path == edit.Path })
		files[index].edits = append(files[index].edits, edit)
		changes = append(changes, files[index].computeChange())
		if edit.Kind == Remove {
			files = slices.Delete(files, index, index+1)
		}
	}
	h.packages[packageIndex] = files
	return changes
}

func (f editedFile) computeChange() Change {
	change := Change{Content: f.original.AppendContent(nil)}
	for _, edit := range f.edits {
		change = edit.ComputeChange(change.Content)
	}
	change.Mode = f.original.Mode
	return change
}
