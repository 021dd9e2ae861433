package manager

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestWaitAdvancesOnlyWithEarlierPacksOrItsWorkspacesOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastEarlierIndex = 2
		newPack := func(index uint64) *catalogv1.StagedPack {
			if index <= lastEarlierIndex {
				return &catalogv1.StagedPack{Index: index, StagedAt: time.Now().UnixNano() - 1}
			}
			return &catalogv1.StagedPack{Index: index, StagedAt: time.Now().UnixNano() + 1}
		}
		w := newWaiters()
		markAwaited := func(indexes ...uint64) uint64 {
			var packs []*catalogv1.StagedPack
			for _, index := range indexes {
				packs = append(packs, newPack(index))
			}
			return w.markAwaited(1, packs)
		}
		require.Zero(t, markAwaited(1, 2))
		require.Zero(t, markAwaited(1, 2, 3, 4))
		w.markFlushed(newPack(3))
		require.Zero(t, markAwaited(1, 2, 4), "the leader has flushed a later pack")
		require.EqualValues(t, 1, markAwaited(1, 4, 5), "its host has stored an earlier pack")
		w.markFlushed(newPack(1))
		require.EqualValues(t, 3, markAwaited(4, 5))
		require.EqualValues(t, 4, markAwaited(5), "the oldest pack is stored")
	})
}
