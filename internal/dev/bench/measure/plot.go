package measure

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// maxTimelineIntervalCount bounds the points of a timeline; an interval is a whole number of 100 ms.
const maxTimelineIntervalCount = 120

// WritePlot draws the named series as SVG: the latency distribution, p99 over time, and completions and errors over
// time. Without names it draws the primary series.
func (r *Report) WritePlot(output io.Writer, names []string) error {
	selected, err := r.selectSeries(names)
	if err != nil {
		return err
	}
	distribution := chart{
		title:       "Latency distribution",
		xLabel:      "percentile",
		yLabel:      "latency (ms)",
		logarithmic: true,
		xTicks:      []tick{{0, "0"}, {math.Log10(2), "50"}, {1, "90"}, {2, "99"}, {3, "99.9"}},
	}
	latency := chart{
		title:       "p99 latency by arrival time",
		xLabel:      "time (s)",
		yLabel:      "latency (ms)",
		logarithmic: true,
	}
	throughput := chart{
		title:  "Completed operations (solid) and errors by arrival time (dashed)",
		xLabel: "time (s)",
		yLabel: "per second",
	}
	var legend []string
	interval := chooseInterval(selected)
	for index, series := range selected {
		legend = append(legend, series.Name)
		distribution.lines = append(distribution.lines, line{points: computeDistribution(series), colorIndex: index})
		percentiles, completions, failures := computeTimeline(series, interval)
		latency.lines = append(latency.lines, line{points: percentiles, colorIndex: index})
		throughput.lines = append(throughput.lines, line{points: completions, colorIndex: index})
		throughput.lines = append(throughput.lines, line{points: failures, colorIndex: index, dashed: true})
	}
	return writeSVG(output, "tine bench "+r.Scenario, legend, []chart{distribution, latency, throughput})
}

func (r *Report) selectSeries(names []string) ([]*Series, error) {
	selected := slices.DeleteFunc(slices.Clone(r.Series), func(series *Series) bool {
		isSelected := slices.Contains(names, series.Name) || len(names) == 0 && series.IsPrimary
		return !isSelected || len(series.StartMilliseconds) == 0
	})
	if len(selected) < max(len(names), 1) {
		return nil, errcode.InvalidArgument.Errorf(
			"not all of the series %q have samples: give names from the table", names,
		)
	}
	return selected, nil
}

func chooseInterval(selected []*Series) time.Duration {
	first := int64(math.MaxInt64)
	last := int64(math.MinInt64)
	for _, series := range selected {
		first = min(first, slices.Min(series.StartMilliseconds))
		last = max(last, slices.Max(series.StartMilliseconds))
	}
	// An interval also holds 20 samples of the longest series on average, or its percentile would be noise.
	longest := slices.MaxFunc(selected, func(a, b *Series) int {
		return len(a.StartMilliseconds) - len(b.StartMilliseconds)
	})
	count := int64(min(maxTimelineIntervalCount, 1+len(longest.StartMilliseconds)/20))
	return time.Duration((last-first)/count/100+1) * 100 * time.Millisecond
}

// computeDistribution stretches the tail: x is the number of nines of the percentile.
func computeDistribution(series *Series) []point {
	sorted := slices.Sorted(slices.Values(series.LatencyMicroseconds))
	var points []point
	for step := 0; step <= 150 && math.Pow(10, float64(step)/50) <= float64(len(sorted)); step++ {
		nines := float64(step) / 50
		points = append(points, point{nines, getPercentile(sorted, 100-100*math.Pow(10, -nines))})
	}
	return points
}

func computeTimeline(series *Series, interval time.Duration) (percentiles, completions, failures []point) {
	first := slices.Min(series.StartMilliseconds) / interval.Milliseconds()
	// A completion may be far later than every arrival, so the intervals have their own bound.
	findInterval := func(milliseconds int64) int {
		return int(min(max(milliseconds/interval.Milliseconds()-first, 0), 4*maxTimelineIntervalCount))
	}
	isFailed := map[int]bool{}
	for _, index := range series.FailedIndexes {
		isFailed[index] = true
	}
	latencies := map[int][]int64{}
	completedCounts := map[int]float64{}
	failedCounts := map[int]float64{}
	last := 0
	for index, start := range series.StartMilliseconds {
		latency := series.LatencyMicroseconds[index]
		position := findInterval(start)
		latencies[position] = append(latencies[position], latency)
		if isFailed[index] {
			failedCounts[position]++
		} else {
			position = findInterval(start + latency/1000)
			completedCounts[position]++
		}
		last = max(last, position)
	}
	for position := range last + 1 {
		seconds := (float64(first) + float64(position) + 0.5) * interval.Seconds()
		if sorted := slices.Sorted(slices.Values(latencies[position])); len(sorted) > 0 {
			percentiles = append(percentiles, point{seconds, getPercentile(sorted, 99)})
		}
		completions = append(completions, point{seconds, completedCounts[position] / interval.Seconds()})
		if len(isFailed) > 0 {
			failures = append(failures, point{seconds, failedCounts[position] / interval.Seconds()})
		}
	}
	return percentiles, completions, failures
}

func formatTick(value float64) string { return fmt.Sprintf("%.6g", value) }
