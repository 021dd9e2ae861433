package consensus_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

var (
	faultCount = flag.Int("faults", 16, "number of faults in each run of TestHistoryIsLinearizableUnderFaults")
	faultSeed  = flag.Uint64("seed", 1, "seed of its fault schedule")
)

const (
	clientCount   = 6
	keyCount      = 24
	clientTimeout = 300 * time.Millisecond
)

// registerCall sets key and returns its previous value, or reads it if value is empty.
type registerCall struct{ key, value string }

// registerModel's outputs are strings, or nil for an unknown outcome.
var registerModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (partitions [][]porcupine.Operation) {
		byKey := map[string][]porcupine.Operation{}
		for _, operation := range history {
			key := operation.Input.(registerCall).key
			byKey[key] = append(byKey[key], operation)
		}
		for _, partition := range byKey {
			partitions = append(partitions, partition)
		}
		return partitions
	},
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		isLegal := output == nil || output == state
		if value := input.(registerCall).value; value != "" {
			return isLegal, value
		}
		return isLegal, state
	},
}

type recorder struct {
	start        time.Time
	successCount atomic.Int64

	mutex   sync.Mutex
	history []porcupine.Operation
}

// call leaves a rejected write out of the history, so the check fails if its value is ever seen.
func (r *recorder) call(ctx context.Context, node *consensus.Node, call registerCall) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	operation := porcupine.Operation{Input: call, Call: int64(time.Since(r.start))}
	var err error
	if call.value != "" {
		var result any
		result, err = node.Propose(ctx, []byte(call.key+"="+call.value))
		if err == nil {
			operation.Output = result.(setResult).previous
		}
	} else {
		_, err = node.ReadBarrier(ctx)
		if err == nil {
			operation.Output, err = readLocal(node, call.key)
		}
	}
	switch {
	case err == nil:
		operation.Return = int64(time.Since(r.start))
		r.successCount.Add(1)
	case errors.Is(err, errcode.OutcomeUnknown):
		operation.Return = math.MaxInt64
	default:
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history = append(r.history, operation)
	return err
}

// check drops the writes of unknown outcome whose value nobody saw. Every call reports the value before it,
// so such a write can be ordered last, and the search is exponential in their number.
func (r *recorder) check() porcupine.CheckResult {
	isSeen := map[any]bool{}
	for _, operation := range r.history {
		isSeen[operation.Output] = true
	}
	var history []porcupine.Operation
	for _, operation := range r.history {
		if operation.Output != nil || isSeen[operation.Input.(registerCall).value] {
			history = append(history, operation)
		}
	}
	return porcupine.CheckOperationsTimeout(registerModel, history, time.Minute)
}

// runClient calls random servers, so that deposed leaders are asked too.
func (r *recorder) runClient(ctx context.Context, cluster testCluster, client int) {
	random := newRandom(uint64(client))
	for count := 0; ctx.Err() == nil; count++ {
		call := registerCall{key: fmt.Sprint("key", random.IntN(keyCount))}
		if random.IntN(2) == 0 {
			call.value = fmt.Sprintf("%d-%d", client, count)
		}
		if node := cluster.GetNode(random.IntN(len(cluster.ListMembers()))); node != nil {
			err := r.call(ctx, node, call)
			if err != nil && !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.OutcomeUnknown) {
				cluster.t.Errorf("call %v: %v", call, err)
			}
		}
		time.Sleep(time.Millisecond)
	}
}

// injectFault applies one fault. It returns with every server running, and perhaps a partition in force.
func injectFault(cluster testCluster, random *rand.Rand, oldDisks []*vfs.MemFS) {
	size := len(oldDisks)
	faultTarget, _ := cluster.WaitForLeader()
	if random.IntN(3) == 0 {
		faultTarget = random.IntN(size)
	}
	switch kind := random.IntN(7); kind {
	case 0:
		cluster.Isolate(faultTarget)
	case 1, 2:
		for other := range size {
			if kind == 1 {
				cluster.Block(faultTarget, other)
			} else {
				cluster.Block(other, faultTarget)
			}
		}
	case 3:
		cluster.CutPower(faultTarget, random)
	case 4:
		for index := range size {
			cluster.CutPower(index, random)
		}
		cluster.ReplaceDisk(faultTarget, oldDisks[faultTarget].CrashClone(vfs.CrashCloneCfg{}))
	case 5:
		current := cluster.CopyDisk(faultTarget, random)
		cluster.ReplaceDisk(faultTarget, oldDisks[faultTarget])
		oldDisks[faultTarget] = current
	case 6:
		cluster.ReplaceDisk(faultTarget, nil)
	}
	for index := range size {
		if cluster.GetNode(index) == nil {
			cluster.Start(index)
		}
	}
}

func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			t.Parallel()
			// The short log makes most returning servers need a snapshot.
			cluster := startCluster(t, consensustest.Options{
				Size:      size,
				Configure: func(_ int, config *consensus.Config) { config.RetainedLogBytes = 8 << 10 },
			})
			random := newRandom(*faultSeed + uint64(size))
			calls := &recorder{start: time.Now()}
			var oldDisks []*vfs.MemFS
			for index := range size {
				oldDisks = append(oldDisks, cluster.CopyDisk(index, random))
			}
			ctx, stopClients := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer stopClients()
			for client := range clientCount {
				clients.Go(func() { calls.runClient(ctx, cluster, client) })
			}
			for range *faultCount {
				injectFault(cluster, random, oldDisks)
				target := calls.successCount.Load() + 100
				cluster.WaitUntil("calls succeed despite the fault", func() bool {
					return calls.successCount.Load() >= target
				})
				cluster.Heal()
				cluster.WaitForRejoin()
			}
			stopClients()
			clients.Wait()
			for key := range keyCount {
				requireNoError(t, cluster.callLeader(func(leader *consensus.Node) error {
					return calls.call(t.Context(), leader, registerCall{key: fmt.Sprint("key", key)})
				}))
			}
			if result := calls.check(); result != porcupine.Ok {
				t.Fatalf(
					"the linearizability check of %d calls with seed %d gave %s",
					len(calls.history), *faultSeed, result,
				)
			}
			t.Logf("checked %d calls, of which %d succeeded", len(calls.history), calls.successCount.Load())
		})
	}
}

// loseWriteOnOldDisk lets A and B acknowledge a write while C is down. Then A dies, B returns on an old disk, and C
// returns.
func loseWriteOnOldDisk(t *testing.T) (cluster testCluster, a int) {
	t.Helper()
	cluster = startCluster(t, consensustest.Options{Size: 3})
	a = 0
	b := 1
	c := 2
	cluster.set("key", "old")
	cluster.WaitForRejoin()
	oldDisk := cluster.CopyDisk(b, newRandom(1))
	cluster.Stop(c)
	cluster.set("key", "acknowledged")
	cluster.Stop(a)
	cluster.ReplaceDisk(b, oldDisk)
	cluster.Start(b)
	cluster.Start(c)
	return cluster, a
}

func TestOldDiskLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	cluster, a := loseWriteOnOldDisk(t)
	cluster.requireNoLeaderFor(5 * cluster.BuildConfig(0).ElectionTimeout)
	cluster.Start(a)
	cluster.requireEverywhere("key", "acknowledged")
}
