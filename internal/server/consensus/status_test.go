package consensus_test

import (
	"testing"
	"time"

	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func TestRestartedMemberIsRejoiningUntilItIsActive(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3, Configure: func(_ int, config *consensus.Config) {
		config.ElectionTimeout = 2 * time.Second
	}})
	leaderIndex, leader := cluster.WaitForLeader()
	index := (leaderIndex + 1) % 3
	isFollower := func() bool {
		member := leader.GetStatus().Members[index]
		return member.IsReachable && !member.IsRejoining && !member.IsReceivingSnapshot
	}
	cluster.WaitUntil("the member is a follower", isFollower)
	cluster.ReplaceDisk(index, nil)
	cluster.WaitUntil("its connection has ended", func() bool {
		return cluster.CountInboundConnections(leaderIndex) == 1
	})
	cluster.set("key", "value")
	if isFollower() {
		t.Fatal("a stopped member counts as a follower")
	}
	cluster.Start(index)
	cluster.WaitUntil("the member is a follower again", isFollower)
	if value, err := readLocal(cluster.GetNode(index), "key"); err != nil || value != "value" {
		t.Fatalf("a follower has key=%q with error %v", value, err)
	}
}
