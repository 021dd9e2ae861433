package fault

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/test/fault/inject"
	"github.com/nuvola-labs/tine/test/fault/scenario"
	"github.com/nuvola-labs/tine/test/fault/traffic"
)

const benchmarkFileCount = 2000

func getBenchmarkContent(index int) []byte { return []byte(strings.Repeat(fmt.Sprintln(index), 1000)) }

// startBenchmarkCluster returns a cluster on the machine's own disk, and a mount on a host that has cached nothing.
func startBenchmarkCluster(b *testing.B) (cluster *devclustertest.Cluster, host *client.Client, mountPath string) {
	cluster = devclustertest.Start(b, devcluster.Options{Binary: scenario.GetBinary("tine")})
	source := b.TempDir()
	for index := range benchmarkFileCount {
		require.NoError(b, os.WriteFile(filepath.Join(source, fmt.Sprint(index)), getBenchmarkContent(index), 0o644))
	}
	_, err := cluster.NewClient(0).Import(b.Context(), &tinev1.ImportRequest{Name: "main", Path: source})
	require.NoError(b, err)
	host = cluster.NewClient(1)
	forked, err := host.Fork(b.Context(), &tinev1.ForkRequest{Ref: "main"})
	require.NoError(b, err)
	return cluster, host, forked.GetMount().GetPath()
}

// measurePauses reports the longest operation of each iteration, in which a client repeats operation from shortly
// before a fault until a second after it. Any error of operation fails the benchmark.
func measurePauses(b *testing.B, operation func(index int) error, prepare func() (fail, repair func() error)) {
	var pauses []time.Duration
	for index := 0; b.Loop(); {
		fail, repair := prepare()
		failed := make(chan error, 1)
		ctx, cancel := context.WithCancel(b.Context())
		time.AfterFunc(200*time.Millisecond, func() {
			failed <- fail()
			time.AfterFunc(time.Second, cancel)
		})
		var longest time.Duration
		for ; ctx.Err() == nil; index++ {
			start := time.Now()
			require.NoError(b, operation(index))
			longest = max(longest, time.Since(start))
		}
		require.NoError(b, <-failed)
		require.NoError(b, repair())
		pauses = append(pauses, longest)
	}
	slices.Sort(pauses)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(pauses[len(pauses)/2].Seconds()*1000, "p50-pause-ms")
	b.ReportMetric(pauses[len(pauses)-1].Seconds()*1000, "max-pause-ms")
}

// BenchmarkReadPauseAfterWorkerKill has a target of 500 ms.
func BenchmarkReadPauseAfterWorkerKill(b *testing.B) {
	cluster, host, mountPath := startBenchmarkCluster(b)
	root, err := os.OpenRoot(mountPath)
	require.NoError(b, err)
	defer func() { require.NoError(b, root.Close()) }()
	measurePauses(b, func(index int) error {
		index %= benchmarkFileCount
		content, err := traffic.ReadUncached(root, fmt.Sprint(index))
		if err == nil && !slices.Equal(content, getBenchmarkContent(index)) {
			err = fmt.Errorf("file %d has wrong bytes", index)
		}
		return err
	}, func() (fail, repair func() error) {
		status, err := host.GetHostStatus(b.Context(), &tinev1.GetHostStatusRequest{})
		require.NoError(b, err)
		fail = func() error { return syscall.Kill(int(status.GetWorkerPid()), syscall.SIGKILL) }
		return fail, func() error { return cluster.WaitUntilReady(b.Context()) }
	})
}

// BenchmarkCheckpointPauseAfterLeaderKill has a target of 1 s.
// A paused leader closes no connection, as after a power loss.
func BenchmarkCheckpointPauseAfterLeaderKill(b *testing.B) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		name := map[syscall.Signal]string{syscall.SIGKILL: "killed", syscall.SIGSTOP: "paused"}[signal]
		b.Run(name, func(b *testing.B) {
			cluster, host, mountPath := startBenchmarkCluster(b)
			measurePauses(b, func(index int) error {
				err := os.WriteFile(filepath.Join(mountPath, "edited"), getBenchmarkContent(index), 0o644)
				if err != nil {
					return err
				}
				response, err := host.CreateCheckpoint(b.Context(), &tinev1.CreateCheckpointRequest{Mount: mountPath})
				if sequence := response.GetCheckpoint().GetSequence(); err == nil && sequence != uint64(index+1) {
					err = fmt.Errorf("the checkpoint has sequence %d, expected %d", sequence, index+1)
				}
				return err
			}, func() (fail, repair func() error) {
				leader := findLeader(b, cluster)
				return func() error { return syscall.Kill(*leader.PID, signal) }, func() error {
					require.NoError(b, cluster.Kill(b.Context(), leader.Name))
					require.NoError(b, cluster.Start(b.Context(), leader.Name))
					return cluster.WaitUntilReady(b.Context())
				}
			})
		})
	}
}

func findLeader(b *testing.B, cluster *devclustertest.Cluster) (leader devcluster.NodeStatus) {
	statuses, err := cluster.GetStatus()
	require.NoError(b, err)
	require.Eventually(b, func() bool {
		return slices.ContainsFunc(statuses, func(status devcluster.NodeStatus) bool {
			leader = status
			return status.Role == devcluster.RoleServer && inject.IsLeader(status.Node)
		})
	}, time.Minute, 10*time.Millisecond)
	return leader
}
