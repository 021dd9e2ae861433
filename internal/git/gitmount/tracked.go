package gitmount

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// ListUntracked returns those of paths that the index of the repository at the top of root lacks, in any order.
// With no index that it can parse, it returns all of them.
func ListUntracked(ctx context.Context, reader *snapshot.Reader, root tree.Entry, paths []string) ([]string, error) {
	index, err := openStoredIndex(ctx, reader, root)
	if errors.Is(err, gitindex.ErrUnsupported) {
		return paths, nil
	} else if err != nil {
		return nil, err
	}
	untracked := make(map[string]bool, len(paths))
	for _, path := range paths {
		untracked[path] = true
	}
	entries := index.NewScanner()
	for len(untracked) > 0 && entries.Scan() {
		delete(untracked, string(entries.Entry.Path))
	}
	if err := entries.Err(); !errors.Is(err, gitindex.ErrUnsupported) && err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(untracked)), nil
}
