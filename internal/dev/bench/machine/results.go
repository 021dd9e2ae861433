package machine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Results holds what one machine recorded of one benchmark.
type Results struct {
	Role    string
	Samples []Sample
	// Shards has one report for each host daemon of the machine.
	Shards []*measure.Report
}

// ReadResults reads the files "role", "machine.jsonl" and "BENCHMARK.*.samples" of directory.
func ReadResults(directory, benchmarkName string) (*Results, error) {
	role, err := os.ReadFile(filepath.Join(directory, "role"))
	if err != nil {
		return nil, err
	}
	results := &Results{Role: strings.TrimSpace(string(role))}
	if err := readFile(filepath.Join(directory, "machine.jsonl"), results.decodeSamples); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), benchmarkName+".") && strings.HasSuffix(entry.Name(), ".samples") {
			err = errors.Join(err, readFile(filepath.Join(directory, entry.Name()), results.decodeShard))
		}
	}
	return results, err
}

func readFile(path string, decode func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(decode(file), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// decodeSamples ignores a last line that is cut off, since the monitor may still be running.
func (r *Results) decodeSamples(input io.Reader) error {
	for decoder := json.NewDecoder(input); ; {
		var sample Sample
		err := decoder.Decode(&sample)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err != nil {
			return err
		}
		r.Samples = append(r.Samples, sample)
	}
}

func (r *Results) decodeShard(input io.Reader) error {
	report, err := measure.ReadSamples(input)
	if err == nil {
		r.Shards = append(r.Shards, report)
	}
	return err
}

// usageTotal is the Usage of machines over a time of machineSeconds.
type usageTotal struct {
	Usage
	machineSeconds float64
}

// addInterval adds the part of each sample that lies between start and end.
func (t *usageTotal) addInterval(samples []Sample, start, end time.Time) {
	if t.ProgramSeconds == nil {
		t.ProgramSeconds = map[string]float64{}
	}
	first := sort.Search(len(samples), func(index int) bool { return samples[index].End.After(start) })
	for _, sample := range samples[first:] {
		if !sample.Start.Before(end) {
			return
		}
		overlap := min(sample.End.Sub(start), end.Sub(sample.Start), end.Sub(start), sample.End.Sub(sample.Start))
		share := overlap.Seconds() / sample.End.Sub(sample.Start).Seconds()
		t.machineSeconds += overlap.Seconds()
		t.BusySeconds += share * sample.BusySeconds
		t.IdleSeconds += share * sample.IdleSeconds
		t.IOWaitSeconds += share * sample.IOWaitSeconds
		t.StolenSeconds += share * sample.StolenSeconds
		t.SentBytes += share * sample.SentBytes
		t.ReceivedBytes += share * sample.ReceivedBytes
		t.DiskBusySeconds += share * sample.DiskBusySeconds
		for program, seconds := range sample.ProgramSeconds {
			t.ProgramSeconds[program] += share * seconds
		}
	}
}

// operation is one sample of a series, on the absolute timeline.
type operation struct {
	start   time.Time
	latency time.Duration
}

func (o operation) getEnd() time.Time { return o.start.Add(o.latency) }

func listOperations(report *measure.Report, seriesName string) []operation {
	index := slices.IndexFunc(report.Series, func(series *measure.Series) bool { return series.Name == seriesName })
	if index < 0 {
		return nil
	}
	series := report.Series[index]
	operations := make([]operation, len(series.StartMilliseconds))
	for index, start := range series.StartMilliseconds {
		operations[index] = operation{
			report.Origin.Add(time.Duration(start) * time.Millisecond),
			time.Duration(series.LatencyMicroseconds[index]) * time.Microsecond,
		}
	}
	return operations
}
