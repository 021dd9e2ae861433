package snapshot_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// buildWithDoubt leaves in doubt, and does not store, the uploads whose index is in failedIndexes.
func (f *fixture) buildWithDoubt(change snapshot.Change, head *tree.Entry, failedIndexes ...int) *snapshot.BuildResult {
	var uploadCount atomic.Int64
	var seenIDs sync.Map
	packs := f.packs.GetWriterConfig()
	upload := packs.Upload
	packs.Upload = func(ctx context.Context, id pack.ID, data []byte) error {
		if _, isRepeated := seenIDs.LoadOrStore(id, nil); isRepeated {
			return fmt.Errorf("pack %s is uploaded twice", id)
		}
		if slices.Contains(failedIndexes, int(uploadCount.Add(1)-1)) {
			return errcode.ErrWriteInDoubt
		}
		return upload(ctx, id, data)
	}
	config := snapshot.BuildConfig{Head: head, Packs: packs, AllowsDeltas: true}
	result, err := snapshot.Build(f.Context(), f.newReader(), change, config)
	require.NoError(f, err)
	for _, info := range result.Packs {
		require.Len(f, f.packs.GetPack(info.ID), int(info.Size))
	}
	return result
}

func (f *fixture) checkLayouts(directory *tree.Entry) {
	for _, extent := range slices.Concat(directory.Layout.Trees, directory.Layout.Data) {
		require.NotNil(f, f.packs.GetPack(extent.Pack))
	}
	for child, err := range f.newReader().ListEntries(f.Context(), directory.Ref) {
		require.NoError(f, err)
		if child.Type == tree.Directory {
			f.checkLayouts(child)
		}
	}
}

func TestImportKeepsItsOtherPacksAfterAnUploadInDoubt(t *testing.T) {
	contents := generateDirectory("wide", 2000)
	contents["large"] = newFile(generateBytes(1, 20<<20))
	for index := range 200 {
		contents[fmt.Sprintf("packages/%d/source/file", index)] = newFile(generateBytes(byte(index), 50<<10))
	}
	undisturbed := &fixture{TB: t}
	expected := undisturbed.buildWithDoubt(contents.GetChange(), nil)
	expectedFiles := undisturbed.readFiles(expected.Root)
	packCount := len(expected.Packs)
	for index := range packCount {
		f := &fixture{TB: t}
		// The second failure hits the upload of the corrected nodes.
		result := f.buildWithDoubt(contents.GetChange(), nil, index, packCount+1)
		require.Equal(t, tree.HashRoot(expected.Root), tree.HashRoot(result.Root))
		require.True(t, maps.Equal(expectedFiles, f.readFiles(result.Root)))
		require.Less(t, result.GetUploadedBytes(), expected.GetUploadedBytes()*102/100)
		f.checkLayouts(&result.Root)
		for id := range f.listPacks(result.Root) {
			require.True(t, slices.ContainsFunc(result.Packs, func(info pack.Info) bool { return info.ID == id }))
		}
	}
}

func TestCheckpointRefersToNoUploadInDoubt(t *testing.T) {
	for _, failedIndexes := range [][]int{{0}, {0, 1}, {0, 2}, {0, 2, 4}} {
		f := &fixture{TB: t}
		head := f.importFiles(files{"a/kept": newFile("kept"), "a/b/edited": newFile("old")})
		result := f.buildWithDoubt(files{"a/b/edited": newFile("new")}.GetEdits(), &head, failedIndexes...)
		require.Subset(t, f.readFiles(result.Root), files{"a/kept": newFile("kept"), "a/b/edited": newFile("new")})
		f.checkLayouts(&result.Root)
	}
}

func TestBuildEndsIfEveryUploadIsInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		change := files{"file": newFile("data")}.GetChange()
		_, err := snapshot.Build(t.Context(), (&fixture{TB: t}).newReader(), change, snapshot.BuildConfig{
			Packs: pack.WriterConfig{
				Upload: func(context.Context, pack.ID, []byte) error { return errcode.ErrWriteInDoubt },
			},
		})
		require.ErrorIs(t, err, errcode.ErrWriteInDoubt)
	})
}
