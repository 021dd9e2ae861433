package snapshot_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func (f *fixture) editWithDeltas(head tree.Entry, edits files) *snapshot.BuildResult {
	return f.build(edits.GetEdits(), snapshot.BuildConfig{Head: &head, AllowsDeltas: true, IsRarelyForked: true})
}

// The wide directory has an index node with over 8 leaves. Each step deletes the packs that its trace does not reach.
func TestDeltasMatchModelAndNeedOnlyTracedPacks(t *testing.T) {
	f := &fixture{TB: t}
	random := rand.New(rand.NewPCG(1, 0))
	model := generateDirectory("wide", 2500)
	maps.Copy(model, generateDirectory("wide/file001000.d", 20))
	head := f.importFiles(model)
	model = f.readFiles(head)
	for step := range 40 {
		edits := files{}
		for range 1 + random.IntN(4) {
			path := fmt.Sprintf("wide/file%06d", random.IntN(2600))
			if random.IntN(2) == 0 {
				path = fmt.Sprintf("wide/file001000.d/file%06d", random.IntN(30))
			}
			edits[path] = []entry{{}, newFile(fmt.Sprint(step)), newFile("SQLite format 3\x00 header")}[random.IntN(3)]
		}
		maps.Copy(model, edits)
		maps.DeleteFunc(model, func(_ string, file entry) bool { return file == entry{} })
		oldPacks := f.listPacks(head)
		expected := f.edit(head, edits).Root
		config := snapshot.BuildConfig{Head: &head, AllowsDeltas: true, IsRarelyForked: step%10 != 0}
		head = f.build(edits.GetEdits(), config).Root
		require.Equal(t, tree.HashRoot(expected), tree.HashRoot(head))
		require.Equal(t, f.findEntry(expected, "wide").Ref.Summary, f.findEntry(head, "wide").Ref.Summary)

		traced := f.listPacks(head)
		for id := range oldPacks {
			if !traced[id] {
				f.packs.Delete(id)
			}
		}
		require.True(t, maps.Equal(model, f.readFiles(head)), "step %d", step)
		for path := range edits {
			_, exists := model[path]
			require.Equal(t, exists, f.findEntry(head, path) != nil)
		}
		listed, err := snapshot.NewPackLister(f.newReader()).ListPacks(t.Context(), head)
		require.NoError(t, err)
		require.Len(t, listed, len(traced))
	}
}

func (f *fixture) findEntry(root tree.Entry, path string) *tree.Entry {
	found, err := f.newReader().ResolvePath(f.Context(), root, path)
	require.NoError(f, err)
	return found
}

func TestEditOfALargeDirectoryCostsItsChange(t *testing.T) {
	f := &fixture{TB: t}
	head := f.importFiles(generateDirectory("wide", 20_000))
	var totalBytes int64
	const checkpointCount = 100
	for index := range checkpointCount {
		result := f.editWithDeltas(head, files{fmt.Sprintf("wide/file%06d", 5000+index): newFile("edited")})
		if index == 0 {
			require.Less(t, result.GetUploadedBytes(), int64(1000))
		}
		totalBytes += result.GetUploadedBytes()
		head = result.Root
	}
	require.Less(t, totalBytes/checkpointCount, int64(2500))
}

func TestLayoutCoversTheBaseOfADelta(t *testing.T) {
	for _, fileCount := range []int{20, 3000} {
		f := &fixture{TB: t}
		head := f.editWithDeltas(f.importFiles(generateDirectory("a", fileCount)), files{"a/file000003": {}}).Root
		directory := f.findEntry(head, "a")
		node, err := f.newReader().ReadNode(t.Context(), directory.Ref, tree.Directory)
		require.NoError(t, err)
		base := node.Delta.Base.Locator.Extent
		require.True(t, slices.ContainsFunc(directory.Layout.Trees, func(extent pack.Extent) bool {
			return extent.Pack == base.Pack && extent.Offset <= base.Offset && extent.End() >= base.End()
		}))
	}
}

// importBasesAlone returns a head whose directory "a" has fileCount files, and the pack that has only its nodes.
func (f *fixture) importBasesAlone(fileCount int) (tree.Entry, pack.ID) {
	contents := generateDirectory("a", fileCount)
	head := f.importFiles(contents)
	for path, file := range contents {
		file.Mode = 0o600
		contents[path] = file
	}
	result := f.edit(head, contents)
	return result.Root, result.Packs[0].ID
}

func TestHintedBaseIsEvacuated(t *testing.T) {
	for _, fileCount := range []int{20, 3000} {
		f := &fixture{TB: t}
		head, basePack := f.importBasesAlone(fileCount)
		head = f.editWithDeltas(head, files{"a/file000003": newFile("edited")}).Root
		require.Contains(t, f.listPacks(head), basePack)
		head = f.build(files{"new": newFile("new")}.GetEdits(), snapshot.BuildConfig{
			Head: &head, AllowsDeltas: true, IsRarelyForked: true,
			Rewrite: snapshot.RewriteHint{Packs: []pack.ID{basePack}, Directories: []string{"a"}},
		}).Root
		require.NotContains(t, f.listPacks(head), basePack)
	}
}

func TestEditedFileIsReadableWithoutTheBase(t *testing.T) {
	for _, fileCount := range []int{20, 3000} {
		f := &fixture{TB: t}
		head, basePack := f.importBasesAlone(fileCount)
		head = f.editWithDeltas(head, files{"a/file000003": newFile("edited")}).Root
		f.packs.Delete(basePack)

		f.packs.ReadCount.Store(0)
		f.findEntry(head, "a/file000003")
		require.LessOrEqual(t, f.packs.ReadCount.Load(), int64(3), "a store outage would delay any read of a base")
		data, err := f.newReader().ReadBlob(t.Context(), f.findEntry(head, "a/file000003").Ref)
		require.NoError(t, err)
		require.Equal(t, "edited", string(data))
		for _, path := range []string{"a/file000004", "a/absent"} {
			_, err = f.newReader().ResolvePath(t.Context(), head, path)
			require.ErrorIs(t, err, errcode.Corrupt)
		}
	}
}

func TestDeltaRefersToNoUploadInDoubt(t *testing.T) {
	f := &fixture{TB: t}
	head := f.importFiles(generateDirectory("a", 20))
	expected := f.readFiles(head)
	delete(expected, "a/file000003")
	result := f.buildWithDoubt(files{"a/file000003": {}}.GetEdits(), &head, 0)
	require.Equal(t, expected, f.readFiles(result.Root))
	f.checkLayouts(&result.Root)
}
