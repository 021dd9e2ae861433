// Package measure is the core that all benchmarks share: open-loop arrivals, samples, percentiles, reports and plots.
package measure

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Arrival is one scheduled operation.
type Arrival struct {
	// Index is the position in the whole schedule, over all shards.
	Index  int
	Offset time.Duration
	// Random is a uniform value for the operation's own choices, such as its host.
	Random uint64
}

// Shard names one of several machines that run the same schedule. The zero Shard is the only one.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ParseShard parses "I/N", where I counts from 0.
func ParseShard(text string) (Shard, error) {
	var shard Shard
	_, err := fmt.Sscanf(text, "%d/%d", &shard.Index, &shard.Count)
	if err != nil || shard.Index < 0 || shard.Index >= shard.Count || shard.String() != text {
		return Shard{}, errcode.InvalidArgument.Errorf("shard %q is not I/N with I from 0 to N-1, such as 0/4", text)
	}
	return shard, nil
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Divide returns the shard's part of total. The parts of all shards differ by at most 1 and add up to total.
func (s Shard) Divide(total int) int {
	count := max(s.Count, 1)
	if s.Index < total%count {
		return total/count + 1
	}
	return total / count
}

// PlanArrivals returns the shard's part of a Poisson process with count arrivals in duration.
// Each arrival goes to a random shard, so that every shard's part is a Poisson process too.
func PlanArrivals(seed uint64, count int, duration time.Duration, shard Shard) []Arrival {
	// Given their number, the arrivals of a Poisson process are independent and uniform.
	random := rand.New(rand.NewPCG(seed, 1))
	offsets := make([]time.Duration, count)
	for index := range offsets {
		offsets[index] = time.Duration(random.Float64() * float64(duration))
	}
	slices.Sort(offsets)
	var arrivals []Arrival
	for index, offset := range offsets {
		arrival := Arrival{index, offset, random.Uint64()}
		if int(random.Int32())%max(shard.Count, 1) == shard.Index {
			arrivals = append(arrivals, arrival)
		}
	}
	return arrivals
}

// PlanIntervals returns evenly spaced arrivals within duration, rate per second. The first comes after phase, a
// fraction of an interval.
func PlanIntervals(seed uint64, rate, phase float64, duration time.Duration) []Arrival {
	random := rand.New(rand.NewPCG(seed, 3))
	var arrivals []Arrival
	for index := 0; (float64(index)+phase)/rate < duration.Seconds(); index++ {
		offset := time.Duration((float64(index) + phase) / rate * float64(time.Second))
		arrivals = append(arrivals, Arrival{index, offset, random.Uint64()})
	}
	return arrivals
}

// RunArrivals calls operation in a new goroutine at origin plus each offset, however many earlier calls still run,
// and waits for all calls. Operations measure from scheduled, so a late start counts against them.
// If ctx ends, the remaining arrivals are dropped and its error is returned.
func RunArrivals(
	ctx context.Context, origin time.Time, arrivals []Arrival, operation func(arrival Arrival, scheduled time.Time),
) error {
	var group sync.WaitGroup
	defer group.Wait()
	for _, arrival := range arrivals {
		scheduled := origin.Add(arrival.Offset)
		if err := SleepUntil(ctx, scheduled); err != nil {
			return err
		}
		group.Go(func() { operation(arrival, scheduled) })
	}
	return nil
}

// SleepUntil returns nil at deadline, or the error of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if remaining := time.Until(deadline); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
