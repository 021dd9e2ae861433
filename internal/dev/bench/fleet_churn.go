package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/simulated"
)

// churn replaces the hosts of a fleet in rotation, as an autoscaler does.
// The numbers of hosts and mounts stay constant.
//
// Slot i is fleet.hosts[i] and the mounts that createMounts gave it. A new host forks a replacement for each of them,
// and then the slot's host leaves permanently: every second one releases its mounts first, and the others crash.
type churn struct {
	run    *run
	fleet  *fleet
	ref    string
	mounts []*simulatedMount
	// slotMutexes keep two replacements of one slot apart.
	slotMutexes      []sync.Mutex
	replacementCount atomic.Int64

	// mutex guards the fields below.
	mutex sync.Mutex
	// departedMounts are kept for the read-back.
	departedMounts []*simulatedMount
	// abandonedCounts has the number of mounts that each departed host did not release, by host id.
	abandonedCounts map[string]int
}

func newChurn(r *run, f *fleet, ref string, mounts []*simulatedMount) *churn {
	return &churn{
		run: r, fleet: f, ref: ref, mounts: mounts,
		slotMutexes: make([]sync.Mutex, len(f.hosts)), abandonedCounts: map[string]int{},
	}
}

// planStream spreads count replacements, over all shards, over duration.
func (c *churn) planStream(count int, duration time.Duration) stream {
	arrivals := measure.PlanArrivals(^c.run.Seed, count, duration, c.run.Shard)
	return stream{arrivals, func(ctx context.Context, _ measure.Arrival, scheduled time.Time) {
		number := int(c.replacementCount.Add(1) - 1)
		c.run.Record("replace_host", scheduled, c.replaceHost(ctx, number%len(c.slotMutexes), number%2 == 0))
	}}
}

func (c *churn) replaceHost(ctx context.Context, slot int, isCrash bool) error {
	c.slotMutexes[slot].Lock()
	defer c.slotMutexes[slot].Unlock()
	var mounts []*simulatedMount
	for index := slot; index < len(c.mounts); index += len(c.slotMutexes) {
		mounts = append(mounts, c.mounts[index])
	}
	joined, replacements, err := c.joinHost(ctx, len(mounts))
	if err != nil {
		return err
	}
	departing := c.fleet.hosts[slot]
	c.fleet.hosts[slot] = joined
	for index, m := range mounts {
		departed := m.replace(replacements[index])
		if !isCrash {
			start := time.Now()
			c.run.Record("departed.unmount", start, departed.Unmount(ctx))
		}
		c.mutex.Lock()
		c.departedMounts = append(c.departedMounts, departed)
		c.mutex.Unlock()
	}
	departing.Stop()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abandonedCounts[departing.GetID()] = 0
	if isCrash {
		c.abandonedCounts[departing.GetID()] = len(mounts)
	}
	return nil
}

// joinHost starts a host with mountCount new forks.
func (c *churn) joinHost(ctx context.Context, mountCount int) (*simulated.Host, []*simulated.Mount, error) {
	joined, err := c.fleet.startHost(c.run)
	if err != nil {
		return nil, nil, err
	}
	if err := c.run.RecordCall("join", func() error { return joined.WaitUntilConnected(ctx) }); err != nil {
		return nil, nil, err
	}
	mounts := make([]*simulated.Mount, mountCount)
	return joined, mounts, runBounded(ctx, mountCount, func(ctx context.Context, index int) error {
		return c.run.RecordCall("joined.fork", func() (err error) {
			mounts[index], err = joined.Fork(ctx, c.ref, c.run.generateName(), c.run.getLabels())
			return err
		})
	})
}

// replace waits for the checkpoint in flight, makes m stand for replacement, and returns what m stood for.
func (m *simulatedMount) replace(replacement *simulated.Mount) *simulatedMount {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := &simulatedMount{Mount: m.Mount, acknowledged: m.acknowledged}
	m.Mount = replacement
	m.acknowledged = nil
	return previous
}

// checkDepartedHosts checks that the catalog counts exactly the abandoned mounts of each departed host that it lists,
// because the alert depends on that count. A host is not listed after its expiry or its removal.
func (c *churn) checkDepartedHosts(ctx context.Context) error {
	status, err := c.run.control.GetClusterStatus(ctx, &controlv1.GetClusterStatusRequest{})
	if err != nil {
		return err
	}
	c.run.AddSum("departed_host_count", float64(len(c.abandonedCounts)))
	c.run.AddSum("listed_departed_host_count", 0)
	for _, listed := range status.GetHosts() {
		expected, isDeparted := c.abandonedCounts[listed.GetId()]
		if !isDeparted {
			continue
		}
		if listed.GetMountCount() != uint64(expected) {
			return newWrongResultError("departed host %s has %d mounts in the catalog, expected %d",
				listed.GetId(), listed.GetMountCount(), expected)
		}
		c.run.AddSum("listed_departed_host_count", 1)
		c.run.AddSum("abandoned_mount_count", float64(expected))
	}
	return nil
}

// readBack checks the departed hosts, and that each checkpoint of theirs has outlived its host.
func (c *churn) readBack(ctx context.Context) error {
	_ = c.run.recordCall(ctx, "departed.hosts", c.checkDepartedHosts) // The report has the error.
	return runConcurrently(ctx, fleetConcurrency, len(c.departedMounts), func(ctx context.Context, index int) error {
		_ = c.run.recordCall(ctx, "departed.read_back", func(ctx context.Context) error { // The report has the error.
			return c.departedMounts[index].checkCheckpoints(ctx, c.run.control)
		})
		return nil
	})
}
