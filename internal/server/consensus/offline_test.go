package consensus_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func TestRecoverFromOneServer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	cluster.Stop(2)
	// The survivor's power fails before it has saved that this write is committed.
	lastWrite := cluster.set("key", "acknowledged")
	cluster.CutPower(0, newRandom(1))
	cluster.Stop(1)
	if err := consensus.Recover(cluster.BuildConfig(0), cluster.ListMembers(), []byte("malformed")); err == nil {
		t.Fatal("a recovery whose command fails succeeded")
	}
	requireNoError(t, consensus.Recover(cluster.BuildConfig(0), cluster.ListMembers(), []byte("fenced=yes")))
	cluster.Start(0)
	if value, err := readLocal(cluster.GetNode(0), "fenced"); err != nil || value != "yes" {
		t.Fatalf("right after the start fenced=%q with error %v", value, err)
	}
	oldDisk := cluster.CopyDisk(1, newRandom(1))
	cluster.ReplaceDisk(1, nil)
	cluster.Start(1)
	cluster.requireEverywhere("key", "acknowledged")
	if next := cluster.set("key", "recovered"); next.index < lastWrite.index+1<<40 {
		t.Fatalf("command index %d leaves no gap after %d", next.index, lastWrite.index)
	}

	// Servers from before the recovery neither join nor form a cluster of their own.
	cluster.Stop(1)
	joinedDisk := cluster.CopyDisk(1, newRandom(1))
	cluster.ReplaceDisk(1, oldDisk)
	cluster.Start(1)
	cluster.Start(2)
	cluster.Stop(0)
	cluster.requireNoLeaderFor(3 * cluster.BuildConfig(0).ElectionTimeout)
	cluster.ReplaceDisk(1, joinedDisk)
	cluster.ReplaceDisk(2, nil)
	for index := range 3 {
		cluster.Start(index)
	}
	cluster.waitForVoters(cluster.ListMembers())
	cluster.requireEverywhere("key", "recovered")
}

func (c testCluster) takeBackup() []byte {
	c.t.Helper()
	var backup bytes.Buffer
	requireNoError(c.t, c.callLeader(func(leader *consensus.Node) error {
		backup.Reset()
		return leader.Backup(c.t.Context(), &backup)
	}))
	return backup.Bytes()
}

func TestRestoreOntoNewServers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, SpareCount: 3})
	cluster.set("key", "saved")
	backup := cluster.takeBackup()
	members := cluster.ListMembers()[1:]
	lastWrite := cluster.set("key", "lost")
	// The second restore of the same backup must not repeat the command indexes of the first.
	for range 2 {
		for index := range 4 {
			cluster.ReplaceDisk(index, nil)
		}
		requireNoError(
			t, consensus.Restore(cluster.BuildConfig(1), bytes.NewReader(backup), members, []byte("fenced=yes")),
		)
		for index := 1; index <= 3; index++ {
			cluster.Start(index)
		}
		cluster.waitForVoters(members)
		cluster.requireEverywhere("key", "saved")
		cluster.requireEverywhere("fenced", "yes")
		next := cluster.set("key", "lost")
		if next.index <= lastWrite.index {
			t.Fatalf("command index %d follows %d", next.index, lastWrite.index)
		}
		lastWrite = next
	}
}

func TestOfflineOperationsRejectBadInput(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, SpareCount: 1})
	backup := cluster.takeBackup()
	members := cluster.ListMembers()
	command := []byte("fenced=yes")
	used := cluster.BuildConfig(0)
	empty := cluster.BuildConfig(1)
	if err := consensus.Recover(used, members, command); err == nil {
		t.Fatal("a running server was recovered")
	}
	cluster.Stop(0)

	requireCode(t, consensus.Bootstrap(used, members), errcode.AlreadyExists)
	requireCode(t, consensus.Bootstrap(empty, members[:1]), errcode.InvalidArgument)
	requireCode(t, consensus.Bootstrap(empty, slices.Concat(members, members)), errcode.InvalidArgument)
	requireCode(t, consensus.Recover(empty, members, command), errcode.FailedPrecondition)
	requireCode(t, consensus.Restore(used, bytes.NewReader(backup), members, command), errcode.AlreadyExists)
	requireCode(t, consensus.Restore(empty, bytes.NewReader(backup[:len(backup)/2]), members, command), errcode.Corrupt)
	foreign := empty
	foreign.Directory = "/foreign"
	foreign.ClusterID = "other-cluster"
	requireCode(t, consensus.Restore(foreign, bytes.NewReader(backup), members, command), errcode.FailedPrecondition)

	for _, change := range []func(*consensus.Config){
		func(config *consensus.Config) { config.ClusterID = "other-cluster" },
		func(config *consensus.Config) { config.Name = "other-server" },
	} {
		config := used
		change(&config)
		_, err := consensus.Open(config)
		requireCode(t, err, errcode.FailedPrecondition)
	}
	// The failures have left the directory usable.
	requireNoError(t, consensus.Restore(empty, bytes.NewReader(backup), members, command))
}

func TestEmptyDisksFormNoCluster(t *testing.T) {
	t.Parallel()
	var members []consensus.Member
	cluster := startCluster(t, consensustest.Options{
		Size:      3,
		Configure: func(_ int, config *consensus.Config) { config.Peers = members },
	})
	members = cluster.ListMembers()
	for index := range 3 {
		cluster.ReplaceDisk(index, nil)
	}
	for index := range 3 {
		cluster.Start(index)
	}
	cluster.requireNoLeaderFor(5 * cluster.BuildConfig(0).ElectionTimeout)
}

func TestSecondBootstrapIsAnOldDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	cluster.Stop(2)
	cluster.set("key", "acknowledged")
	cluster.Stop(0)
	cluster.ReplaceDisk(1, nil)
	requireNoError(t, consensus.Bootstrap(cluster.BuildConfig(1), cluster.ListMembers()))
	cluster.Start(1)
	cluster.Start(2)
	cluster.requireNoLeaderFor(5 * cluster.BuildConfig(0).ElectionTimeout)
	cluster.Start(0)
	cluster.requireEverywhere("key", "acknowledged")
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(buffer []byte) (int, error) { return f(buffer) }

// The next leader treats the parts of an unfinished backup as garbage, and may have deleted them.
func TestBackupFailsIfTheLeaderChanges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	for isInterrupted := false; !isInterrupted; {
		index, leader := cluster.WaitForLeader()
		err := leader.Backup(t.Context(), writerFunc(func(buffer []byte) (int, error) {
			if !isInterrupted {
				isInterrupted = true
				cluster.Isolate(index)
				cluster.WaitUntil("another server leads", func() bool {
					nextIndex, next := cluster.FindLeader()
					return next != nil && nextIndex != index
				})
			}
			return len(buffer), nil
		}))
		requireCode(t, err, errcode.Unavailable)
	}
}
