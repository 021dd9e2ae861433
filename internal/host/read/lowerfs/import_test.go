package lowerfs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestImportOfAMountWithUnreadableDataNamesTheCause(t *testing.T) {
	scanDirectory := func(path string) snapshot.Change {
		scan, err := localdir.NewScan(path, caller.Identity{}, func(string, bool) bool { return false })
		require.NoError(t, err)
		t.Cleanup(scan.Close)
		return scan.Root
	}
	directory := t.TempDir()
	runShell(t, directory, "mkdir directory; echo data > directory/file")
	for _, unreadablePath := range []string{"directory", "directory/file"} {
		source := &coldSource{}
		root := buildSnapshot(t, &source.Packs, scanDirectory(directory), nil)
		entry, err := snapshot.NewReader(source, snapshot.ReaderConfig{}).ResolvePath(t.Context(), root, unreadablePath)
		require.NoError(t, err)
		source.coldExtent = entry.Ref.Locator.Extent
		source.isDown.Store(true)
		changes := scanDirectory(startMount(t, source, Config{}).fork(root))
		var imported snapshottest.Packs
		_, err = snapshot.Build(t.Context(), snapshot.NewReader(&imported, snapshot.ReaderConfig{}), changes,
			snapshot.BuildConfig{Packs: imported.GetWriterConfig()})
		require.Equal(t, errcode.FailedPrecondition, errcode.Classify(err), "%s: %v", unreadablePath, err)
		require.ErrorContains(t, err, "if it is a Tine mount")
	}
}
