package consensus_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

// observedConnection calls beforeWrite before each write.
type observedConnection struct {
	net.Conn
	beforeWrite func()
}

func (c observedConnection) Write(buffer []byte) (int, error) {
	c.beforeWrite()
	return c.Conn.Write(buffer)
}

// containsText reports whether a file at or below path contains text.
func containsText(disk vfs.FS, path, text string) bool {
	if names, err := disk.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool {
			return containsText(disk, disk.PathJoin(path, name), text)
		})
	}
	file, err := disk.Open(path)
	if err != nil {
		return false
	}
	content, _ := io.ReadAll(file)
	return file.Close() == nil && bytes.Contains(content, []byte(text))
}

// diskRecorder copies each server's disk before the first message that it sends with command in its synced log.
type diskRecorder struct {
	mutex   sync.Mutex
	command string
	disks   map[int]*vfs.MemFS
}

// switchCommand starts a recording for command, and returns the copies of the previous one by server index.
func (r *diskRecorder) switchCommand(command string) map[int]*vfs.MemFS {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	disks := r.disks
	r.command = command
	r.disks = map[int]*vfs.MemFS{}
	return disks
}

func (r *diskRecorder) observeServer(index int, config *consensus.Config) {
	dial := config.Dial
	directory := config.Directory
	disk, _ := config.FS.(*vfs.MemFS)
	recordDisk := func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.command == "" || r.disks[index] != nil {
			return
		}
		if clone := disk.CrashClone(vfs.CrashCloneCfg{}); containsText(clone, directory, r.command) {
			r.disks[index] = clone
		}
	}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return observedConnection{Conn: connection, beforeWrite: recordDisk}, nil
	}
}

func TestRecoveryOfAFollowerAmongFiveAppliesAnAcknowledgedCommand(t *testing.T) {
	t.Parallel()
	const failure = "the recovery has left out the acknowledged command"
	if knownbug.ExpectFailure(t, "recover-drops-acknowledged-command", failure) {
		return
	}
	recorder := &diskRecorder{}
	cluster := startCluster(t, consensustest.Options{Size: 5, Configure: recorder.observeServer})
	cluster.set("key", "earlier")
	cluster.WaitForRejoin()
	// Each commit now needs the reply of every follower, so the recorder's copies precede it.
	cluster.Stop(3)
	cluster.Stop(4)
	var attemptCount, followerIndex int
	var command string
	var disk *vfs.MemFS
	cluster.WaitUntil("a leader has acknowledged the command", func() bool {
		attemptCount++
		command = fmt.Sprintf("key=acknowledged-%d", attemptCount)
		leaderIndex, leader := cluster.WaitForLeader()
		followerIndex = (leaderIndex + 1) % 3
		recorder.switchCommand(command)
		_, err := leader.Propose(t.Context(), []byte(command))
		disk = recorder.switchCommand("")[followerIndex]
		return err == nil
	})
	if disk == nil {
		t.Fatalf("server %d has not logged %q", followerIndex, command)
	}
	if uncertain, value := cluster.recoverDisk(followerIndex, disk); "key="+value != command {
		t.Fatalf("%s: the value is %q, and the uncertain commands are %q", failure, value, uncertain)
	}
}
