package layer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/layer/shared"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// job is a mounted layer of either design.
type job struct {
	root    string
	capture func(context.Context, CaptureOptions) (*Capture, error)
	sync    func(attempt uint64, paths []string) error
	destroy func() error
}

type design func(target *os.File) (*job, error)

func startVolumeDesign(f *fixture) design {
	return func(target *os.File) (*job, error) {
		layer, err := f.manager.Create(context.Background(), rand.Text(), CreateOptions{RootMode: 0o755})
		if err != nil {
			return nil, err
		}
		syncLayer := func(attempt uint64, _ []string) error { return layer.Sync(attempt) }
		return &job{target.Name(), layer.Capture, syncLayer, layer.Destroy}, layer.Mount(context.Background(), f.lower, target, false)
	}
}

// startSharedDesign uses a filesystem with ext4's default layout and journal, on the same kind of loop device.
func startSharedDesign(f *fixture) design {
	path := createDirectory(f) + "/shared"
	runCommand(f, "mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", path, "64G")
	opened, err := volume.Open(context.Background(), path)
	require.NoError(f, err)
	f.Cleanup(opened.Close)
	filesystem := &shared.Filesystem{Volume: opened, SpoolDirectory: createDirectory(f)}
	return func(target *os.File) (*job, error) {
		layer, err := filesystem.Create(context.Background(), rand.Text(), f.lower, target)
		if err != nil {
			return nil, err
		}
		return &job{target.Name(), layer.Capture, layer.Sync, layer.Destroy}, nil
	}
}

// BenchmarkDesigns starts 20 agent jobs a second. Each edits three files and checkpoints, four times. One in eight
// also keeps a database of 8 MiB open, which makes its checkpoints freeze. Beside them run either no build jobs,
// or two that write 10,000 files of 16 KiB again and again.
func BenchmarkDesigns(b *testing.B) {
	for _, buildCount := range []int{0, 2} {
		for _, name := range []string{"volume", "shared"} {
			b.Run(fmt.Sprintf("builds=%d/%s", buildCount, name), func(b *testing.B) {
				f := newFixture(b, map[string]string{"src/0": "0", "src/1": "1", "src/2": "2"})
				f.config.PoolSize = 0
				f.startManager()
				run := &designRun{f: f, create: map[string]func(*fixture) design{"volume": startVolumeDesign, "shared": startSharedDesign}[name](f)}
				for b.Loop() {
					run.runJobs(buildCount)
				}
				run.timings.report(b)
			})
		}
	}
}

type designRun struct {
	f       *fixture
	create  design
	timings latencies
}

func (r *designRun) runJobs(buildCount int) {
	var agents, builds errgroup.Group
	var isDone atomic.Bool
	for range buildCount {
		builds.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = r.runJob("build", func(started *job) error {
					return r.timings.measure("build", func() error { return createManyFiles(started.root, 10000, fillBlock[:16<<10]) })
				})
			}
			return err
		})
	}
	arrivals := time.NewTicker(50 * time.Millisecond)
	for index := range 160 {
		<-arrivals.C
		agents.Go(func() error {
			return r.runJob("agent", func(started *job) error { return r.runAgent(started, index%8 == 0) })
		})
	}
	err := agents.Wait()
	isDone.Store(true)
	require.NoError(r.f, errors.Join(err, builds.Wait()))
}

func (r *designRun) runJob(kind string, run func(*job) error) error {
	target, err := os.Open(createDirectory(r.f))
	if err != nil {
		return err
	}
	var started *job
	err = r.timings.measure(kind+"-fork", func() (err error) {
		started, err = r.create(target)
		return err
	})
	if err = errors.Join(err, target.Close()); err != nil {
		return err
	}
	return errors.Join(run(started), r.timings.measure(kind+"-discard", started.destroy))
}

func (r *designRun) runAgent(started *job, hasDatabase bool) error {
	paths := []string{"src/0", "src/1", "src/2"}
	database, err := os.Create(started.root + "/database")
	if err != nil {
		return err
	}
	defer database.Close() //nolint:errcheck // The layer is discarded.
	name, syncedPaths := "checkpoint", paths
	if hasDatabase {
		name, syncedPaths, err = "checkpoint-database", append(paths, "database"), database.Truncate(8<<20)
	}
	for attempt := uint64(1); attempt <= 4 && err == nil; attempt++ {
		time.Sleep(100 * time.Millisecond)
		editErr := r.timings.measure("edit", func() (err error) {
			for _, path := range paths {
				err = errors.Join(err, os.WriteFile(started.root+"/"+path, fillBlock[:4096], 0o644))
			}
			if hasDatabase && err == nil {
				_, err = database.WriteAt(fillBlock, 0)
			}
			return err
		})
		err = errors.Join(editErr, r.timings.measure(name, func() error {
			captured, err := started.capture(context.Background(), CaptureOptions{})
			if err != nil {
				return err
			}
			captured.Commit()
			captured.Close()
			return started.sync(attempt, syncedPaths)
		}))
	}
	return err
}
