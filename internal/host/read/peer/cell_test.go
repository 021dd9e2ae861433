package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// The clock of these tests is virtual.

func TestMembersOfACellAgreeOnIt(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{135, 136, 200, 600, 1000} {
		var peers []Peer
		for index := range uint64(hostCount) {
			peers = append(peers, Peer{ID: fmt.Sprint("host", index), Address: "address", JoinIndex: index})
		}
		hosts := sortByJoinOrder(peers)
		cells := map[*owner][]*owner{}
		for _, h := range hosts[DefaultMaxOwners:] {
			members := &membership{owners: hosts[:DefaultMaxOwners], hostCount: hostCount}
			members.assignCell(slices.Clone(hosts[DefaultMaxOwners:]), h.ID)
			cells[h] = members.cell
		}
		for h, cell := range cells {
			if hostCount < DefaultMaxOwners+minCellSize {
				require.Empty(t, cell)
				continue
			}
			require.Contains(t, cell, h)
			require.InDelta(t, 1.5*minCellSize, len(cell), minCellSize/2)
			require.True(t, slices.Equal(cell, cells[cell[0]]))
		}
	}
}

// TestHotSetReachesAllHosts has all hosts read the same 4 MiB of a resident pack: at once, with or without knowing
// that they do, or over a second.
func TestHotSetReachesAllHosts(t *testing.T) {
	t.Parallel()
	hostCount := max(*stormHosts, 20)
	runFleet(t, hostCount, max(*stormOwners, 4), func(t *testing.T, f *fleet) {
		ownerCount := len(f.hosts[0].membership.Load().owners)
		for index, name := range []string{"marked", "at once", "staggered", "a tenth paused"} {
			hot := pack.Extent{Pack: pack.ID{Workspace: 1, Nonce: uint64(index)}, Length: 16 * cache.StripeSize}
			f.hosts[0].keepResident([]pack.Extent{hot})
			f.waitUntilResident()
			latencies := make(chan time.Duration, hostCount)
			ownerBytes := sumSentBytes(f.hosts[:ownerCount])
			readerCount := 0
			for position, h := range f.hosts {
				delay := time.Duration(0)
				switch {
				case name == "marked":
					h.MarkShared(hot)
				case name == "staggered":
					delay = time.Second * time.Duration(position) / time.Duration(hostCount)
				case name == "a tenth paused" && position%10 == 0:
					defer h.pause()()
					continue
				}
				readerCount++
				time.AfterFunc(delay+time.Nanosecond, func() { latencies <- h.checkRead(hot) })
			}
			var slowest time.Duration
			for range readerCount {
				slowest = max(slowest, <-latencies)
			}
			ownerShare := float64(sumSentBytes(f.hosts[:ownerCount])-ownerBytes) / float64(hostCount*int(hot.Length))
			t.Logf("%s: slowest host %v, and the owners sent %.0f%%",
				name, slowest.Round(time.Millisecond), 100*ownerShare)
			if ownerCount*4 < hostCount && (name == "marked" || name == "staggered") {
				require.Less(t, ownerShare, 0.8)
			}
			assert.Less(t, slowest, 600*time.Millisecond)
		}
	})
}

func sumSentBytes(hosts []*host) (sum int64) {
	for _, h := range hosts {
		sum += h.network.sentBytes.Load()
	}
	return sum
}
