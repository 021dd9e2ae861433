package measure

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// ErrWrongResult marks an operation that succeeded with a result other than the expected one.
var ErrWrongResult = errors.New("wrong result")

// wrongResultClass is the class of ErrWrongResult in a report; other errors have their errcode.
const wrongResultClass = "wrong_answer"

// Report holds the raw results of a run, or of several shards of one. Its methods are safe for concurrent use.
// Read its fields only once the run has ended.
type Report struct {
	Scenario string `json:"scenario"`
	// Parameters are the settings that all shards of a run share.
	Parameters map[string]string `json:"parameters"`
	Shards     []Shard           `json:"shards"`
	// Origin is the zero of the timeline.
	Origin time.Time `json:"origin"`
	// Timeout is the least latency that a failed operation counts with, so that failing fast improves no percentile.
	Timeout  time.Duration `json:"timeout"`
	Series   []*Series     `json:"series"`
	Values   []Value       `json:"values"`
	Ratios   []Ratio       `json:"ratios"`
	Failures []Failure     `json:"failures"`
	Notes    []string      `json:"notes"`

	mutex sync.Mutex
}

// Series holds one sample per operation, in columns.
type Series struct {
	Name string `json:"name"`
	// IsPrimary marks the series that a plot shows by default.
	IsPrimary bool `json:"is_primary"`
	// StartMilliseconds is each operation's scheduled time after the report's Origin.
	StartMilliseconds   []int64 `json:"start_ms"`
	LatencyMicroseconds []int64 `json:"latency_us"`
	// FailedIndexes lists the samples whose operation failed.
	FailedIndexes []int `json:"failed"`
}

// Value is a single figure. Its name ends in its unit.
type Value struct {
	Name   string  `json:"name"`
	Amount float64 `json:"amount"`
	// IsMaximum makes repeated and merged values keep the largest amount, not the sum.
	IsMaximum bool `json:"is_maximum"`
}

// Ratio is computed when a report is summarized, so that it is right after a merge.
// An operand is the name of a Value, or of a Series followed by ".p50", ".p99" or ".max".
type Ratio struct {
	Numerator   string `json:"numerator"`
	Denominator string `json:"denominator"`
}

// Failure counts the errors of one class in one series.
type Failure struct {
	Series       string `json:"series"`
	Class        string `json:"class"`
	Count        int    `json:"count"`
	FirstMessage string `json:"first_message"`
}

// SetOrigin moves the zero of the timeline, for the samples so far too.
func (r *Report) SetOrigin(origin time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, series := range r.Series {
		for index := range series.StartMilliseconds {
			series.StartMilliseconds[index] += r.Origin.Sub(origin).Milliseconds()
		}
	}
	r.Origin = origin
}

// DeclarePrimarySeries adds the named series in order, as those that a plot shows by default.
func (r *Report) DeclarePrimarySeries(names ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range names {
		r.getSeries(name).IsPrimary = true
	}
}

// Record adds the sample of an operation that was scheduled at start and has just ended with err.
func (r *Report) Record(name string, start time.Time, err error) {
	r.RecordLatency(name, start, time.Since(start), err)
}

// RecordLatency is Record with a given latency.
func (r *Report) RecordLatency(name string, start time.Time, latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	series := r.getSeries(name)
	if err != nil {
		latency = max(latency, r.Timeout)
		series.FailedIndexes = append(series.FailedIndexes, len(series.LatencyMicroseconds))
		class := string(errcode.Classify(err))
		if errors.Is(err, ErrWrongResult) {
			class = wrongResultClass
		}
		r.addFailure(Failure{name, class, 1, err.Error()})
	}
	series.StartMilliseconds = append(series.StartMilliseconds, start.Sub(r.Origin).Milliseconds())
	series.LatencyMicroseconds = append(series.LatencyMicroseconds, latency.Microseconds())
}

// RecordCall runs operation, records it and returns its error.
func (r *Report) RecordCall(name string, operation func() error) error {
	start := time.Now()
	err := operation()
	r.Record(name, start, err)
	return err
}

// AddSum adds amount to the named value.
func (r *Report) AddSum(name string, amount float64) { r.addValue(Value{name, amount, false}) }

// AddMaximum raises the named value to amount.
func (r *Report) AddMaximum(name string, amount float64) { r.addValue(Value{name, amount, true}) }

// AddRatio adds numerator/denominator to the summary, provided that both exist by then.
func (r *Report) AddRatio(numerator, denominator string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Ratios = appendUnique(r.Ratios, Ratio{numerator, denominator})
}

// AddNote adds a condition that the reader of the figures must know.
func (r *Report) AddNote(note string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Notes = appendUnique(r.Notes, note)
}

func (r *Report) addValue(value Value) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch index := slices.IndexFunc(r.Values, func(v Value) bool { return v.Name == value.Name }); {
	case index < 0:
		r.Values = append(r.Values, value)
	case value.IsMaximum:
		r.Values[index].Amount = max(r.Values[index].Amount, value.Amount)
	default:
		r.Values[index].Amount += value.Amount
	}
}

func (r *Report) getSeries(name string) *Series {
	index := slices.IndexFunc(r.Series, func(s *Series) bool { return s.Name == name })
	if index < 0 {
		index = len(r.Series)
		r.Series = append(r.Series, &Series{Name: name})
	}
	return r.Series[index]
}

func (r *Report) addFailure(failure Failure) {
	index := slices.IndexFunc(r.Failures, func(f Failure) bool {
		return f.Series == failure.Series && f.Class == failure.Class
	})
	if index < 0 {
		r.Failures = append(r.Failures, failure)
	} else {
		r.Failures[index].Count += failure.Count
	}
}

func appendUnique[T comparable](list []T, element T) []T {
	if slices.Contains(list, element) {
		return list
	}
	return append(list, element)
}
