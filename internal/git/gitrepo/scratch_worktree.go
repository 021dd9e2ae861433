package gitrepo

import (
	"bufio"
	"context"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// scratchWorktree gives a scratchRepository an index, and a directory for converted files.
// That directory holds no .gitattributes, so git reads them from the index.
type scratchWorktree struct {
	runner
	directory string
}

func (r *scratchRepository) createWorktree() (*scratchWorktree, error) {
	directory := filepath.Join(r.directory, "worktree")
	worktree := &scratchWorktree{runner: r.runner, directory: directory}
	worktree.options = []string{"-C", directory}
	worktree.environment = slices.Concat(r.environment, []string{
		"GIT_WORK_TREE=" + directory, "GIT_INDEX_FILE=" + filepath.Join(directory, "index"), "GIT_ATTR_NOSYSTEM=1",
		"GIT_FLUSH=0",
	})
	return worktree, r.createCallerDirectory(directory)
}

func (w *scratchWorktree) addEntries(ctx context.Context, entries map[string]treeEntry) error {
	return w.stream(ctx, []string{"update-index", "-z", "--index-info"}, func(input *bufio.Writer) error {
		for _, path := range slices.Sorted(maps.Keys(entries)) { // git inserts into an array.
			fmt.Fprintf(input, "%o %x\t%s\x00", entries[path].mode, entries[path].objectID, path)
		}
		return nil
	}, func(*bufio.Reader) error { return nil })
}

// writePaths returns a producer of the input of a command that has the options -z and --stdin.
func (w *scratchWorktree) writePaths(files iter.Seq2[string, treeEntry]) func(*bufio.Writer) error {
	return func(input *bufio.Writer) error {
		for path := range files {
			w.reportActivity()
			fmt.Fprint(input, path, "\x00")
		}
		return nil
	}
}

// readAttributes calls visit for each of files that has any attribute. found is valid during the call.
func (w *scratchWorktree) readAttributes(
	ctx context.Context, files iter.Seq2[string, treeEntry], visit func(path string, found attributes),
) error {
	arguments := []string{"check-attr", "--cached", "--all", "-z", "--stdin"}
	return w.stream(ctx, arguments, w.writePaths(files), func(output *bufio.Reader) error {
		var path string
		found := attributes{}
		flush := func() {
			if len(found) > 0 {
				visit(path, found)
				clear(found)
			}
		}
		defer flush()
		return readRecords(output, 3, func(fields []string) error {
			if fields[0] != path {
				flush()
				path = fields[0]
			}
			found[fields[1]] = fields[2]
			return nil
		})
	})
}

// checkOut writes each file as `git checkout` does, and maps its path to that of the result.
func (w *scratchWorktree) checkOut(ctx context.Context, files map[string]treeEntry) (map[string]string, error) {
	if len(files) == 0 {
		return nil, nil
	}
	if err := w.addEntries(ctx, files); err != nil {
		return nil, err
	}
	outputPaths := make(map[string]string, len(files))
	arguments := []string{"checkout-index", "--temp", "-z", "--stdin"}
	err := w.stream(ctx, arguments, w.writePaths(maps.All(files)), func(output *bufio.Reader) error {
		return readRecords(output, 1, func(fields []string) error {
			name, path, _ := strings.Cut(fields[0], "\t")
			outputPaths[path] = filepath.Join(w.directory, filepath.Base(name))
			return nil
		})
	})
	if err == nil && len(outputPaths) != len(files) {
		err = fmt.Errorf("git checkout-index wrote %d of %d files", len(outputPaths), len(files))
	}
	return outputPaths, err
}
