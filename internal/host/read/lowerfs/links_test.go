package lowerfs

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// coldSource cannot read coldExtent while isDown is set.
type coldSource struct {
	snapshottest.Packs
	coldExtent pack.Extent
	isDown     atomic.Bool
}

func (s *coldSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if s.isDown.Load() && extent == s.coldExtent {
		return nil, errcode.Unavailable.Errorf("the store is down")
	}
	return s.Packs.Read(ctx, extent)
}

// buildPartialLink returns a snapshot with the names warm/a and cold/b of a hard link whose stored count is 3.
func buildPartialLink(t *testing.T) (tree.Entry, *coldSource) {
	return buildWithoutRemovedName(t, "mkdir warm cold; echo base > removed; ln removed warm/a; ln removed cold/b")
}

// buildWithoutRemovedName returns a snapshot of what script creates, less the name "removed", which the stored counts
// still include. The source's cold extent is the directory "cold".
func buildWithoutRemovedName(t *testing.T, script string) (tree.Entry, *coldSource) {
	directory := t.TempDir()
	runShell(t, directory, script)
	scan, err := localdir.NewScan(directory, caller.Identity{}, func(string, bool) bool { return false })
	require.NoError(t, err)
	defer scan.Close()
	source := &coldSource{}
	root := buildSnapshot(t, &source.Packs, scan.Root, nil)
	removal := snapshottest.Files{}.GetEdits()
	removal.List = func() ([]snapshot.Change, error) { return []snapshot.Change{{Name: "removed", Deleted: true}}, nil }
	root = buildSnapshot(t, &source.Packs, removal, &root)
	cold, err := snapshot.NewReader(source, snapshot.ReaderConfig{}).ResolvePath(t.Context(), root, "cold")
	require.NoError(t, err)
	source.coldExtent = cold.Ref.Locator.Extent
	return root, source
}

func TestHardLinkIsCountedBeforeAnOutage(t *testing.T) {
	root, source := buildPartialLink(t)
	m := startMount(t, source, Config{})
	path := m.fork(root)
	waitUntil(t, "the links are counted", func() bool { return m.reader.PeekLinkCounts(root.Ref) != nil })
	source.isDown.Store(true)
	require.Equal(t, "2\n", runShell(t, path, "ls warm >/dev/null; stat -c %h warm/a"))
}

func TestUncountedHardLinkIsListedButNotLookedUp(t *testing.T) {
	root, source := buildPartialLink(t)
	source.isDown.Store(true)
	m := startMount(t, source, Config{})
	path := m.fork(root)
	require.Equal(t, "warm/a\n", runShell(t, path, "echo warm/*"))
	require.ErrorIs(t, unix.Stat(path+"/warm/a", &unix.Stat_t{}), unix.EIO)

	m.restart() // The new worker has no attachment.
	source.isDown.Store(false)
	require.Equal(t, "2\n", runShell(t, path, "stat -c %h warm/a"))
}

func TestCachedHardLinkIsReadInAnOutage(t *testing.T) {
	if knownbug.ExpectFailure(t, "hard-link-lookup-needs-store", "input/output error") {
		return
	}
	root, source := buildPartialLink(t)
	source.isDown.Store(true)
	path := startMount(t, source, Config{}).fork(root)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path+"/warm/a", &status))
	require.EqualValues(t, 2, status.Nlink)
}
