package snapshot_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestCachedNamesOfAHardLinkAreListedWithoutTheStore(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "hard-link-checkpoint-needs-store", "the search needs the store") {
		return
	}
	f := &fixture{TB: t}
	change := files{"a": newFile("1"), "b": newFile("1"), "cold/c": newFile("2"), "cold/d": newFile("2")}.GetChange()
	for _, paths := range [][]string{{"a", "b"}, {"cold/c", "cold/d"}} {
		change = addLinks(change, paths, new(atomic.Int32))
	}
	root := f.build(change, snapshot.BuildConfig{}).Root
	reader := f.newReader()
	entry, err := reader.ResolvePath(t.Context(), root, "a")
	require.NoError(t, err)
	f.packs.Delete(root.Ref.Locator.Pack)

	found, err := reader.ListLinkedNames(t.Context(), root, []snapshot.LinkedName{{Path: "a", Entry: entry}})
	require.NoError(t, err, "the search needs the store")
	require.Len(t, found[entry.ComputeFileID()], 2)
}
