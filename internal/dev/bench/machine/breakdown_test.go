package machine_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/machine"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// writeResults describes a host with two processors. Its first job takes a second, in which the machine is busy, and
// each of the other 99 takes 100 ms, while it is idle.
func writeResults(t *testing.T) string {
	directory := t.TempDir()
	origin := time.Unix(1_900_000_000, 0)
	report := &measure.Report{Origin: origin}
	report.RecordLatency("first_job.ready", origin, time.Second, nil)
	for index := range 100 {
		start, latency := origin.Add(time.Duration(index)*time.Second), 100*time.Millisecond
		if index == 0 {
			latency = time.Second
		}
		report.RecordLatency("ready", start, latency, nil)
		report.RecordLatency("fork", start, 10*time.Millisecond, nil)
		report.RecordLatency("read_running", start, 20*time.Millisecond, nil)
		report.RecordLatency("read_runnable", start, latency*3/10, nil)
	}
	var samples, usage bytes.Buffer
	require.NoError(t, report.WriteSamples(&samples))
	busy := machine.Usage{BusySeconds: 2, ProgramSeconds: map[string]float64{"tine host": 1.5}, ReceivedBytes: 8e6}
	for _, sample := range []machine.Sample{
		{Usage: busy, Start: origin, End: origin.Add(time.Second)},
		{Usage: machine.Usage{IdleSeconds: 400}, Start: origin.Add(time.Second), End: origin.Add(201 * time.Second)},
	} {
		require.NoError(t, json.NewEncoder(&usage).Encode(sample))
	}
	for name, content := range map[string]string{
		"role": "host\n", "fresh.0.samples": samples.String(), "machine.jsonl": usage.String() + `{"busy_sec`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func TestBreakdownAttributesTheSlowestJobs(t *testing.T) {
	results, err := machine.ReadResults(writeResults(t), "fresh")
	require.NoError(t, err)
	var tables strings.Builder
	require.NoError(t, machine.WriteBreakdown(&tables, []*machine.Results{results}))
	for _, row := range []string{
		"| ready | 100 | 100 / 100 / 100 / 1000 | 1000 / 1000 / 1000 | 99100 / 99100 / 99100 |",
		"| fastest 90% | 100 | 10% | 20% | 30% | 40% | 0% |",
		"| slowest 1% | 1000 | 1% | 2% | 30% | 67% | 100% | 100% | 1 |",
		`| host, whole run | 1% | "tine host" 1% | 0% | 0% | 99% |`,
		`| host, during the slowest 1% | 100% | "tine host" 75% | 0% | 0% | 0% | 0% | 0.0; 8.0 |`,
	} {
		require.Contains(t, tables.String(), row)
	}
}

func TestBreakdownRejectsAnUnknownBenchmark(t *testing.T) {
	results, err := machine.ReadResults(writeResults(t), "wiped")
	require.NoError(t, err)
	require.ErrorIs(t, machine.WriteBreakdown(io.Discard, []*machine.Results{results}), errcode.NotFound)
}

func TestMonitorAttributesTimeToThisProgram(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	defer func() { require.NoError(t, reader.Close()) }()
	go func() { writer.CloseWithError(machine.Monitor(ctx, writer)) }()
	go func() {
		for ctx.Err() == nil {
			runtime.Gosched()
		}
	}()
	var sample machine.Sample
	for decoder := json.NewDecoder(reader); sample.ProgramSeconds[filepath.Base(os.Args[0])] == 0; {
		require.NoError(t, decoder.Decode(&sample))
	}
	require.Positive(t, sample.BusySeconds)
	require.True(t, sample.End.After(sample.Start))
}
