package measure

import (
	"math"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Summary is the printable form of a Report.
type Summary struct {
	Scenario   string             `json:"scenario"`
	Parameters map[string]string  `json:"parameters"`
	Series     []SeriesSummary    `json:"series"`
	Values     map[string]float64 `json:"values"`
	// Ratios is keyed by "NUMERATOR / DENOMINATOR".
	Ratios   map[string]float64 `json:"ratios"`
	Failures []Failure          `json:"failures"`
	Notes    []string           `json:"notes"`
}

// SeriesSummary holds the nearest-rank percentiles of a series, failed operations included.
type SeriesSummary struct {
	Name            string  `json:"name"`
	Count           int     `json:"count"`
	ErrorCount      int     `json:"error_count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
	// GoodputPerSecond is the successes, divided by the time from the first start to the last success.
	GoodputPerSecond float64 `json:"goodput_per_second"`
}

// Summarize computes the percentiles and the ratios. Empty series are left out.
func (r *Report) Summarize() Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	summary := Summary{
		Scenario:   r.Scenario,
		Parameters: r.Parameters,
		Series:     []SeriesSummary{},
		Values:     map[string]float64{},
		Ratios:     map[string]float64{},
		Failures:   append([]Failure{}, r.Failures...),
		Notes:      append(append([]string{}, r.Notes...), r.describeMissingShards()...),
	}
	operands := map[string]float64{}
	for _, series := range r.Series {
		sorted := slices.Sorted(slices.Values(series.LatencyMicroseconds))
		if len(sorted) == 0 {
			continue
		}
		row := SeriesSummary{series.Name, len(sorted), len(series.FailedIndexes), getPercentile(sorted, 50),
			getPercentile(sorted, 99), getPercentile(sorted, 100), series.getGoodput()}
		operands[row.Name+".p50"] = row.P50Milliseconds
		operands[row.Name+".p99"] = row.P99Milliseconds
		operands[row.Name+".max"] = row.MaxMilliseconds
		summary.Series = append(summary.Series, row)
	}
	for _, value := range r.Values {
		summary.Values[value.Name] = value.Amount
		operands[value.Name] = value.Amount
	}
	for _, ratio := range r.Ratios {
		if numerator, found := operands[ratio.Numerator]; found && operands[ratio.Denominator] != 0 {
			summary.Ratios[ratio.Numerator+" / "+ratio.Denominator] = numerator / operands[ratio.Denominator]
		}
	}
	return summary
}

func (s *Series) getGoodput() float64 {
	isFailed := map[int]bool{}
	for _, index := range s.FailedIndexes {
		isFailed[index] = true
	}
	firstStart := slices.Min(s.StartMilliseconds)
	var microseconds int64
	for index, start := range s.StartMilliseconds {
		if !isFailed[index] {
			microseconds = max(microseconds, (start-firstStart)*1000+s.LatencyMicroseconds[index])
		}
	}
	return float64(len(s.StartMilliseconds)-len(isFailed)) * 1e6 / float64(max(microseconds, 1))
}

// getPercentile returns the nearest-rank percentile, in milliseconds, of a sorted, non-empty list of microseconds.
func getPercentile(sorted []int64, percent float64) float64 {
	rank := int(math.Ceil(percent * float64(len(sorted)) / 100))
	return float64(sorted[max(rank, 1)-1]) / 1000
}

// FindSeries returns the named row, which is zero if the series has no samples.
func (s Summary) FindSeries(name string) SeriesSummary {
	if index := slices.IndexFunc(s.Series, func(row SeriesSummary) bool { return row.Name == name }); index >= 0 {
		return s.Series[index]
	}
	return SeriesSummary{}
}

// CheckFailures returns an error if an operation gave a wrong result or, unless allowErrors is set, failed at all.
func (s Summary) CheckFailures(allowErrors bool) error {
	for _, failure := range s.Failures {
		if failure.Class == wrongResultClass {
			return errcode.Corrupt.Errorf(
				"%d %s operations gave a wrong result; the first: %s",
				failure.Count, failure.Series, failure.FirstMessage,
			)
		}
	}
	if len(s.Failures) == 0 || allowErrors {
		return nil
	}
	failure := s.Failures[0]
	return errcode.FailedPrecondition.Errorf(
		"%d %s operations failed (--allow-errors accepts that); the first: %s",
		failure.Count, failure.Series, failure.FirstMessage,
	)
}
