package layer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// latencies collects durations by name, and reports their percentiles.
type latencies struct {
	mutex   sync.Mutex
	samples map[string][]time.Duration
}

func (l *latencies) measure(name string, run func() error) error {
	start := time.Now()
	err := run()
	l.add(name, time.Since(start))
	return err
}

func (l *latencies) add(name string, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.samples == nil {
		l.samples = map[string][]time.Duration{}
	}
	l.samples[name] = append(l.samples[name], duration)
}

func (l *latencies) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, samples := range l.samples {
		slices.Sort(samples)
		for _, percentile := range []int{50, 99} {
			b.ReportMetric(
				samples[len(samples)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile),
			)
		}
	}
}

func createManyFiles(directory string, count int, data []byte) error {
	for index := range count {
		parent := fmt.Sprintf("%s/%d/%d", directory, index/2000, index/20%100)
		if index%20 == 0 {
			if err := os.MkdirAll(parent, 0o755); err != nil {
				return err
			}
		}
		if err := os.WriteFile(fmt.Sprint(parent, "/", index%20), data, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) commitCapture(options CaptureOptions) error {
	captured, err := f.layer.Capture(context.Background(), options)
	if err == nil {
		captured.Commit()
		captured.Close()
	}
	return err
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkForks mounts 500 layers at 33 a second, restarts the manager under them, and removes them.
func BenchmarkForks(b *testing.B) {
	const layerCount = 500
	ctx := context.Background()
	var timings latencies
	for b.Loop() {
		f := newFixture(b, nil)
		f.startManager()
		heapBytes := getHeapBytes()
		var forks errgroup.Group
		arrivals := time.NewTicker(30 * time.Millisecond)
		for range layerCount {
			<-arrivals.C
			target, err := os.Open(createDirectory(b))
			require.NoError(b, err)
			forks.Go(func() error {
				var layer *Layer
				if err := timings.measure("create", func() (err error) {
					layer, err = f.manager.Create(ctx, rand.Text(), CreateOptions{})
					return err
				}); err != nil {
					return err
				}
				return errors.Join(timings.measure("mount",
					func() error { return layer.Mount(ctx, f.getLower(), target, false) }), target.Close())
			})
		}
		require.NoError(b, forks.Wait())
		b.ReportMetric((getHeapBytes()-heapBytes)/layerCount, "heap-B/layer")
		cpuTime := getCPUTime()
		time.Sleep(2 * time.Second)
		b.ReportMetric((getCPUTime()-cpuTime).Seconds()/2*100, "idle-cpu-%")

		f.stopManager()
		require.NoError(b, timings.measure("restart", func() error {
			f.startManager()
			ids, err := f.manager.List()
			for _, id := range ids {
				_, openErr := f.manager.Open(ctx, id)
				err = errors.Join(err, openErr)
			}
			return err
		}))
		for _, layer := range f.manager.listOpenLayers() {
			require.NoError(b, timings.measure("destroy", layer.Destroy))
		}
	}
	timings.report(b)
}

// BenchmarkLifecycle runs one short job after another. Its CPU time includes the deletion.
func BenchmarkLifecycle(b *testing.B) {
	ctx := context.Background()
	f := newFixture(b, nil)
	f.startManager()
	var timings latencies
	cpuTime := getCPUTime()
	for b.Loop() {
		time.Sleep(20 * time.Millisecond)
		require.NoError(b, timings.measure("create", func() (err error) {
			f.layer, err = f.manager.Create(ctx, rand.Text(), CreateOptions{})
			return err
		}))
		require.NoError(b, timings.measure("mount", func() error { return f.mount(false) }))
		f.writeFile("file", "data")
		require.NoError(b, timings.measure("unmount", func() error { return f.layer.TryDetach(ctx) }))
		require.NoError(b, timings.measure("destroy", f.layer.Destroy))
	}
	b.ReportMetric((getCPUTime()-cpuTime).Seconds()*1000/float64(b.N), "cpu-ms/job")
	timings.report(b)
}

// BenchmarkCapture captures three edited files in a layer that holds many saved ones.
func BenchmarkCapture(b *testing.B) {
	for _, fileCount := range []int{20, 200000} {
		b.Run(fmt.Sprint("saved=", fileCount), func(b *testing.B) {
			f := startFixture(b, nil)
			var timings latencies
			takeCapture := func(name string, options CaptureOptions) {
				require.NoError(b, timings.measure(name, func() error { return f.commitCapture(options) }))
			}
			require.NoError(b, createManyFiles(f.root, fileCount, nil))
			heapBytes := getHeapBytes()
			takeCapture("first", CaptureOptions{})
			heapBytes = getHeapBytes() - heapBytes
			takeCapture("full", CaptureOptions{FullScan: true})
			for attempt := uint64(1); b.Loop(); attempt++ {
				for index := range 3 {
					f.writeFile(fmt.Sprint("0/0/", index), rand.Text())
				}
				var captured *Capture
				require.NoError(b, timings.measure("edit", func() (err error) {
					captured, err = f.layer.Capture(context.Background(), CaptureOptions{})
					return err
				}))
				require.NoError(b, timings.measure("sync", func() error {
					return f.layer.SyncCapture(captured, attempt)
				}))
				captured.Commit()
				captured.Close()
				takeCapture("unchanged", CaptureOptions{})
			}
			b.ReportMetric(heapBytes/float64(fileCount), "heap-B/file")
			timings.report(b)
		})
	}
}

// BenchmarkWriterStall reports the longest write of a logger during each capture.
func BenchmarkWriterStall(b *testing.B) {
	for _, interval := range []time.Duration{10 * time.Millisecond, 0} {
		b.Run(fmt.Sprint("interval=", interval), func(b *testing.B) { measureWriterStall(b, interval) })
	}
}

func measureWriterStall(b *testing.B, interval time.Duration) {
	f := startFixture(b, nil)
	writer := f.startCounter(newChildCommand("write-counters", "pwrite", f.root, interval.String()))
	var timings latencies
	for b.Loop() {
		time.Sleep(200 * time.Millisecond) // A pause soon after another could skip the kernel's RCU grace periods.
		f.writeFile("edited", rand.Text())
		writer.readProgress()
		require.NoError(b, timings.measure("capture", func() error {
			return f.commitCapture(CaptureOptions{})
		}))
		_, stall := writer.readProgress()
		timings.add("stall", stall)
	}
	timings.report(b)
}

// BenchmarkReadOnlySwitch switches a layer of freshly written files, with and without an open writer.
func BenchmarkReadOnlySwitch(b *testing.B) {
	ctx := context.Background()
	for _, fileCount := range []int{100, 200000} {
		b.Run(fmt.Sprint("files=", fileCount), func(b *testing.B) {
			var timings latencies
			for b.Loop() {
				f := startFixture(b, nil)
				switchLayer := func(name string) {
					require.NoError(b, timings.measure(name, func() error { return f.layer.SetReadOnly(ctx) }))
					require.NoError(b, timings.measure(name+"-undo", func() error { return f.layer.SetWritable(ctx) }))
				}
				require.NoError(b, createManyFiles(f.root, fileCount, fillBlock[:1024]))
				log := f.openFile("log", os.O_WRONLY|os.O_CREATE)
				estimate, _ := f.layer.EstimateReadOnlyDuration()
				timings.add("estimate", estimate)
				switchLayer("flags")
				require.NoError(b, log.Close())
				switchLayer("superblock")
				require.NoError(b, f.layer.Destroy())
			}
			timings.report(b)
		})
	}
}

// BenchmarkCreateFiles creates 20,000 files of 4 KiB, which shows what the volume and its hints cost a job.
func BenchmarkCreateFiles(b *testing.B) {
	var timings latencies
	for b.Loop() {
		createFiles := func(name, directory string) {
			require.NoError(b, timings.measure(name, func() error {
				return createManyFiles(directory, 20000, fillBlock[:4096])
			}))
		}
		createFiles("host", createDirectory(b))
		for name, isWatched := range map[string]bool{"layer": true, "unwatched": false} {
			f := newFixture(b, nil)
			f.startManager()
			if !isWatched {
				f.disableNotification()
			}
			f.createLayer(CreateOptions{})
			createFiles(name, f.root)
			require.NoError(b, f.layer.Destroy())
		}
	}
	timings.report(b)
}
