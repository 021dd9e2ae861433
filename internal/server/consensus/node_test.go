package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func TestConcurrentCommandsGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1})
	node := cluster.GetNode(0)
	const writerCount, roundCount = 64, 50
	var owners sync.Map
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			previous := ""
			for round := range roundCount {
				value := fmt.Sprintf("%d-%d", writer, round)
				result, err := node.Propose(t.Context(), fmt.Appendf(nil, "key%d=%s", writer, value))
				if err != nil || result.(setResult).previous != previous {
					t.Errorf(
						"setting %s gave %v and error %v, expected the previous value %q", value, result, err, previous,
					)
					return
				}
				if other, isTaken := owners.LoadOrStore(result.(setResult).index, value); isTaken {
					t.Errorf("commands %s and %s have the same index", other, value)
				}
				previous = value
			}
		})
	}
	writers.Wait()
	view, err := node.OpenView()
	requireNoError(t, err)
	if view.Index != writerCount*roundCount {
		t.Errorf("the view has index %d, expected %d", view.Index, writerCount*roundCount)
	}
	requireNoError(t, view.Close())
}

func TestFollowerRejectsWithLeaderHint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	cluster.WaitUntil("a follower names the leader in both rejections", func() bool {
		leader, _ := cluster.WaitForLeader()
		follower := cluster.GetNode((leader + 1) % 3)
		_, writeErr := follower.Propose(t.Context(), []byte("key=value"))
		_, readErr := follower.ReadBarrier(t.Context())
		for _, err := range []error{writeErr, readErr} {
			rejection, isRejection := errors.AsType[*consensus.NotLeaderError](err)
			if !isRejection || rejection.Leader != cluster.ListMembers()[leader] {
				return false
			}
			requireCode(t, err, errcode.Unavailable)
		}
		return true
	})
}

func TestRejectedCommandsAreNeverApplied(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1})
	node := cluster.GetNode(0)
	term, err := node.ReadBarrier(t.Context())
	requireNoError(t, err)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()

	_, err = node.Propose(cancelled, []byte("key=cancelled"))
	requireCode(t, err, errcode.Unavailable)
	_, err = node.ProposeInTerm(t.Context(), term-1, []byte("key=stale"))
	requireCode(t, err, errcode.Unavailable)
	_, err = node.Propose(t.Context(), []byte("key="+strings.Repeat("x", consensus.MaxCommandBytes)))
	requireCode(t, err, errcode.LimitExceeded)
	result, err := node.ProposeInTerm(t.Context(), term, []byte("key=current"))
	if expected := (setResult{index: 1}); err != nil || result != expected {
		t.Fatalf("the first accepted command gave %v and error %v, expected %v", result, err, expected)
	}

	cluster.Stop(0)
	_, err = node.Propose(t.Context(), []byte("key=closed"))
	requireCode(t, err, errcode.Unavailable)
	_, err = node.OpenView()
	requireCode(t, err, errcode.Unavailable)
	requireNoError(t, node.Err())
}

// With the race detector the log write takes seconds of CPU time, and a leader resigns if it takes ten election
// timeouts. So the test does not share its process with parallel ones.
func TestLargestCommandReplicates(t *testing.T) {
	cluster := startCluster(t, consensustest.Options{
		Size:      2,
		Configure: func(_ int, config *consensus.Config) { config.ElectionTimeout *= 5 },
	})
	value := strings.Repeat("x", consensus.MaxCommandBytes-len("key="))
	cluster.set("key", value)
	cluster.requireEverywhere("key", value)
}

func TestIsolatedLeaderAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	index, leader := cluster.WaitForLeader()
	_, changed := leader.GetLeadership()
	cluster.Isolate(index)
	var calls sync.WaitGroup
	calls.Go(func() {
		if _, err := leader.ReadBarrier(t.Context()); !errors.Is(err, errcode.Unavailable) {
			t.Errorf("a read gave error %v, expected class unavailable", err)
		}
	})
	if _, err := leader.Propose(t.Context(), []byte("key=isolated")); err == nil {
		t.Error("a write succeeded")
	}
	calls.Wait()
	<-changed
	cluster.set("other", "value")
	cluster.Heal()
	cluster.requireEverywhere("key", "")
}

func TestStateMachineErrorStopsReplica(t *testing.T) {
	t.Parallel()
	node := startCluster(t, consensustest.Options{Size: 1}).GetNode(0)
	_, err := node.Propose(t.Context(), []byte("malformed"))
	requireCode(t, err, errcode.OutcomeUnknown)
	<-node.Done()
	if err := node.Err(); err == nil || !strings.Contains(err.Error(), "has no value") {
		t.Fatalf("the node stopped with error %v", err)
	}
}

func TestMetricsFollowCommandsAcrossRestart(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewPedanticRegistry()
	cluster := startCluster(t, consensustest.Options{
		Size:      1,
		Configure: func(_ int, config *consensus.Config) { config.Registerer = registry },
	})
	cluster.Stop(0)
	cluster.Start(0)
	cluster.set("key", "first")
	cluster.set("key", "second")
	families, err := registry.Gather()
	requireNoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		metric := family.GetMetric()[0]
		values[family.GetName()] = metric.GetGauge().GetValue() + metric.GetCounter().GetValue() +
			float64(metric.GetHistogram().GetSampleCount())
	}
	testCases := map[string]float64{"is_leader": 1, "is_rejoining": 0, "applied_commands_total": 2, "commit_seconds": 2}
	for name, expected := range testCases {
		if actual, isPresent := values["tine_consensus_"+name]; !isPresent || actual != expected {
			t.Errorf("metric %s is %v (present: %t), expected %v", name, actual, isPresent, expected)
		}
	}
}
