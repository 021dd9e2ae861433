package snapshot_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

func TestMoveOfStoredDirectoryBeyondMaximumDepthIsRejected(t *testing.T) {
	t.Parallel()
	const height = 2000
	f := &fixture{TB: t}
	base := f.importFiles(files{strings.Repeat("d/", height) + "file": newFile("data")})
	moveToDepth := func(depth int) error {
		change := snapshot.Change{Type: tree.Directory, Origin: snapshot.Origin{Kind: snapshot.FromBase, Path: "d"}}
		for range depth {
			child := change
			child.Name = "moved"
			change = snapshot.Change{Type: tree.Directory, List: func() ([]snapshot.Change, error) {
				return []snapshot.Change{child}, nil
			}}
		}
		config := snapshot.BuildConfig{Base: &base, Packs: f.packs.GetWriterConfig()}
		_, err := snapshot.Build(t.Context(), f.newReader(), change, config)
		return err
	}
	require.NoError(t, moveToDepth(tree.MaxDepth-height+1))
	require.ErrorIs(t, moveToDepth(tree.MaxDepth-height+2), errcode.LimitExceeded)
}
