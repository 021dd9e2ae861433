package snapshot_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// partialSource fails the reads of one extent with err, unless that is nil.
type partialSource struct {
	pack.Source
	extent pack.Extent
	err    error
}

func (s *partialSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if s.err != nil && extent == s.extent {
		return nil, s.err
	}
	return s.Source.Read(ctx, extent)
}

func (s *partialSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}

// buildColdLinks returns a snapshot with the hard links a and b, and c and cold/d. The reader caches no node, and the
// source can fail the directory cold.
func buildColdLinks(f *fixture) (tree.Entry, *snapshot.Reader, *partialSource) {
	change := files{"a": newFile("1"), "b": newFile("1"), "c": newFile("2"), "cold/d": newFile("2")}.GetChange()
	for _, paths := range [][]string{{"a", "b"}, {"c", "cold/d"}} {
		change = addLinks(change, paths, new(atomic.Int32))
	}
	root := f.build(change, snapshot.BuildConfig{}).Root
	source := &partialSource{Source: &f.packs, extent: f.resolve(root, "cold").Ref.Locator.Extent}
	return root, snapshot.NewReader(source, snapshot.ReaderConfig{NodeCacheBytes: 1}), source
}

func TestCachedNamesOfAHardLinkAreListedWithoutTheStore(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t}
	root, reader, source := buildColdLinks(f)
	_, err := reader.CountLinks(t.Context(), root.Ref)
	require.NoError(t, err)
	source.err = errcode.Unavailable.Errorf("the store is down")

	entry := f.resolve(root, "a")
	found, err := reader.ListLinkedNames(t.Context(), root, []snapshot.LinkedName{{Path: "a", Entry: entry}})
	require.NoError(t, err, "the search needs the store")
	require.Len(t, found[entry.ComputeFileID()], 2)
}

func TestLinkCountingResumesAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t}
	root, reader, source := buildColdLinks(f)
	source.err = errcode.Unavailable.Errorf("the store is down")
	_, err := reader.CountLinks(t.Context(), root.Ref)
	require.ErrorIs(t, err, errcode.Unavailable)
	require.Nil(t, reader.PeekLinkCounts(root.Ref))

	source.err = nil
	counts, err := reader.CountLinks(t.Context(), root.Ref)
	require.NoError(t, err)
	require.EqualValues(t, 2, counts.GetCount(f.resolve(root, "c").ComputeFileID(), 2))
	require.Same(t, counts, reader.PeekLinkCounts(root.Ref))
}

func TestCorruptDirectoryLowersNoLinkCount(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t}
	root, reader, source := buildColdLinks(f)
	source.err = errcode.NotFound.Errorf("the pack does not exist")
	counts, err := reader.CountLinks(t.Context(), root.Ref)
	require.NoError(t, err)
	require.EqualValues(t, 2, counts.GetCount(f.resolve(root, "c").ComputeFileID(), 2))
}

func TestConcurrentCallsCountEachNameOnce(t *testing.T) {
	t.Parallel()
	const directoryCount = 200
	f := &fixture{TB: t}
	contents := files{}
	for index := range directoryCount {
		contents[fmt.Sprintf("copy%d/sub/name", index)] = newFile("1")
	}
	link := tree.NewLinks([]string{"a", "b"})[0]
	var setLinks func(snapshot.Change) snapshot.Change
	setLinks = func(change snapshot.Change) snapshot.Change {
		list := change.List
		if change.Type == tree.File {
			change.Link = link
			return change
		}
		change.List = func() ([]snapshot.Change, error) {
			children, err := list()
			for index := range children {
				children[index] = setLinks(children[index])
			}
			return children, err
		}
		return change
	}
	root := f.build(setLinks(contents.GetChange()), snapshot.BuildConfig{}).Root
	id := f.resolve(root, "copy0/sub/name").ComputeFileID()
	reader := f.newReader()
	var group errgroup.Group
	for range 8 {
		group.Go(func() error {
			_, err := reader.CountLinks(t.Context(), root.Ref)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, directoryCount, reader.PeekLinkCounts(root.Ref).GetCount(id, link.Count))
}
