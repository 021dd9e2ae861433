package consensus_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

// copyDisk returns the synced data of a server's disk, and unsyncedPercent of the rest.
func (c testCluster) copyDisk(index, unsyncedPercent int) *vfs.MemFS {
	disk, _ := c.BuildConfig(index).FS.(*vfs.MemFS)
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: newRandom(1)})
}

// recoverDisk recovers the server at index on disk, and returns its uncertain commands and the value of "key".
func (c testCluster) recoverDisk(index int, disk *vfs.MemFS) (uncertain []string, value string) {
	c.t.Helper()
	for other := range c.ListMembers() {
		c.Stop(other)
	}
	c.ReplaceDisk(index, disk)
	config := c.BuildConfig(index)
	config.ResolveUncertain = func(command []byte, _ func([]byte) (any, error)) error {
		uncertain = append(uncertain, string(command))
		return nil
	}
	requireNoError(c.t, consensus.Recover(config, c.ListMembers()))
	c.Start(index)
	value, err := readLocal(c.GetNode(index), "key")
	requireNoError(c.t, err)
	return uncertain, value
}

// acknowledgeCommand sets "key" twice, so that a restart has an entry to replay, and returns the last leader.
func (c testCluster) acknowledgeCommand() (leaderIndex int) {
	c.WaitUntil("a leader has acknowledged the command", func() bool {
		var leader *consensus.Node
		leaderIndex, leader = c.WaitForLeader()
		_, err := leader.Propose(c.t.Context(), []byte("key=replayed"))
		if err == nil {
			_, err = leader.Propose(c.t.Context(), []byte("key=acknowledged"))
		}
		return err == nil
	})
	return leaderIndex
}

// restartAlone runs only the server at index, on disk, until it has replayed its log.
func (c testCluster) restartAlone(index int, disk *vfs.MemFS) {
	for other := range c.ListMembers() {
		c.Stop(other)
	}
	c.ReplaceDisk(index, disk)
	c.Start(index)
	c.WaitUntil("the server has replayed its log", func() bool {
		value, _ := readLocal(c.GetNode(index), "key")
		return value != ""
	})
	c.Stop(index)
}

func TestRecoveryDoesNotApplyTheEntriesOfAnIsolatedLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	cluster.set("key", "acknowledged")
	var leaderIndex int
	var disk *vfs.MemFS
	cluster.WaitUntil("an isolated leader has appended the command", func() bool {
		var leader *consensus.Node
		leaderIndex, leader = cluster.WaitForLeader()
		defer cluster.Isolate(leaderIndex)()
		// The call ends when the leader steps down.
		if _, err := leader.Propose(t.Context(), []byte("key=rejected")); !errors.Is(err, errcode.OutcomeUnknown) {
			return false
		}
		cluster.Stop(leaderIndex)
		disk = cluster.copyDisk(leaderIndex, 100)
		return true
	})
	uncertain, value := cluster.recoverDisk(leaderIndex, disk)
	if value != "acknowledged" || !slices.Equal(uncertain, []string{"key=rejected"}) {
		t.Fatalf("the value is %q, and the uncertain commands are %q", value, uncertain)
	}
}

func TestRecoveryOfAKilledLeaderAppliesItsLastAcknowledgedCommand(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	leaderIndex := cluster.acknowledgeCommand()
	uncertain, value := cluster.recoverDisk(leaderIndex, cluster.copyDisk(leaderIndex, 100))
	if value != "acknowledged" || len(uncertain) > 0 {
		t.Fatalf("the value is %q, and the uncertain commands are %q", value, uncertain)
	}
}

func TestRecoveryOfALeaderAppliesItsLastAcknowledgedCommandAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	leaderIndex := cluster.acknowledgeCommand()
	uncertain, value := cluster.recoverDisk(leaderIndex, cluster.copyDisk(leaderIndex, 0))
	if value != "acknowledged" || len(uncertain) > 0 {
		t.Fatalf("the value is %q, and the uncertain commands are %q", value, uncertain)
	}
}

func TestRestartWithoutAMajorityKeepsTheLastAcknowledgedCommandCertain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	leaderIndex := cluster.acknowledgeCommand()
	cluster.restartAlone(leaderIndex, cluster.copyDisk(leaderIndex, 100))
	uncertain, value := cluster.recoverDisk(leaderIndex, cluster.copyDisk(leaderIndex, 100))
	if value != "acknowledged" || len(uncertain) > 0 {
		t.Fatalf("the value is %q, and the uncertain commands are %q", value, uncertain)
	}
}

func TestRecoveryOfAnOnlyVoterAppliesItsWholeLogAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1})
	cluster.set("key", "acknowledged")
	uncertain, value := cluster.recoverDisk(0, cluster.copyDisk(0, 0))
	if value != "acknowledged" || len(uncertain) > 0 {
		t.Fatalf("the value is %q, and the uncertain commands are %q", value, uncertain)
	}
}
