package catalog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func (f *fixture) collectTestBundle(closedNumbers, deletedNumbers []uint64) {
	f.requireApplied("", &catalogv1.Collect{ViewIndex: f.index, Bundles: []*catalogv1.BundleCollection{{
		Bundle: contract.EncodeBundleID(testBundle), ClosedNumbers: closedNumbers, DeletedNumbers: deletedNumbers,
	}}})
}

func (f *fixture) isTestBundleDueAfter(duration time.Duration) bool {
	ids, _, err := f.newReader().ListDueBundles(nil, f.now.Add(duration).UnixNano(), math.MaxInt)
	require.NoError(f.t, err)
	require.LessOrEqual(f.t, len(ids), 1)
	return len(ids) > 0
}

func (f *fixture) isOrphanNumber(number uint64) bool {
	isOrphan, err := f.newReader().IsOrphanObject(testBundle, number)
	require.NoError(f.t, err)
	return isOrphan
}

func TestBundleIsQueuedByItsDeadPacksAndOutlivesItsObjects(t *testing.T) {
	f := newFixture(t)
	f.now = time.Unix(int64(testBundle.Slot), 0)
	mount := f.mountNew("w")
	var ids []pack.ID
	var encoded []*controlv1.PackID
	for index := range 6 {
		ids = append(ids, mount.publishBundled())
		encoded = append(encoded, contract.EncodePackID(ids[index]))
	}
	collect := func(collection *catalogv1.WorkspaceCollection) {
		collection.WorkspaceId = ids[0].Workspace
		f.requireApplied("", &catalogv1.Collect{Workspaces: []*catalogv1.WorkspaceCollection{collection}})
	}
	f.requireApplied("", newBundleRecord(f.beginTestBundle(), ids...))
	collect(&catalogv1.WorkspaceCollection{DeferredPacks: encoded[:2]})
	require.False(t, f.isTestBundleDueAfter(2*MaxDeadAge))

	for range 2 {
		f.requireApplied("", &catalogv1.Collect{ReleasedPacks: encoded[:1]})
	}
	require.Equal(t, []uint64{5}, f.listLiveCounts())
	require.False(t, f.isTestBundleDueAfter(MaxDeadAge-time.Minute))
	require.True(t, f.isTestBundleDueAfter(MaxDeadAge+time.Minute))
	collect(&catalogv1.WorkspaceCollection{DeadPacks: encoded[2:]})
	require.True(t, f.isTestBundleDueAfter(0))
	members, err := f.newReader().ListLiveMembers(testBundle, 1)
	require.NoError(t, err)
	require.Len(t, members, 1)

	openNumber := f.beginTestBundle()
	f.collectTestBundle(nil, []uint64{1, openNumber})
	require.Equal(t, []uint64{1, 0}, f.listLiveCounts())
	f.requireApplied("", &catalogv1.Collect{ReleasedPacks: encoded[1:2]})
	f.collectTestBundle([]uint64{openNumber}, []uint64{1})
	require.True(t, f.isOrphanNumber(1))
	require.False(t, f.isOrphanNumber(openNumber))
	require.False(t, f.isOrphanNumber(openNumber+1))
	f.collectTestBundle(nil, []uint64{openNumber})
	require.False(t, f.isTestBundleDueAfter(0))
	require.EqualValues(t, 3, f.beginTestBundle())

	f.now = f.now.Add(2 * slotRetention)
	f.collectTestBundle([]uint64{3}, []uint64{3})
	require.False(t, f.isTestBundleDueAfter(2*MaxDeadAge))
	require.Zero(t, f.beginTestBundle())
	require.True(t, f.isOrphanNumber(4))
	for _, table := range []byte{bundleTable, bundleContentTable} {
		for range f.newReader().scan(newKey(table)) {
			require.Failf(t, "a row remains", "table %c", table)
		}
	}
}
