package gitrepo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/git/gitattr"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

const attributeFileName = gitattr.FileName

// conversions is what the commit's attributes do to its files. git itself converts them, in the scratch repository,
// whose configuration defines no filter.
type conversions struct {
	// outputPaths maps the path of each listed file that a checkout converts to the file that holds the result.
	outputPaths map[string]string
	// ignoreFileIDs is for gitindex.Caches.
	ignoreFileIDs map[string]string
	// filters holds the names of the external filters that apply to listed files.
	filters map[string]bool
}

// attributes maps the names of a file's attributes to "set", "unset" or a value, as `git check-attr` prints them.
type attributes map[string]string

func (a attributes) hasValue(name string) bool {
	return a[name] != "" && a[name] != "set" && a[name] != "unset"
}

// convertsOnCheckout reports whether a checkout on Linux, with git's default configuration, may differ from the blob.
func (a attributes) convertsOnCheckout() bool {
	return a["eol"] == "crlf" || a["ident"] == "set" || a.hasValue("working-tree-encoding")
}

// convertsOnAdd reports whether git looks for something to convert before it hashes the file.
func (a attributes) convertsOnAdd() bool {
	if a["ident"] == "set" || a.hasValue("working-tree-encoding") {
		return true
	}
	for _, name := range []string{"text", "crlf"} {
		if slices.Contains([]string{"set", "unset", "auto", "input"}, a[name]) {
			return a[name] != "unset"
		}
	}
	return a["eol"] == "lf" || a["eol"] == "crlf"
}

// convertFiles applies the built-in conversions to the files that delta lists.
func (m *importer) convertFiles(ctx context.Context, delta *worktreeDelta) (*conversions, error) {
	result := &conversions{ignoreFileIDs: map[string]string{}, filters: map[string]bool{}}
	for path, entry := range delta.ignoreFiles {
		result.ignoreFileIDs[strings.TrimSuffix(path, gitindex.IgnoreFileName)] = string(entry.objectID)
	}
	if len(delta.attributeFiles) == 0 {
		return result, nil
	}
	worktree, err := m.repository.createWorktree()
	if err == nil {
		err = worktree.addEntries(ctx, delta.attributeFiles)
	}
	if err != nil {
		return nil, err
	}
	if err := m.convertListedFiles(ctx, worktree, delta, result); err != nil {
		return nil, err
	}
	return result, m.identifyIgnoreFiles(ctx, worktree, delta.ignoreFiles, result.ignoreFileIDs)
}

func (m *importer) convertListedFiles(
	ctx context.Context, worktree *scratchWorktree, delta *worktreeDelta, result *conversions,
) error {
	converted := map[string]treeEntry{}
	err := worktree.readAttributes(ctx, delta.listRegularFiles(), func(path string, found attributes) {
		if found.convertsOnCheckout() {
			converted[path] = treeEntry{}
		}
		if found.hasValue("filter") {
			result.filters[strings.ToValidUTF8(found["filter"], "\uFFFD")] = true
		}
	})
	if err != nil || len(converted) == 0 {
		return err
	}
	for path, entry := range delta.listRegularFiles() {
		if _, isConverted := converted[path]; isConverted {
			converted[path] = entry
		}
	}
	result.outputPaths, err = worktree.checkOut(ctx, converted)
	return err
}

// identifyIgnoreFiles corrects the IDs of the ignore files that git would convert, as under "* text=auto". git knows
// those by the hash of their checked-out bytes and a newline. Any other ID would make it list their directories again.
func (m *importer) identifyIgnoreFiles(
	ctx context.Context, worktree *scratchWorktree, files map[string]treeEntry, ids map[string]string,
) error {
	converted := map[string]treeEntry{}
	err := worktree.readAttributes(ctx, maps.All(files), func(path string, found attributes) {
		if found.convertsOnAdd() {
			converted[path] = files[path]
		}
	})
	if err != nil {
		return err
	}
	outputPaths, err := worktree.checkOut(ctx, converted)
	if err != nil {
		return err
	}
	for path, outputPath := range outputPaths {
		file, size, err := m.repository.openOutput(outputPath)
		if err != nil {
			return err
		}
		hash := m.source.format.NewHash()
		fmt.Fprintf(hash, "blob %d\x00", size+1)
		_, err = io.Copy(hash, io.MultiReader(io.LimitReader(file, size), strings.NewReader("\n")))
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if size > 0 { // An empty file has the ID of its blob.
			ids[strings.TrimSuffix(path, gitindex.IgnoreFileName)] = string(hash.Sum(nil))
		}
	}
	return nil
}
