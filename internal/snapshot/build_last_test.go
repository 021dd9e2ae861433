package snapshot_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestLastDirectoryIsListedAfterItsSiblingsAreReported(t *testing.T) {
	const fileCount = 2000
	reported := map[string]tree.Entry{}
	countAtListing := 0
	children := []snapshot.Change{{
		Name: ".first-by-name", Type: tree.Directory, IsLast: true,
		List: func() ([]snapshot.Change, error) {
			countAtListing = len(reported)
			return nil, nil
		},
	}}
	for index := range fileCount {
		name := fmt.Sprint(index)
		children = append(children, snapshot.Change{
			Name: name, Type: tree.File, Size: int64(len(name)), Open: snapshot.OpenBytes([]byte(name)),
			ReportEntry: func(entry *tree.Entry) error {
				reported[name] = *entry
				return nil
			},
		})
	}
	var packs snapshottest.Packs
	reader := snapshot.NewReader(&packs, snapshot.ReaderConfig{})
	root := snapshot.Change{Type: tree.Directory, List: func() ([]snapshot.Change, error) { return children, nil }}
	result, err := snapshot.Build(t.Context(), reader, root, snapshot.BuildConfig{Packs: packs.GetWriterConfig()})
	require.NoError(t, err)
	require.Equal(t, fileCount, countAtListing)
	for name, entry := range reported {
		stored, err := reader.ResolvePath(t.Context(), result.Root, name)
		require.NoError(t, err)
		require.Equal(t, entry, *stored)
	}
}
