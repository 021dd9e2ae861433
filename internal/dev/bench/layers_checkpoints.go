package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

const (
	counterFileCount = 100
	// checkpointGap keeps one checkpoint from finding the kernel's state as the previous one left it.
	checkpointGap = 30 * time.Millisecond
)

// recordStalls makes checkpoints while write is called without end, and records the longest call during each of them,
// and during the gap before it. check gets a mount of the last checkpoint.
func (l *layerRun) recordStalls(
	ctx context.Context, m *mount, name string, count int, write func() error, check func(root string) error,
) (err error) {
	var longest atomic.Int64
	var writeErr error
	stopWriting := startLoop(ctx, func(context.Context) {
		start := time.Now()
		if writeErr == nil {
			writeErr = write()
		}
		longest.Store(max(longest.Load(), int64(time.Since(start))))
	})
	var ref string
	for ; count > 0 && err == nil; count-- {
		err = measure.SleepUntil(ctx, time.Now().Add(checkpointGap))
		start := time.Now()
		l.RecordLatency(l.prefix+name+".control_stall", start, time.Duration(longest.Swap(0)), nil)
		err = errors.Join(err, l.recordCall(ctx, l.prefix+name+".checkpoint", func(ctx context.Context) error {
			result, err := m.createCheckpoint(ctx)
			ref = formatRef(result.GetCheckpoint())
			return err
		}), measure.SleepUntil(ctx, time.Now().Add(5*time.Millisecond))) // A write reports its latency when it ends.
		l.RecordLatency(l.prefix+name+".stall", start, time.Duration(longest.Swap(0)), nil)
	}
	stopWriting()
	err = errors.Join(err, writeErr)
	if err == nil {
		l.inspectSnapshot(ctx, l.host, ref, func(_ context.Context, root string) error { return check(root) })
	}
	return err
}

// measureBusyWriter stores a counter in open files in turn. At any instant the values fall with the index, by at most
// 1.
func (l *layerRun) measureBusyWriter(ctx context.Context) error {
	l.announcePhase("making checkpoints under a writer that never pauses")
	return l.inFork(ctx, func(m *mount) error {
		var files []*os.File
		for index := range counterFileCount {
			file, err := os.Create(filepath.Join(m.path, fmt.Sprint("counter", index)))
			if err != nil {
				return err
			}
			defer file.Close() //nolint:errcheck // The fork is discarded.
			files = append(files, file)
		}
		storeCount := 0
		return l.recordStalls(ctx, m, "busy_writer", l.SampleCount, func() error {
			_, err := files[storeCount%counterFileCount].WriteAt(fmt.Appendf(nil, "%012d", storeCount/counterFileCount),
				0)
			storeCount++
			return err
		}, checkCounters)
	})
}

func checkCounters(root string) error {
	var values []int
	for index := range counterFileCount {
		text, err := os.ReadFile(filepath.Join(root, fmt.Sprint("counter", index)))
		if err != nil {
			return err
		}
		value, err := strconv.Atoi(string(text))
		values = append(values, value)
		if err != nil || value > values[max(index-1, 0)] || value < values[0]-1 {
			return newWrongResultError("the counters %v are not those of one instant", values)
		}
	}
	return nil
}

func (l *layerRun) measureGrowingLog(ctx context.Context) error {
	l.announcePhase("making checkpoints of an open, growing log of %d bytes", l.LogBytes)
	for name, flags := range map[string]int{"appended_log": os.O_APPEND, "sequential_log": 0} {
		err := l.inFork(ctx, func(m *mount) error {
			path := filepath.Join(m.path, "log")
			writeErr := writeLargeFile(path, l.LogBytes, true)
			file, openErr := os.OpenFile(path, os.O_WRONLY|flags, 0)
			_, seekErr := file.Seek(l.LogBytes, 0)
			if err := errors.Join(writeErr, openErr, seekErr); err != nil {
				return err
			}
			defer os.Remove(path) //nolint:errcheck // It returns the space at once.
			defer file.Close()    //nolint:errcheck // The fork is discarded.
			var number int64
			return l.recordStalls(ctx, m, name, l.RepeatCount, func() error {
				time.Sleep(time.Millisecond)
				_, err := file.Write(formatRecord(number))
				number++
				return err
			}, func(root string) error { return checkLastRecord(filepath.Join(root, "log"), l.LogBytes) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func checkLastRecord(path string, prefixBytes int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // It is only read.
	size, seekErr := file.Seek(0, 2)
	actual := formatRecord(0)
	_, readErr := file.ReadAt(actual, size-int64(len(actual)))
	if expected := formatRecord((size-prefixBytes)/int64(len(actual)) - 1); string(actual) != string(expected) {
		mismatchErr := newWrongResultError("%s ends with %q, expected %q", path, actual, expected)
		return errors.Join(mismatchErr, seekErr, readErr)
	}
	return nil
}

// measureNeighbours times checkpoints of three edits, alone and while another fork works.
func (l *layerRun) measureNeighbours(ctx context.Context) error {
	l.announcePhase("making checkpoints beside other jobs")
	build := func(directory string) error {
		return errors.Join(createSmallFiles(directory+"/objects", l.NewFileCount/10+1),
			writeLargeFile(directory+"/program", l.WriteBytes/16, false))
	}
	for _, neighbour := range []struct {
		name string
		work func(ctx context.Context, directory string) error
	}{
		{"idle", func(context.Context, string) error {
			time.Sleep(checkpointGap)
			return nil
		}},
		{"build", func(_ context.Context, path string) error {
			return errors.Join(build(path), os.RemoveAll(path+"/objects"), os.Remove(path+"/program"))
		}},
		{"discard", func(ctx context.Context, _ string) error {
			return l.inFork(ctx, func(m *mount) error { return build(m.path) })
		}},
		{"fsync", func(_ context.Context, path string) error { return writeLargeFile(path+"/synced", 1<<20, true) }},
	} {
		series := l.prefix + "beside_" + neighbour.name + ".checkpoint"
		if neighbour.name != "idle" {
			l.AddRatio(series+".p99", l.prefix+"beside_idle.checkpoint.p99")
		}
		err := l.inFork(ctx, func(other *mount) (workErr error) {
			stopWorking := startLoop(ctx, func(context.Context) {
				if workErr == nil {
					workErr = neighbour.work(ctx, other.path)
				}
			})
			err := l.inFork(ctx, func(m *mount) error { return l.recordEditCheckpoints(ctx, m, series) })
			stopWorking()
			return errors.Join(err, workErr)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *layerRun) recordEditCheckpoints(ctx context.Context, m *mount, series string) (err error) {
	for count := 0; count < l.SampleCount && err == nil; count++ {
		for index := range 3 {
			err = errors.Join(err,
				os.WriteFile(filepath.Join(m.path, fmt.Sprint("edited", index)), []byte(l.generateName()), 0o644))
		}
		err = errors.Join(err, l.recordCall(ctx, series, func(ctx context.Context) error {
			_, err := m.createCheckpoint(ctx)
			return err
		}), measure.SleepUntil(ctx, time.Now().Add(checkpointGap)))
	}
	return err
}
