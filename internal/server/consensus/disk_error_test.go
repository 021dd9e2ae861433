package consensus_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

// interceptWrites calls intercept before each write or sync to a file whose name ends in suffix.
func interceptWrites(config *consensus.Config, suffix string, intercept func() error) {
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileSyncData ||
			operation.Kind == errorfs.OpFileSync
		if isWrite && strings.HasSuffix(operation.Path, suffix) {
			return intercept()
		}
		return nil
	}))
}

func TestDiskErrorStopsReplicaAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".log", ".sst"} {
		for skippedCount := range int64(4) {
			t.Run(fmt.Sprintf("%s,after=%d", suffix, skippedCount), func(t *testing.T) {
				t.Parallel()
				var isArmed atomic.Bool
				var writeCount atomic.Int64
				cluster := startCluster(t, consensustest.Options{
					Size: 1,
					Configure: func(index int, config *consensus.Config) {
						useShortLog(index, config)
						interceptWrites(config, suffix, func() error {
							if isArmed.Load() && writeCount.Add(1) > skippedCount {
								return syscall.ENOSPC
							}
							return nil
						})
					},
				})
				node := cluster.GetNode(0)
				acknowledgedCount := 0
				isArmed.Store(true)
				cluster.WaitUntil("a write fails", func() bool {
					_, err := node.Propose(t.Context(), fmt.Appendf(nil, "key%d=%01000d", acknowledgedCount, 1))
					if err == nil {
						acknowledgedCount++
					}
					return err != nil
				})
				<-node.Done()
				if err := node.Err(); !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("the node stopped with error %v, expected ENOSPC", err)
				}
				cluster.CutPower(0, newRandom(uint64(skippedCount)))
				isArmed.Store(false)
				cluster.Start(0)
				cluster.WaitForLeader()
				for key := range acknowledgedCount {
					if value, err := readLocal(cluster.GetNode(0), fmt.Sprint("key", key)); err != nil || value == "" {
						t.Fatalf(
							"write %d of %d acknowledged ones is missing, with error %v", key, acknowledgedCount, err,
						)
					}
				}
			})
		}
	}
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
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
	stalledServer.Store(int64(leader))
	cluster.set("key", "value")
	if next, _ := cluster.WaitForLeader(); next == leader {
		t.Fatalf("server %d still leads", leader)
	}
}
