package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestRowCacheIsDroppedAtAnIndexGap(t *testing.T) {
	f := newFixture(t)
	host := f.newHost("first")
	mount := host.createWorkspace("main")
	// Another replica applies the lapse, and this one receives it in a snapshot.
	lagging := f.machine
	f.machine = StateMachine{}
	host.lapse()
	f.machine = lagging
	_, err := f.apply(host.name, mount.startAttempt())
	require.ErrorIs(t, err, errcode.StaleSession)
}

func TestRowCacheEvictsOnlyUnusedRows(t *testing.T) {
	const generationRowCount = 10
	usedKey := newKey(workspaceTable, 0)
	cache := newRowCache(generationRowCount * (len(usedKey) + rowOverheadBytes))
	for id := range uint64(100) {
		cache.putRow(newKey(workspaceTable, id), cachedRow{exists: true})
		_, isCached := cache.getRow(usedKey)
		require.True(t, isCached)
		require.LessOrEqual(t, len(cache.current)+len(cache.previous), 2*generationRowCount)
	}
}
