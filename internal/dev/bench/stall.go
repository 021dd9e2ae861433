package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Stall measures how long a checkpoint delays a process that keeps writing. For each checkpoint it records the longest
// write during it, and as a control the longest write in an equally long interval with no checkpoint.
type Stall struct {
	CheckpointCount int
	// WriteInterval is the writer's pause between two appends.
	WriteInterval time.Duration
}

// appender appends numbered records to one file, opening and closing it each time.
type appender struct {
	path         string
	recordCount  atomic.Int64
	longestWrite atomic.Int64
	// err is read only once the writer has stopped.
	err error
}

const appendedFileName = "tine-bench.log"

func formatRecord(number int64) []byte { return fmt.Appendf(nil, "record %012d\n", number) }

func (s *Stall) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	m, err := r.fork(ctx, source.coldHosts[0], source.ref, nil)
	if err != nil {
		return err
	}
	writer := &appender{path: filepath.Join(m.path, appendedFileName)}
	if err := writer.appendRecord(); err != nil {
		return err
	}
	r.announcePhase("making %d checkpoints under a writer", s.CheckpointCount)
	r.DeclarePrimarySeries("checkpoint", "writer_stall", "control.writer_stall")
	stopWriting := startLoop(ctx, func(ctx context.Context) {
		if writer.err == nil {
			writer.err = writer.appendRecord()
		}
		_ = measure.SleepUntil(ctx, time.Now().Add(s.WriteInterval)) // startLoop checks ctx.
	})
	refs, minRecordCounts := s.runCheckpoints(ctx, r, m, writer)
	stopWriting()
	if writer.err != nil {
		return writer.err
	}
	return runBounded(ctx, len(refs), func(ctx context.Context, index int) error {
		reader := chooseOtherHost(r.hosts, m.host)
		r.inspectSnapshot(ctx, reader, refs[index], func(_ context.Context, root string) error {
			return checkRecords(filepath.Join(root, appendedFileName), minRecordCounts[index])
		})
		return nil
	})
}

// runCheckpoints returns each acknowledged checkpoint, and the number of records whose writes ended before its call.
func (s *Stall) runCheckpoints(
	ctx context.Context, r *run, m *mount, writer *appender,
) (refs []string, minRecordCounts []int64) {
	for count := 0; count < s.CheckpointCount && ctx.Err() == nil; count++ {
		start := time.Now()
		recordCount := writer.recordCount.Load()
		_ = r.recordCall(ctx, "checkpoint", func(ctx context.Context) error { // The report has the error.
			result, err := m.createCheckpoint(ctx)
			if err == nil {
				refs = append(refs, formatRef(result.GetCheckpoint()))
				minRecordCounts = append(minRecordCounts, recordCount)
			}
			return err
		})
		// A write that the checkpoint blocked reports its latency only when it ends, so each interval has a margin.
		interval := time.Since(start) + 10*time.Millisecond
		for index, series := range []string{"writer_stall", "control.writer_stall"} {
			if measure.SleepUntil(ctx, start.Add(time.Duration(index+1)*interval)) == nil {
				r.RecordLatency(series, start, time.Duration(writer.longestWrite.Swap(0)), nil)
			}
		}
	}
	return refs, minRecordCounts
}

func (a *appender) appendRecord() error {
	start := time.Now()
	file, err := os.OpenFile(a.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(formatRecord(a.recordCount.Load()))
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	a.recordCount.Add(1)
	for latency := int64(time.Since(start)); ; {
		if longest := a.longestWrite.Load(); latency <= longest || a.longestWrite.CompareAndSwap(longest, latency) {
			return nil
		}
	}
}

func checkRecords(path string, minRecordCount int64) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var expected []byte
	for number := int64(0); number < minRecordCount || len(expected) < len(content); number++ {
		expected = append(expected, formatRecord(number)...)
	}
	// A racing write may be cut at a page boundary, so the content need only be a prefix of the records.
	if !bytes.HasPrefix(expected, content) || int64(len(content)) < minRecordCount*int64(len(formatRecord(0))) {
		return newWrongResultError(
			"%s has %d bytes, which are not the first %d or more records", path, len(content), minRecordCount,
		)
	}
	return nil
}
