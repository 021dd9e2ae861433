package consensus_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func TestLeaderWithASlowDiskIsReplaced(t *testing.T) {
	t.Parallel()
	var slowServer atomic.Int64
	slowServer.Store(-1)
	defer slowServer.Store(-1)
	cluster := startCluster(t, consensustest.Options{Size: 3, Configure: func(index int, config *consensus.Config) {
		// A write and its sync together take six election timeouts, so no write counts as stalled.
		interceptWrites(config, ".log", func() error {
			if slowServer.Load() == int64(index) {
				time.Sleep(3 * config.ElectionTimeout)
			}
			return nil
		})
	}})
	leader, _ := cluster.WaitForLeader()
	slowServer.Store(int64(leader))
	for range 5 {
		cluster.set("key", "value")
	}
	if next, _ := cluster.WaitForLeader(); next == leader {
		t.Fatalf("server %d still leads", leader)
	}
}

func TestRemovalDoesNotCountAVoterThatAcknowledgesNothingNew(t *testing.T) {
	t.Parallel()
	var stalledServer atomic.Int64
	stalledServer.Store(-1)
	resume := make(chan struct{})
	defer close(resume)
	cluster := startCluster(t, consensustest.Options{Size: 3, Configure: func(index int, config *consensus.Config) {
		interceptWrites(config, ".log", func() error {
			if stalledServer.Load() == int64(index) {
				<-resume
			}
			return nil
		})
	}})
	leader, _ := cluster.WaitForLeader()
	// Its heartbeat responses keep arriving, as the delayed ones of a dead server do.
	stalledServer.Store(int64(leader+1) % 3)
	requireCode(t, cluster.removeServer(cluster.ListMembers()[(leader+2)%3].Name), errcode.FailedPrecondition)
	cluster.set("key", "value")
}
