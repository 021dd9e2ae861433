package snapshot_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

type readCounter struct {
	*snapshottest.Packs
	readCount int
}

func (c *readCounter) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	c.readCount++
	return c.Packs.Read(ctx, extent)
}

func TestDiffOfASelectionReadsOnlyItsPaths(t *testing.T) {
	t.Parallel()
	packs := &snapshottest.Packs{}
	var roots [2]tree.Entry
	for version := range roots {
		files := snapshottest.Files{}
		for _, directory := range []string{"a", "a-b", "a/b", "ab"} {
			files[directory+"/file"] = snapshottest.NewFile(fmt.Sprint(version))
		}
		for index := range 500 {
			files[fmt.Sprintf("other/%d/file", index)] = snapshottest.NewFile(fmt.Sprint(version, index))
		}
		result, err := snapshot.Build(t.Context(), snapshot.NewReader(packs, snapshot.ReaderConfig{}),
			files.GetChange(), snapshot.BuildConfig{Packs: packs.GetWriterConfig()})
		require.NoError(t, err)
		roots[version] = result.Root
	}
	counter := &readCounter{Packs: packs}
	reader := snapshot.NewReader(counter, snapshot.ReaderConfig{})
	selection, err := snapshot.NewSelection([]string{"other/7/file", "a/b", "a-b/", "/a", "a", "absent", "ab/file/x"})
	require.NoError(t, err)
	var paths []string
	for page := (snapshot.ChangePage{Limit: 1, Selection: selection}); ; {
		changes, hasMore, err := reader.SummarizePage(t.Context(), roots[0], roots[1], page)
		require.NoError(t, err)
		paths = append(paths, changes[0].Path)
		page.After = &changes[0].Path
		if !hasMore {
			break
		}
	}
	require.Equal(t, []string{"a/b/file", "a/file", "a-b/file", "other/7/file"}, paths)
	require.Less(t, counter.readCount, 20)
}
