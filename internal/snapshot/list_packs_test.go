package snapshot_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

type readCountingSource struct {
	pack.Source
	readCount atomic.Int64
}

func (s *readCountingSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	s.readCount.Add(1)
	return s.Source.Read(ctx, extent)
}

// traceExtents returns what ListPacks should, by way of Trace.
func (f *fixture) traceExtents(root tree.Entry) (extents []pack.Extent) {
	var mutex sync.Mutex
	visit := func(_ context.Context, object snapshot.Object) (bool, error) {
		mutex.Lock()
		defer mutex.Unlock()
		extents = append(extents, pack.Extent{Pack: object.Ref.Locator.Pack, Length: object.Ref.Locator.End()})
		return true, nil
	}
	start := snapshot.Object{Type: tree.Directory, Ref: root.Ref}
	require.NoError(f, f.newReader().Trace(f.Context(), start, snapshot.TraceConfig{Visit: visit}))
	return pack.Coalesce(extents, 0)
}

func TestPackListerMatchesTraceAndReadsOnlyWhatChanged(t *testing.T) {
	f := &fixture{TB: t}
	contents := files{"empty": {Type: tree.Directory}}
	contents["a0/b0/large"] = newFile(string(storetest.GenerateData(0, 20<<20)))
	for index := range 2000 {
		data := storetest.GenerateData(uint64(index+1), 3000)
		contents[fmt.Sprintf("a%d/b%d/c%d/file", index%10, index%50, index)] = newFile(string(data))
		contents[fmt.Sprint("flat/", index)] = newFile(fmt.Sprint(index))
	}
	root := f.importFiles(contents)
	source := &readCountingSource{Source: &f.packs}
	newReader := func() *snapshot.Reader { return snapshot.NewReader(source, snapshot.ReaderConfig{NodeCacheBytes: 1}) }
	lister := snapshot.NewPackLister(newReader())
	listPacks := func(lister *snapshot.PackLister) (extents []pack.Extent, readCount int64) {
		source.readCount.Store(0)
		extents, err := lister.ListPacks(t.Context(), root)
		require.NoError(t, err)
		return extents, source.readCount.Load()
	}
	exact, firstCount := listPacks(lister)
	require.ElementsMatch(t, f.traceExtents(root), exact)

	estimate, estimateCount := listPacks(snapshot.NewPackEstimator(newReader()))
	require.Less(t, estimateCount, firstCount/20)
	require.Less(t, len(estimate), len(exact), "a pack has only chunks")
	require.GreaterOrEqual(t, len(estimate), len(exact)-3)
	for _, extent := range estimate {
		require.True(t, f.listPacks(root)[extent.Pack])
	}

	for _, edits := range []files{{"a3/b3/c3/file": newFile("edited")}, {"a0/b0/large": {}}} {
		root = f.edit(root, edits).Root
		exact, nextCount := listPacks(lister)
		require.ElementsMatch(t, f.traceExtents(root), exact)
		require.Less(t, nextCount, firstCount/20)
	}

	f.packs.Delete(root.Ref.Locator.Pack)
	_, err := snapshot.NewPackLister(newReader()).ListPacks(t.Context(), root)
	require.ErrorIs(t, err, errcode.Corrupt)
}
