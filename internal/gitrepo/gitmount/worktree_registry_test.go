package gitmount

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/tree"
)

func TestRegistryPrunesOnlyItsOldestOwnerFiles(t *testing.T) {
	t.Parallel()
	registry := worktreeRegistry{directory: filepath.Join(t.TempDir(), "worktrees")}
	require.NoError(t, registry.saveLists(func() []string { return []string{"a/worktrees", "b\xff\n/worktrees"} }))
	var names []string
	for index := range int64(3) {
		modTime := time.Unix(index+1, 0)
		name := formatOwnerFileName("topic", 10, tree.NewTimestamp(modTime))
		require.NoError(t, registry.addOwner(name, 7))
		require.NoError(t, os.Chtimes(filepath.Join(registry.directory, name), modTime, modTime))
		names = append(names, name)
	}
	registry.pruneOwnerFiles(2)
	require.ElementsMatch(t, names[1:], registry.listOwnerFiles())
	require.Equal(t, []string{"a/worktrees", "b\xff\n/worktrees"}, registry.readLists())
}
