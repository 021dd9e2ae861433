package localdir

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestLookaheadIsConcurrentAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directoryCount, latency = 5000, time.Millisecond
		errUnreadable := errors.New("unreadable")
		var readCount atomic.Int64
		var ahead lookahead
		defer ahead.stop()
		var listings []*listing
		for index := range directoryCount {
			name := fmt.Sprintf("%05d", index)
			listings = append(listings, newListing(name, func() ([]snapshot.Change, error) {
				readCount.Add(1)
				time.Sleep(latency)
				return []snapshot.Change{{Name: name}}, errUnreadable
			}))
		}
		ahead.add(append([]*listing(nil), listings...))
		time.Sleep(time.Minute)
		require.InDelta(t, maxLookaheadCost/(directoryCost+1), readCount.Load(), lookaheadWorkerCount)

		start := time.Now()
		for _, l := range listings {
			changes, err := ahead.take(l)
			require.ErrorIs(t, err, errUnreadable)
			require.Equal(t, l.sortKey, changes[0].Name)
		}
		require.Less(t, time.Since(start), directoryCount*latency/8)
		require.EqualValues(t, directoryCount, readCount.Load())
	})
}
