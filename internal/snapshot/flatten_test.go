package snapshot_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestFlattenerKeepsHardLinksAfterALoss(t *testing.T) {
	f := &fixture{TB: t}
	contents := files{"kept": newFile("linked"), "also-kept": newFile("linked"), "lost/name": newFile("linked")}
	first := f.build(addLinks(contents.GetChange(), []string{"also-kept", "kept", "lost/name"}, new(atomic.Int32)),
		snapshot.BuildConfig{}).Root
	// The second pack has only directories, and the third only the root.
	second := f.edit(first, files{"lost/empty": newFile("")}).Root
	base := f.edit(second, files{"empty": newFile("")}).Root
	f.packs.Delete(second.Ref.Locator.Pack)

	var lostPaths []string
	flattener := &snapshot.Flattener{
		Reader: f.newReader(), Base: base, ReportLoss: func(path string) { lostPaths = append(lostPaths, path) },
	}
	edits := files{"new": newFile("new")}.GetEdits()
	edits.Origin = snapshot.Origin{Kind: snapshot.FromBase}
	rescued := f.build(flattener.Flatten(t.Context(), edits), snapshot.BuildConfig{}).Root
	require.Equal(t, []string{"lost"}, lostPaths)

	kept := f.resolve(rescued, "kept")
	require.NotNil(t, kept.Link)
	name := snapshot.LinkedName{Path: "kept", Entry: kept}
	names, err := f.newReader().ListLinkedNames(t.Context(), rescued, []snapshot.LinkedName{name})
	require.NoError(t, err)
	require.Len(t, names[kept.ComputeFileID()], 2)
}
