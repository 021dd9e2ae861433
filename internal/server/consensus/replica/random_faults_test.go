package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
)

var seedCount = flag.Uint64("seeds", 25, "number of seeded fault simulations for each cluster size")

// faultInjector keeps to the rejoin check's fault model: a disk is replaced only after the previous target has
// rejoined.
type faultInjector struct {
	*simulation
	copies           map[ID][]simulatedDisk
	faultTarget      *simulatedServer
	replacementCount int
}

func (f *faultInjector) injectFault() {
	server := f.servers[f.random.IntN(len(f.servers))]
	other := f.servers[f.random.IntN(len(f.servers))]
	if f.faultTarget != nil && f.faultTarget.replica != nil && f.faultTarget.replica.GetPhase() == Active &&
		len(f.faultTarget.unsynced) == 0 {
		f.faultTarget = nil
	}
	switch f.random.IntN(10) {
	case 0:
		f.stop(server)
		for _, observer := range f.servers {
			f.act(observer, func(r *Replica) { r.ReportDisconnect(server.id) })
		}
	case 1:
		f.isBlocked[[2]ID{server.id, other.id}] = true
	case 2:
		f.isolate(server)
	case 3, 4:
		clear(f.isBlocked)
	case 5:
		f.copies[server.id] = append(f.copies[server.id], server.disk.clone())
		f.network = append(f.network, f.network...)
	case 6, 7:
		if f.faultTarget != nil || len(f.servers) == 1 {
			return
		}
		f.faultTarget = server
		server.disk = simulatedDisk{raft.NewMemoryStorage()}
		if copies := f.copies[server.id]; len(copies) > 0 && f.random.IntN(4) > 0 {
			server.disk = copies[f.random.IntN(len(copies))].clone()
		}
		f.replacementCount++
		f.start(server)
	case 8:
		f.startAll()
		if server.replica.GetStatus().RaftState == raft.StateLeader {
			f.act(server, (*Replica).Resign)
		}
	default:
		f.startAll()
	}
}

func (f *faultInjector) startAll() {
	for _, server := range f.servers {
		if server.replica == nil {
			f.start(server)
		}
	}
}

func runRandomFaults(t *testing.T, seed uint64, size int, skipsRejoinCheck bool) *faultInjector {
	t.Helper()
	f := &faultInjector{simulation: newSimulation(t, seed, size, skipsRejoinCheck), copies: map[ID][]simulatedDisk{}}
	faultOdds := 2 + f.random.IntN(20)
	delayShare := 0.8 * f.random.Float64()
	for range 100 * ElectionTicks {
		if f.random.IntN(faultOdds) == 0 {
			f.injectFault()
		}
		if f.random.IntN(3) == 0 {
			f.issueRequests()
		}
		f.runTick(delayShare)
	}
	return f
}

func TestRandomFaultsLoseNothingAndEndInRecovery(t *testing.T) {
	for size := 1; size <= 5; size++ {
		var entryCount, readCount, termCount, replacementCount int
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("size=%d,seed=%d", size, seed), func(t *testing.T) {
				f := runRandomFaults(t, seed, size, false)
				entryCount += len(f.history)
				readCount += f.readCount
				termCount += len(f.leaders)
				replacementCount += f.replacementCount
				f.requireNoViolation(t)
				clear(f.isBlocked)
				f.startAll()
				f.orderByRole(t)
				target := uint64(len(f.history) - 1)
				if !f.runUntil(func() bool {
					return !slices.ContainsFunc(f.servers, func(server *simulatedServer) bool {
						return server.replica.GetStatus().Applied < target
					})
				}) {
					t.Fatalf("a server never applied entry %d", target)
				}
				f.requireNoViolation(t)
			})
		}
		t.Logf(
			"size %d: %d entries, %d reads, %d leaders, %d old or empty disks",
			size, entryCount, readCount, termCount, replacementCount,
		)
	}
}

func TestRandomFaultsFindLossWithoutRejoinCheck(t *testing.T) {
	for _, size := range []int{3, 5} {
		var seed uint64
		for ; len(runRandomFaults(t, seed, size, true).violations) == 0; seed++ {
			if seed == 200 {
				t.Fatalf("size %d: %d seeds found no violation without the rejoin check", size, seed)
			}
		}
		t.Logf("size %d: found by seed %d", size, seed)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	first := runRandomFaults(t, 7, 3, false)
	second := runRandomFaults(t, 7, 3, false)
	if len(first.history) < 10 || !slices.Equal(first.history, second.history) {
		t.Fatalf(
			"two runs of one seed applied %d and %d entries, which must be equal and at least 10",
			len(first.history), len(second.history),
		)
	}
}
