package snapshot_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// moveToDepth builds the move of the directory "d" in the root of base to depth.
func (f *fixture) moveToDepth(base tree.Entry, depth int) error {
	change := snapshot.Change{Type: tree.Directory, Origin: snapshot.Origin{Kind: snapshot.FromBase, Path: "d"}}
	for range depth {
		child := change
		child.Name = "moved"
		change = snapshot.Change{Type: tree.Directory, List: func() ([]snapshot.Change, error) {
			return []snapshot.Change{child}, nil
		}}
	}
	config := snapshot.BuildConfig{Base: &base, Packs: f.packs.GetWriterConfig()}
	_, err := snapshot.Build(f.Context(), f.newReader(), change, config)
	return err
}

func TestMoveOfStoredDirectoryBeyondMaximumDepthIsRejected(t *testing.T) {
	t.Parallel()
	const height = 2000
	f := &fixture{TB: t}
	base := f.importFiles(files{strings.Repeat("d/", height) + "file": newFile("data")})
	require.NoError(t, f.moveToDepth(base, tree.MaxDepth-height+1))
	require.ErrorIs(t, f.moveToDepth(base, tree.MaxDepth-height+2), errcode.LimitExceeded)
}

func TestShallowMoveBeyondMaximumDepthIsRejected(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "moved-tree-exceeds-depth", "the build accepted the move") {
		return
	}
	f := &fixture{TB: t}
	base := f.importFiles(files{strings.Repeat("d/", tree.MaxDepth) + "file": newFile("data")})
	err := f.moveToDepth(base, 2)
	require.Error(t, err, "the build accepted the move")
	require.ErrorIs(t, err, errcode.LimitExceeded)
}
