package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

func TestOwnPacksOfARarelyForkedWorkspaceMakeNoMergeDue(t *testing.T) {
	const owner, fork = 1, 2
	layout := &tree.Layout{}
	for range maxPackCount {
		layout.Trees = append(layout.Trees, pack.Extent{Pack: pack.NewID(owner, 1, 1), Length: 1000})
	}
	require.NotEmpty(t, selectMergedPacks(layout, owner, false))
	require.Empty(t, selectMergedPacks(layout, owner, true))
	require.NotEmpty(t, selectMergedPacks(layout, fork, true), "a chain of forks still merges")
}
