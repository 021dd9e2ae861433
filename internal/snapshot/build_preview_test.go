package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestPreviewReadsNoPartOfALargeFile(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t}
	content := generateBytes(1, 4<<20)
	head := f.importFiles(files{"large": newFile(content)})
	for _, edited := range []string{content, "edit" + content[4:]} {
		reader := f.newReader()
		_, err := reader.ResolvePath(t.Context(), head, "large")
		require.NoError(t, err)
		edits := files{"large": newFile(edited)}
		expected := f.edit(head, edits).Root
		f.packs.ReadCount.Store(0)
		root, _, err := snapshot.Preview(t.Context(), reader, edits.GetEdits(), snapshot.BuildConfig{Head: &head})
		require.NoError(t, err)
		require.Zero(t, f.packs.ReadCount.Load())
		require.Equal(t, tree.HashRoot(expected), tree.HashRoot(root))
	}
}
