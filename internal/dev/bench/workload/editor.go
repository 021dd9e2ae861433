package workload

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
)

// Editor makes an agent's edits within one working set, and tracks the expected result.
// It is not safe for concurrent use.
type Editor struct {
	workingSet FileSet
	// edited holds the files of each package that was edited, removed ones included, by path.
	edited map[int]map[string]File
}

// NewEditor returns an Editor for a directory that holds workingSet.
func NewEditor(workingSet FileSet) *Editor {
	return &Editor{workingSet: workingSet, edited: map[int]map[string]File{}}
}

// Edit changes 1 to maxCount files of one package under root. It returns the expected state of that whole package,
// so that a check also finds corruption of adjacent files. After an error the turn's files are never checked or edited
// again, because their state is unknown.
func (e *Editor) Edit(ctx context.Context, root string, seed uint64, maxCount int) ([]File, error) {
	packageIndex := rand.New(rand.NewPCG(seed, 0)).IntN(len(e.workingSet))
	files := e.edited[packageIndex]
	if files == nil {
		files = map[string]File{}
		for _, file := range e.workingSet[packageIndex] {
			files[file.Path] = file
		}
		e.edited[packageIndex] = files
	}
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(path string) bool { return files[path].Size < 0 })
	edits := treegen.PlanEdits(seed, paths, maxCount)
	results := make([]File, len(edits))
	for index, edit := range edits {
		results[index] = files[edit.Path]
		delete(files, edit.Path)
	}
	if err := RunInterruptibly(ctx, func() error { return applyEdits(root, edits, results) }); err != nil {
		return nil, err
	}
	for _, file := range results {
		files[file.Path] = file
	}
	return slices.Collect(maps.Values(files)), nil
}

// ListEdited returns the expected state of every package that was edited.
func (e *Editor) ListEdited() FileSet {
	var set FileSet
	for _, files := range e.edited {
		set = append(set, slices.Collect(maps.Values(files)))
	}
	return set
}

// applyEdits replaces each element of states, the expected state before its edit, by the state after it.
func applyEdits(root string, edits []treegen.Edit, states []File) error {
	for index, edit := range edits {
		var previous []byte
		if edit.Kind == treegen.Modify {
			var err error
			previous, err = os.ReadFile(filepath.Join(root, edit.Path))
			if err != nil {
				return err
			}
			actual := DescribeChange(treegen.Change{Path: edit.Path, Content: previous})
			if err := compareWithExpected(actual, states[index], root); err != nil {
				return err
			}
		}
		change := edit.ComputeChange(previous)
		if err := change.Apply(root); err != nil {
			return err
		}
		states[index] = DescribeChange(change)
	}
	return nil
}
