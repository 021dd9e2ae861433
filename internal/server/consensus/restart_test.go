package consensus_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func TestClusterRecoversFromPowerLoss(t *testing.T) {
	t.Parallel()
	// Servers are counted from the leader.
	for _, test := range []struct {
		name             string
		size             int
		stopped, started []int
	}{
		{"only server", 1, []int{0}, []int{0}},
		{"follower", 3, []int{1}, []int{1}},
		{"leader", 3, []int{0}, []int{0}},
		{"both followers", 3, []int{1, 2}, []int{1, 2}},
		{"leader and follower", 3, []int{0, 1}, []int{0, 1}},
		{"all three", 3, []int{0, 1, 2}, []int{0, 1, 2}},
		{"four of five return", 5, []int{0, 1, 2, 3, 4}, []int{1, 2, 3, 4}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, consensustest.Options{Size: test.size})
			for round := range uint64(3) {
				before := cluster.set("key", fmt.Sprint(round))
				leader, _ := cluster.WaitForLeader()
				for _, offset := range test.stopped {
					cluster.CutPower((leader+offset)%test.size, newRandom(round))
				}
				for _, offset := range test.started {
					cluster.Start((leader + offset) % test.size)
				}
				cluster.requireEverywhere("key", fmt.Sprint(round))
				if after := cluster.set("other", "value"); after.index <= before.index {
					t.Fatalf("command index %d follows %d", after.index, before.index)
				}
				if cluster.GetNode(leader) == nil {
					cluster.Start(leader)
					cluster.WaitForRejoin()
				}
			}
		})
	}
}

func TestServerCatchesUpFromOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		for _, restartsAll := range []bool{false, true} {
			t.Run(fmt.Sprintf("empty=%t,restartsAll=%t", isEmpty, restartsAll), func(t *testing.T) {
				t.Parallel()
				cluster := startCluster(t, consensustest.Options{Size: 3})
				leader, _ := cluster.WaitForLeader()
				follower := (leader + 1) % 3
				disk := cluster.CopyDisk(follower, newRandom(1))
				if isEmpty {
					disk = nil
				}
				for count := range 20 {
					cluster.set("key", fmt.Sprint(count))
				}
				// The leader now holds a match index that the replaced disk does not reach.
				cluster.WaitForRejoin()
				cluster.ReplaceDisk(follower, disk)
				if restartsAll {
					for _, index := range []int{leader, (leader + 2) % 3} {
						cluster.Stop(index)
						cluster.Start(index)
					}
				}
				cluster.Start(follower)
				cluster.requireEverywhere("key", "19")

				// The rejoined server counts toward a quorum again.
				cluster.Stop(leader)
				cluster.set("key", "after")
				cluster.requireEverywhere("key", "after")
			})
		}
	}
}
