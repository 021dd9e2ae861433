package consensus_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func (c testCluster) emptyAllDisks() {
	for index := range c.ListMembers() {
		c.ReplaceDisk(index, nil)
	}
}

func (c testCluster) restoreBackup(index int, backup []byte) {
	c.t.Helper()
	requireNoError(
		c.t, consensus.Restore(c.BuildConfig(index), bytes.NewReader(backup), c.ListMembers(), []byte("fenced=yes")),
	)
}

func TestOldDiskOfARestoredServerDoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	backup := cluster.takeBackup()
	cluster.emptyAllDisks()
	cluster.restoreBackup(0, backup)
	oldDisk := cluster.CopyDisk(0, newRandom(1))
	for index := range 3 {
		cluster.Start(index)
	}
	cluster.requireOldDiskCatchesUp(oldDisk)
}

func TestOldDiskOfAFirstServerDoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	var configured []consensus.Member
	cluster := startCluster(t, consensustest.Options{
		Size: 1, SpareCount: 2,
		Configure: func(_ int, config *consensus.Config) { config.ConfiguredMembers = configured },
	})
	oldDisk := cluster.CopyDisk(0, newRandom(1))
	configured = cluster.ListMembers()
	for index := 1; index < 3; index++ {
		cluster.Start(index)
		requireNoError(t, cluster.callLeader(func(leader *consensus.Node) error {
			return leader.AddServer(t.Context(), configured[index])
		}))
	}
	cluster.requireOldDiskCatchesUp(oldDisk)
}

// requireOldDiskCatchesUp starts server 0 of three on oldDisk, first alone.
func (c testCluster) requireOldDiskCatchesUp(oldDisk *vfs.MemFS) {
	c.waitForVoters(c.ListMembers())
	c.set("key", "acknowledged")
	c.WaitForRejoin()
	c.Stop(1)
	c.Stop(2)
	c.ReplaceDisk(0, oldDisk)
	c.Start(0)
	c.requireNoLeaderFor(10 * c.BuildConfig(0).ElectionTimeout)
	c.Start(1)
	c.Start(2)
	c.requireEverywhere("key", "acknowledged")
}

func TestSoleVoterStartsAloneOnRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{
		Size: 1, SpareCount: 2, Configure: func(_ int, config *consensus.Config) { config.StartsAlone = true },
	})
	backup := cluster.takeBackup()
	cluster.emptyAllDisks()
	cluster.restoreBackup(0, backup)
	cluster.Start(0)
	cluster.requireEverywhere("fenced", "yes")
}

func TestRestoreOnEachServerElectsNoLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	backup := cluster.takeBackup()
	cluster.emptyAllDisks()
	for index := range 3 {
		cluster.restoreBackup(index, backup)
		cluster.Start(index)
	}
	cluster.requireNoLeaderFor(10 * cluster.BuildConfig(0).ElectionTimeout)
	for index := 1; index < 3; index++ {
		cluster.ReplaceDisk(index, nil)
	}
	cluster.Start(1)
	cluster.Start(2)
	cluster.waitForVoters(cluster.ListMembers())
}

func TestSecondRestoreDoesNotLeadBesideTheFirst(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, SpareCount: 3})
	backup := cluster.takeBackup()
	cluster.emptyAllDisks()
	// Server 3 takes the generation of server 2, so each restored server gets a report.
	cluster.Block(0, 3)
	cluster.Block(1, 3)
	cluster.restoreBackup(0, backup)
	cluster.restoreBackup(2, backup)
	cluster.Start(0)
	cluster.Start(1)
	cluster.set("key", "acknowledged")
	cluster.Start(2)
	deadline := time.Now().Add(5 * cluster.BuildConfig(0).ElectionTimeout)
	cluster.WaitUntil("server 2 has polled the others", func() bool { return time.Now().After(deadline) })
	cluster.Stop(0)
	cluster.Stop(1)
	cluster.Start(3)
	cluster.requireNoLeaderFor(10 * cluster.BuildConfig(0).ElectionTimeout)
}

func TestTwoVotersRestartBesideEmptyLearners(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, SpareCount: 4})
	backup := cluster.takeBackup()
	cluster.emptyAllDisks()
	cluster.restoreBackup(0, backup)
	cluster.Start(0)
	cluster.Start(1)
	cluster.WaitUntil("server 1 votes", func() bool {
		return slices.Contains([]string{"follower", "leader"}, cluster.GetNode(1).GetStatus().Role)
	})
	cluster.set("key", "acknowledged")
	cluster.Stop(0)
	cluster.Stop(1)
	for index := range 5 {
		cluster.Start(index)
	}
	cluster.waitForVoters(cluster.ListMembers())
	cluster.requireEverywhere("key", "acknowledged")
}
