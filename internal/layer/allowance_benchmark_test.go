package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/backing"
)

// writeInBulk writes byteCount bytes in calls of 1 MiB. It retries after ENOSPC, and reports whether it had to.
func writeInBulk(file *os.File, byteCount int) (wasRefused bool, err error) {
	block := make([]byte, 1<<20)
	for byteCount > 0 {
		writtenBytes, err := file.Write(block)
		if byteCount -= writtenBytes; errors.Is(err, unix.ENOSPC) {
			wasRefused = true
			time.Sleep(time.Millisecond)
		} else if err != nil {
			return wasRefused, err
		}
	}
	return wasRefused, nil
}

// BenchmarkBulkWrites writes at full speed in a few of many layers, and counts the writers that got ENOSPC.
func BenchmarkBulkWrites(b *testing.B) {
	const roundCount, concurrentCount = 6, 16
	for _, layerCount := range []int{67, 500} {
		b.Run(fmt.Sprint("layers=", layerCount), func(b *testing.B) {
			var timings latencies
			var refusedCount atomic.Int64
			for b.Loop() {
				f := newFixture(b, nil)
				f.config.PoolSize = 0
				hostFreeBytes, _ := backing.MeasureFilesystem(f.lower)
				f.start(CreateOptions{})
				idle := f.addLayers(layerCount - roundCount - 1)
				time.Sleep(2 * time.Second)
				remainingBytes, _ := backing.MeasureFilesystem(f.lower)
				b.ReportMetric(float64(hostFreeBytes-remainingBytes)/(1<<30), "held-GiB")
				measureWrites := func(name string, fixtures []*fixture, byteCount int, delay time.Duration) {
					var writers errgroup.Group
					for _, writer := range fixtures {
						file := writer.openFile("large", os.O_WRONLY|os.O_CREATE)
						writers.Go(func() error {
							time.Sleep(delay)
							return errors.Join(timings.measure(name, func() error {
								wasRefused, err := writeInBulk(file, byteCount)
								if wasRefused {
									b.Log("ENOSPC:", name, refusedCount.Add(1))
								}
								return err
							}), file.Close())
						})
					}
					require.NoError(b, writers.Wait())
					for _, writer := range fixtures {
						require.NoError(b, errors.Join(os.Remove(writer.getPath("large")), writer.layer.Sync(1)))
					}
				}
				for round := range roundCount {
					measureWrites("forked-512MiB", f.addLayers(1), 512<<20, 0)
					measureWrites("idle-512MiB", idle[round:][:1], 512<<20, 1200*time.Millisecond)
				}
				measureWrites("concurrent-128MiB", idle[roundCount:][:concurrentCount], 128<<20, 0)
				require.NoError(b, f.layer.Unmount(context.Background()))
			}
			timings.report(b)
			b.ReportMetric(float64(refusedCount.Load()), "refused-writers")
		})
	}
}

// BenchmarkStalledGuard measures for how long a writer at full speed in an idle layer can do without the guard.
func BenchmarkStalledGuard(b *testing.B) {
	for _, layerCount := range []int{67, 500} {
		b.Run(fmt.Sprint("layers=", layerCount), func(b *testing.B) {
			var timings latencies
			for b.Loop() {
				f := newFixture(b, nil)
				f.start(CreateOptions{})
				idle := f.addLayers(layerCount - 1)
				time.Sleep(2 * time.Second)
				f.manager.guard.limitMutex.Lock()
				var err error
				for _, writer := range idle[:5] {
					err = errors.Join(err, timings.measure("until-ENOSPC", func() error {
						_, err := appendUntilRefused(writer.openFile("large", os.O_WRONLY|os.O_CREATE))
						return err
					}))
				}
				f.manager.guard.limitMutex.Unlock()
				require.NoError(b, err)
			}
			timings.report(b)
		})
	}
}
