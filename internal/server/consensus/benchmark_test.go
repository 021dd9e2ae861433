package consensus_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

var stateMiB = flag.Int("state-mib", 256, "size of the state in BenchmarkLargeState")

const (
	commandBytes   = 256
	workspaceCount = 100_000
)

// histories resembles a publication: it reads and moves one of many heads, and adds a row under it.
type histories struct{}

func (histories) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	headKey := append([]byte("h"), command[:4]...)
	_, err := readRegister(batch, string(headKey))
	rowKey := binary.BigEndian.AppendUint64(append([]byte("r"), command[:4]...), index)
	return nil, errors.Join(err, batch.Set(headKey, rowKey, nil), batch.Set(rowKey, command, nil))
}

// generateCommand returns incompressible bytes that start with a workspace number.
func generateCommand(size int) []byte {
	command := binary.BigEndian.AppendUint32(make([]byte, 0, size+8), rand.Uint32N(workspaceCount))
	for len(command) < size {
		command = binary.BigEndian.AppendUint64(command, rand.Uint64())
	}
	return command[:size]
}

// startOnDisk runs servers with the default settings in one process, on real files in TMPDIR and loopback TCP without
// TLS.
func startOnDisk(b *testing.B, size int, adjustments ...func(int, *consensus.Config)) testCluster {
	b.Helper()
	root := b.TempDir()
	cluster := testCluster{
		t: b,
		Cluster: consensustest.StartCluster(b, consensustest.Options{
			Size: size,
			Configure: func(index int, config *consensus.Config) {
				*config = consensus.Config{
					Directory:    filepath.Join(root, config.Name),
					ClusterID:    config.ClusterID,
					Name:         config.Name,
					StateMachine: histories{},
					Dial:         config.Dial,
				}
				for _, adjust := range adjustments {
					adjust(index, config)
				}
			},
		}),
	}
	cluster.WaitForRejoin()
	return cluster
}

func (c testCluster) commit(ctx context.Context, size int) error {
	_, leader := c.FindLeader()
	if leader == nil {
		return errors.New("there is no leader")
	}
	_, err := leader.Propose(ctx, generateCommand(size))
	return err
}

func reportLatencies(b *testing.B, prefix string, latencies []time.Duration) {
	b.Helper()
	slices.Sort(latencies)
	for name, percent := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percent/100].Seconds()*1000, prefix+name+"-ms")
	}
}

// runClosedLoop makes count calls from clientCount goroutines, and returns their latencies.
func runClosedLoop(b *testing.B, clientCount, count int, call func() error) []time.Duration {
	b.Helper()
	latencies := make([]time.Duration, count)
	var next atomic.Int64
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := next.Add(1) - 1; index < int64(count); index = next.Add(1) - 1 {
				start := time.Now()
				if err := call(); err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(start)
			}
		})
	}
	clients.Wait()
	return latencies
}

func measureClosedLoop(b *testing.B, clientCount int, call func() error) {
	b.Helper()
	b.ResetTimer()
	latencies := runClosedLoop(b, clientCount, b.N, call)
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	reportLatencies(b, "", latencies)
}

// BenchmarkSyncFloor is the least that a commit can cost on this disk. Like the log, it appends to a preallocated file.
func BenchmarkSyncFloor(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "log"))
	requireNoError(b, err)
	const keepSize = 1
	requireNoError(b, syscall.Fallocate(int(file.Fd()), keepSize, 0, int64(b.N)*commandBytes))
	measureClosedLoop(b, 1, func() error {
		_, err := file.Write(generateCommand(commandBytes))
		return errors.Join(err, syscall.Fdatasync(int(file.Fd())))
	})
	requireNoError(b, file.Close())
}

func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{1, 3, 5} {
		for _, clientCount := range []int{1, 512, 4096} {
			b.Run(fmt.Sprintf("servers=%d/clients=%d", size, clientCount), func(b *testing.B) {
				cluster := startOnDisk(b, size)
				measureClosedLoop(b, clientCount, func() error { return cluster.commit(b.Context(), commandBytes) })
			})
		}
	}
}

func BenchmarkReadBarrier(b *testing.B) {
	for _, clientCount := range []int{1, 512} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			_, leader := startOnDisk(b, 3).WaitForLeader()
			measureClosedLoop(b, clientCount, func() error {
				_, err := leader.ReadBarrier(b.Context())
				return err
			})
		})
	}
}

// BenchmarkFailover measures from the leader's failure to the next commit. A stopped leader's connections close,
// as after SIGKILL. An unresponsive one's do not, as after a power loss.
func BenchmarkFailover(b *testing.B) {
	for _, failure := range []string{"stopped", "unresponsive"} {
		b.Run(failure, func(b *testing.B) {
			cluster := startOnDisk(b, 3)
			var pauses []time.Duration
			for b.Loop() {
				failed, _ := cluster.WaitForLeader()
				start := time.Now()
				if failure == "stopped" {
					cluster.Stop(failed)
				} else {
					cluster.Isolate(failed)
				}
				cluster.WaitUntil("another server commits", func() bool {
					next, _ := cluster.FindLeader()
					return next != failed && cluster.commit(b.Context(), commandBytes) == nil
				})
				pauses = append(pauses, time.Since(start))
				cluster.Stop(failed)
				cluster.Heal()
				cluster.Start(failed)
				cluster.WaitForRejoin()
			}
			reportLatencies(b, "", pauses)
		})
	}
}

// runOpenLoop commits 2,500 commands a second while action runs. Latency counts from each command's scheduled time.
func runOpenLoop(b *testing.B, cluster testCluster, action func()) (latencies []time.Duration) {
	b.Helper()
	var mutex sync.Mutex
	var isDone atomic.Bool
	var calls sync.WaitGroup
	defer calls.Wait()
	defer isDone.Store(true)
	calls.Go(func() {
		drawInterval := func() time.Duration { return time.Duration(rand.ExpFloat64() * float64(time.Second) / 2500) }
		for next := time.Now(); !isDone.Load(); next = next.Add(drawInterval()) {
			time.Sleep(time.Until(next))
			scheduled := next
			calls.Go(func() {
				if err := cluster.commit(b.Context(), commandBytes); err != nil {
					b.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(scheduled))
			})
		}
	})
	action()
	isDone.Store(true)
	calls.Wait()
	return latencies
}

// BenchmarkLargeState restarts a follower under load, after a stop without a flush, after an orderly one, and on an
// empty disk. Run it with -benchtime 1x.
func BenchmarkLargeState(b *testing.B) {
	const fillBytes = 1 << 10
	var crashingServer atomic.Int64
	crashingServer.Store(-1)
	cluster := startOnDisk(b, 3, func(index int, config *consensus.Config) {
		config.FS = vfs.Default
		interceptWrites(config, ".sst", func() error {
			if crashingServer.Load() == int64(index) {
				return syscall.EIO
			}
			return nil
		})
	})
	runClosedLoop(b, 512, *stateMiB<<20/fillBytes, func() error { return cluster.commit(b.Context(), fillBytes) })
	cluster.WaitForRejoin()
	leader, _ := cluster.WaitForLeader()
	follower := (leader + 1) % 3
	reportLatencies(b, "steady-", runOpenLoop(b, cluster, func() { time.Sleep(5 * time.Second) }))
	for _, disk := range []string{"crashed", "kept", "empty"} {
		if disk == "crashed" {
			crashingServer.Store(int64(follower))
			if err := cluster.Detach(follower).Close(); err == nil {
				b.Fatal("the server flushed its state, so it has nothing to apply again")
			}
			crashingServer.Store(-1)
		}
		cluster.Stop(follower)
		if disk == "empty" {
			requireNoError(b, os.RemoveAll(cluster.BuildConfig(follower).Directory))
		}
		reportLatencies(b, disk+"-", runOpenLoop(b, cluster, func() {
			start := time.Now()
			cluster.Start(follower)
			cluster.WaitForRejoin()
			b.ReportMetric(time.Since(start).Seconds(), disk+"-rejoin-s")
		}))
	}
}
