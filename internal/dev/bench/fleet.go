package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/simulated"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	// maxMountProbeCount bounds the search for a mount that is not publishing, and with that the work in flight.
	maxMountProbeCount = 64
	// mountProbeStride is a prime, so that the search leaves the run of consecutive mounts that a backlog occupies.
	mountProbeStride  = 7919
	backlogRetryDelay = time.Second
)

// Fleet measures the control service under simulated hosts. Counts and rates are totals over all shards.
type Fleet struct {
	HostCount  int
	MountCount int
	// Rates are checkpoints per second. Each lasts for Duration, in order, and has its own series.
	Rates    []int
	Duration time.Duration
	// CatalogCheckpointCount is the number of checkpoints to make before the timed part.
	CatalogCheckpointCount int
	// BacklogCount further checkpoints arrive at once at BacklogOffset, and retry until the run's timeout.
	BacklogCount  int
	BacklogOffset time.Duration
	// ChurnCount hosts leave permanently during the timed part, and a new host replaces each.
	ChurnCount int
	// Upload makes each checkpoint stage or PUT its pack of PackSize first, with every request of a real host.
	Upload   bool
	PackSize int
}

func (s *Fleet) execute(ctx context.Context, r *run) error {
	if err := r.requireBackend(); err != nil {
		return err
	}
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	var isTimed atomic.Bool
	config := simulated.Config{
		OnRenewal: func(start time.Time, err error) {
			if isTimed.Load() {
				r.Record("renew", start, err)
			}
		},
		OnWritable: r.recordRecovery,
	}
	if s.Upload {
		config.Upload = r.Backend.newUploadConfig(s.HostCount)
		config.Upload.StagingTLS = r.Backend.Credentials.NewClientConfig(pki.RoleServer)
		config.PackSize = s.PackSize
	}
	f, err := r.startFleet(max(r.Shard.Divide(s.HostCount), 1), config)
	defer f.stop(ctx, r)
	if err != nil {
		return err
	}
	mountCount := max(r.Shard.Divide(s.MountCount), 1)
	r.announcePhase("forking %d mounts on %d simulated hosts", mountCount, len(f.hosts))
	r.AddSum("simulated_mount_count", float64(mountCount))
	mounts, err := f.createMounts(ctx, r, source.ref, mountCount)
	if err == nil && s.CatalogCheckpointCount > 0 {
		r.announcePhase("filling the catalog")
		err = r.RecordCall("fill_catalog", func() error {
			return publishMany(ctx, mounts, r.Shard.Divide(s.CatalogCheckpointCount), false)
		})
	}
	if err != nil {
		return err
	}
	r.announcePhase("publishing at %v a second, for %v each", s.Rates, s.Duration)
	hostChurn := newChurn(r, f, source.ref, mounts)
	churnStream := hostChurn.planStream(s.ChurnCount, time.Duration(len(s.Rates))*s.Duration)
	streams := append(s.planStreams(r, mounts), churnStream)
	stopWatching := r.startWatchingServers(ctx)
	isTimed.Store(true)
	err = r.runStreams(ctx, streams...)
	isTimed.Store(false)
	stopWatching()
	if err != nil {
		return err
	}
	if err := checkFleet(ctx, r, f, mounts); err != nil || s.ChurnCount == 0 {
		return err
	}
	return hostChurn.readBack(ctx)
}

func (s *Fleet) planStreams(r *run, mounts []*simulatedMount) []stream {
	var streams []stream
	popularity := measure.NewZipf(r.Seed, len(mounts), mountSkewExponent)
	getSeries := func(step int) string { return fmt.Sprintf("publish_at_%d", s.Rates[step]) }
	for step, rate := range s.Rates {
		series := getSeries(step)
		r.DeclarePrimarySeries(series)
		arrivalCount := int(float64(rate) * s.Duration.Seconds())
		arrivals := measure.PlanArrivals(r.Seed+uint64(step), arrivalCount, s.Duration, r.Shard)
		for index := range arrivals {
			arrivals[index].Offset += time.Duration(step) * s.Duration
		}
		publish := func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
			err := publishOnIdleMount(ctx, mounts, popularity.DrawIndex(arrival.Random))
			r.Record(series, scheduled, err)
			// Goodput counts an acknowledgement in the step in which it came,
			// so a queue that drains later earns nothing.
			endStep := int((arrival.Offset + time.Since(scheduled)) / s.Duration)
			if err == nil && endStep < len(s.Rates) {
				r.AddSum(getSeries(endStep)+".goodput_per_second", 1/s.Duration.Seconds())
			}
		}
		streams = append(streams, stream{arrivals, publish})
	}
	r.DeclarePrimarySeries("renew")
	backlog := make([]measure.Arrival, r.Shard.Divide(s.BacklogCount))
	for index := range backlog {
		backlog[index] = measure.Arrival{Index: index, Offset: s.BacklogOffset}
	}
	return append(streams, stream{backlog, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		err := publishOnIdleMount(ctx, mounts, arrival.Index)
		for errors.Is(err, errcode.Unavailable) || errors.Is(err, errcode.OutcomeUnknown) {
			if measure.SleepUntil(ctx, time.Now().Add(rand.N(backlogRetryDelay))) != nil {
				break
			}
			err = publishOnIdleMount(ctx, mounts, arrival.Index)
		}
		r.Record("backlog", scheduled, err)
	}})
}

func publishOnIdleMount(ctx context.Context, mounts []*simulatedMount, firstIndex int) error {
	for offset := range min(len(mounts), maxMountProbeCount) {
		if m := mounts[(firstIndex+offset*mountProbeStride)%len(mounts)]; m.mutex.TryLock() {
			defer m.mutex.Unlock()
			checkpoint, err := m.Publish(ctx)
			if err == nil {
				m.acknowledged = append(m.acknowledged, checkpoint)
			}
			return err
		}
	}
	return errcode.Unavailable.Errorf("the mounts are all still waiting for their previous checkpoints")
}

// recordRecovery records that a host is writable again after its grace window. The time counts from the start of the
// latest fault command, which is the one that ends an outage.
// Without a fault, renewals have starved, which is a failure.
func (r *run) recordRecovery() {
	if start := r.getLatestFaultTime(); !start.IsZero() {
		r.Record("writable_again", start, nil)
	} else {
		r.Record(
			"writable_again", time.Now(),
			errcode.Unavailable.Errorf("a host passed its grace window with no fault injected"),
		)
	}
}

func checkFleet(ctx context.Context, r *run, f *fleet, mounts []*simulatedMount) error {
	r.announcePhase("checking every lease and acknowledged checkpoint")
	connectContext, cancel := r.withTimeout(ctx, time.Now())
	defer cancel()
	for _, h := range f.hosts {
		if err := h.WaitUntilConnected(connectContext); err != nil {
			r.Record("writable_again", time.Now(), err)
		}
	}
	return runConcurrently(ctx, fleetConcurrency, len(mounts), func(ctx context.Context, index int) error {
		// The report has the error.
		_ = r.recordCall(ctx, "read_back", func(ctx context.Context) error {
			return mounts[index].checkHistory(ctx, r.control)
		})
		return nil
	})
}
