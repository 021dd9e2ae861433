package measure_test

import (
	"bytes"
	"compress/gzip"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

func TestShardsPartitionOnePoissonSchedule(t *testing.T) {
	whole := measure.PlanArrivals(1, 10_000, 10*time.Second, measure.Shard{})
	var parts []measure.Arrival
	for index := range 3 {
		part := measure.PlanArrivals(1, 10_000, 10*time.Second, measure.Shard{Index: index, Count: 3})
		require.InEpsilon(t, 3333, len(part), 0.1)
		parts = append(parts, part...)
	}
	slices.SortFunc(parts, func(a, b measure.Arrival) int { return a.Index - b.Index })
	require.Equal(t, whole, parts)

	longGapCount := 0
	for index := 1; index < len(whole); index++ {
		if whole[index].Offset-whole[index-1].Offset > time.Millisecond {
			longGapCount++
		}
	}
	require.InEpsilon(t, 3679, longGapCount, 0.05, "1/e of exponential gaps exceed their mean")
}

func TestSlowOperationsDelayNoArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := &measure.Report{Origin: time.Now()}
		arrivals := measure.PlanArrivals(1, 100, time.Second, measure.Shard{})
		runJob := func(_ measure.Arrival, scheduled time.Time) {
			time.Sleep(time.Minute)
			report.Record("job", scheduled, nil)
		}
		require.NoError(t, measure.RunArrivals(t.Context(), report.Origin, arrivals, runJob))
		require.Equal(t, measure.SeriesSummary{
			Name: "job", Count: 100, P50Milliseconds: 60e3, P99Milliseconds: 60e3, MaxMilliseconds: 60e3,
			GoodputPerSecond: 100 / 60.981,
		},
			report.Summarize().FindSeries("job"))
	})
}

func TestZipfPopularityIsUnrelatedToIndex(t *testing.T) {
	zipf := measure.NewZipf(1, 1000, 1)
	random := rand.New(rand.NewPCG(1, 1))
	counts := make([]int, 1000)
	for range 200_000 {
		counts[zipf.DrawIndex(random.Uint64())]++
	}
	sorted := slices.Sorted(slices.Values(counts))
	require.InEpsilon(t, 10, float64(sorted[999])/float64(sorted[990]), 0.1)
	require.NotEqual(t, sorted[999], counts[0])
}

func newShardReport(index int, firstLatency int) *measure.Report {
	report := &measure.Report{
		Scenario: "storm",
		Shards:   []measure.Shard{{Index: index, Count: 2}},
		Origin:   time.Unix(100, 0),
		Timeout:  time.Minute,
	}
	for latency := firstLatency; latency < firstLatency+50; latency++ {
		report.RecordLatency(
			"ready", report.Origin.Add(time.Duration(latency)*time.Second), time.Duration(latency)*time.Millisecond,
			nil,
		)
	}
	report.AddSum("store_bytes", 30)
	report.AddMaximum("needed_bytes", float64(40*index))
	report.AddRatio("store_bytes", "needed_bytes")
	return report
}

func TestFastFailuresCountAsTimeouts(t *testing.T) {
	report := newShardReport(0, 1)
	report.RecordLatency("ready", report.Origin, 0, errcode.Unavailable.Errorf("rejected"))
	summary := report.Summarize()
	require.Equal(t, measure.SeriesSummary{
		Name: "ready", Count: 51, ErrorCount: 1, P50Milliseconds: 26, P99Milliseconds: 60e3, MaxMilliseconds: 60e3,
		GoodputPerSecond: 50 / 50.05,
	},
		summary.FindSeries("ready"))
	require.Error(t, summary.CheckFailures(false))
	require.NoError(t, summary.CheckFailures(true))

	report.RecordLatency("ready", report.Origin, 0, fmt.Errorf("file \x1b[2J: %w", measure.ErrWrongResult))
	require.ErrorIs(t, report.Summarize().CheckFailures(true), errcode.Corrupt)
	var table bytes.Buffer
	require.NoError(t, report.Summarize().WriteTable(&table))
	require.Contains(t, table.String(), `file \x1b[2J`)
}

func TestMergeCombinesSamplesNotPercentiles(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, newShardReport(1, 51).WriteSamples(&file))
	second, err := measure.ReadSamples(&file)
	require.NoError(t, err)
	require.Equal(t, []string{"incomplete: only 1 of 2 shards are included"}, second.Summarize().Notes)

	merged, err := measure.Merge([]*measure.Report{newShardReport(0, 1), second})
	require.NoError(t, err)
	summary := merged.Summarize()
	require.Equal(t, measure.SeriesSummary{
		Name: "ready", Count: 100, P50Milliseconds: 50, P99Milliseconds: 99, MaxMilliseconds: 100,
		GoodputPerSecond: 100 / 99.1,
	}, summary.FindSeries("ready"))
	require.Equal(t, map[string]float64{"store_bytes / needed_bytes": 1.5}, summary.Ratios)
	require.Empty(t, summary.Notes)

	_, err = measure.Merge([]*measure.Report{second, second})
	require.ErrorContains(t, err, "twice")
	second.Parameters = map[string]string{"seed": "2"}
	_, err = measure.Merge([]*measure.Report{newShardReport(0, 1), second})
	require.ErrorContains(t, err, "not from one run")
}

func TestPlotIsWellFormed(t *testing.T) {
	report := newShardReport(0, 1)
	report.Record("<fork>", report.Origin, errors.New("failed"))
	var plot bytes.Buffer
	require.NoError(t, report.WritePlot(&plot, []string{"ready", "<fork>"}))
	require.NotRegexp(t, `NaN|Inf|%!`, plot.String())
	var image struct {
		Lines []struct{} `xml:"g>polyline"`
	}
	require.NoError(t, xml.Unmarshal(plot.Bytes(), &image))
	require.Len(t, image.Lines, 8)
	require.ErrorIs(t, report.WritePlot(&plot, []string{"ready", "absent"}), errcode.InvalidArgument)
}

func FuzzParseShard(f *testing.F) {
	f.Add("3/4")
	f.Add("4/4")
	f.Fuzz(func(t *testing.T, text string) {
		if shard, err := measure.ParseShard(text); err == nil {
			require.Equal(t, []int{0, 1}, []int{shard.Divide(shard.Index), shard.Divide(shard.Index + 1)})
		}
	})
}

func FuzzReadSamples(f *testing.F) {
	f.Add(`{"version":1,"report":{"series":[{"name":"a","is_primary":true,` +
		`"start_ms":[1,900],"latency_us":[5,7],"failed":[1]}]}}`)
	f.Add(`{"version":1,"report":{"series":[{"start_ms":[1]},null]}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var file bytes.Buffer
		compressor := gzip.NewWriter(&file)
		fmt.Fprint(compressor, text)
		require.NoError(t, compressor.Close())
		report, err := measure.ReadSamples(&file)
		if err != nil {
			return
		}
		merged, err := measure.Merge([]*measure.Report{report})
		if err != nil {
			return
		}
		require.NoError(t, merged.Summarize().WriteTable(io.Discard))
		if err := merged.WritePlot(io.Discard, nil); err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
	})
}
