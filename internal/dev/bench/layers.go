package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
)

const (
	layerFreeBytesMetric = "tine_layer_free_bytes"
	layerUsedBytesMetric = "tine_layer_used_bytes"
	cpuSecondsMetric     = "process_cpu_seconds_total"
	// lifecycleInterval separates the timed forks, as 33 a second on one host do.
	lifecycleInterval = 30 * time.Millisecond
)

// Layers measures a job's own writes, and what mounts cost, among each of MountCounts mounts on one host. The baseline
// is a plain directory on a journaled ext4 filesystem. The host must be on this machine.
type Layers struct {
	MountCounts []int
	// PlainDirectory is on the baseline's filesystem. If it is empty, the run makes one in an image in its directory.
	PlainDirectory string
	// The sizes are lowered to a third of the host's free space.
	WriteBytes, AllocationBytes, LogBytes int64
	// NewFileCount files are created, and EditedFileCount files of the snapshot get new attributes.
	NewFileCount, EditedFileCount int
	// SampleCount is the length of each series with a p99. BurstCount forks arrive at once.
	RepeatCount, SampleCount, BurstCount int
	IdleDuration                         time.Duration
}

// layerRun is the state of Layers among one number of mounts. The names of its series start with prefix.
type layerRun struct {
	*run
	Layers
	host   *host
	source *source
	prefix string
}

func (s *Layers) execute(ctx context.Context, r *run) (err error) {
	l := &layerRun{run: r, Layers: *s, host: r.hosts[0]}
	l.source, err = r.prepareSource(ctx, true)
	if err != nil {
		return err
	}
	current, err := l.host.scrapeMetrics(ctx)
	if err != nil {
		return err
	}
	sizes := map[string]*int64{"write_bytes": &l.WriteBytes, "allocation_bytes": &l.AllocationBytes,
		"log_bytes": &l.LogBytes}
	for name, size := range sizes {
		*size = min(*size, int64(current[layerFreeBytesMetric])/3)
		r.AddMaximum(name, float64(*size))
	}
	if l.PlainDirectory == "" {
		l.PlainDirectory = r.generateScratchPath()
		defer unix.Unmount(l.PlainDirectory, unix.MNT_DETACH) //nolint:errcheck // It may not be mounted.
		if err := l.mountPlainFilesystem(ctx); err != nil {
			return err
		}
		r.AddNote("the plain directory is on a journaled ext4 filesystem on a loop device with direct I/O")
	}
	l.prefix = "among_0."
	if err := l.measureIdleMounts(ctx, 0); err != nil {
		return err
	}
	mountCount := 0
	for _, count := range s.MountCounts {
		l.prefix = fmt.Sprintf("among_%d.", count)
		if err := l.measureIdleMounts(ctx, count-mountCount); err != nil {
			return err
		}
		mountCount = max(mountCount, count)
		if err := l.measureBareLifecycle(ctx, count); err != nil {
			return err
		}
		for _, step := range []func(context.Context) error{
			l.measureLifecycle, l.measureSpace, l.measureWrites, l.measureBusyWriter, l.measureGrowingLog,
			l.measureNeighbours,
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *layerRun) mountPlainFilesystem(ctx context.Context) error {
	const script = `fallocate -l "$1" "$0.img"; mkdir "$0"
		mkfs.ext4 -q -b 4096 -m 0 -N "$2" -J size=64 -E nodiscard,lazy_itable_init=1,lazy_journal_init=1 "$0.img"
		device=$(losetup --find --show --direct-io=on "$0.img"); trap 'losetup --detach "$device"' EXIT
		mount -o noatime,noinit_itable "$device" "$0"`
	// ext4 starts writeback early once dirty data is half of the free space.
	imageBytes := min(3*l.WriteBytes, l.WriteBytes+l.AllocationBytes/2) + int64(l.NewFileCount+l.EditedFileCount)<<14 +
		256<<20
	_, err := runCommand(ctx, "", nil, "sh", "-ec", script, l.PlainDirectory, fmt.Sprint(imageBytes),
		fmt.Sprint(4*(l.NewFileCount+l.EditedFileCount)+4096))
	return err
}

// inFork calls use with a new fork, and discards that.
func (l *layerRun) inFork(ctx context.Context, use func(m *mount) error) error {
	m, err := l.fork(ctx, l.host, l.source.ref, nil)
	if err != nil {
		return err
	}
	return errors.Join(use(m), l.discard(ctx, m))
}

func (l *layerRun) measureIdleMounts(ctx context.Context, addedCount int) error {
	l.announcePhase("%s: adding %d idle mounts", strings.TrimSuffix(l.prefix, "."), addedCount)
	var samples [3]metrics
	var errs [4]error
	_ = measure.SleepUntil(ctx, time.Now().Add(l.IdleDuration/4)) // Earlier discards finish meanwhile.
	samples[0], errs[0] = l.host.scrapeMetrics(ctx)
	errs[3] = runBounded(ctx, addedCount, func(ctx context.Context, _ int) error {
		_, err := l.fork(ctx, l.host, l.source.ref, nil)
		return err
	})
	_ = measure.SleepUntil(ctx, time.Now().Add(l.IdleDuration/4)) // The next call checks ctx.
	samples[1], errs[1] = l.host.scrapeMetrics(ctx)
	_ = measure.SleepUntil(ctx, time.Now().Add(l.IdleDuration))
	samples[2], errs[2] = l.host.scrapeMetrics(ctx)
	addedBytes := samples[1][layerUsedBytesMetric] - samples[0][layerUsedBytesMetric]
	l.AddMaximum(l.prefix+"idle_bytes_per_mount", addedBytes/float64(max(addedCount, 1)))
	l.AddMaximum(l.prefix+"headroom_bytes", samples[2]["tine_layer_headroom_bytes"])
	l.AddMaximum(l.prefix+"idle_cpu_percent",
		100*(samples[2][cpuSecondsMetric]-samples[1][cpuSecondsMetric])/l.IdleDuration.Seconds())
	return errors.Join(errs[:]...)
}

// measureBareLifecycle times layers without the control service, in a manager of this process that has idleCount
// others.
func (l *layerRun) measureBareLifecycle(ctx context.Context, idleCount int) (err error) {
	l.announcePhase("creating and discarding layers")
	directory := l.generateScratchPath()
	manager, err := layer.NewManager(ctx, layer.Config{Directory: directory, MaxHeadroomBytes: 128 << 20})
	if err != nil {
		return err
	}
	var layers []*layer.Layer
	defer func() {
		for _, idle := range layers {
			err = errors.Join(err, idle.Destroy())
		}
		err = errors.Join(err, manager.Close(), os.RemoveAll(directory))
	}()
	for index := 0; index < idleCount+l.SampleCount && err == nil; index++ {
		id := l.generateName()
		path := filepath.Join(directory, id)
		mkdirErr := os.Mkdir(path, 0o700)
		target, openErr := os.Open(path)
		start := time.Now()
		created, createErr := manager.Create(ctx, id, layer.CreateOptions{RootMode: 0o700})
		err = errors.Join(mkdirErr, openErr, createErr)
		if err == nil {
			layers = append(layers, created)
			err = created.Mount(ctx, layer.Lower{Lower: overlay.Lower{Path: l.source.directory}}, target, false)
		}
		if index >= idleCount {
			l.Record(l.prefix+"layer.create_and_mount", start, err)
		}
		err = errors.Join(err, target.Close())
		if err == nil && index >= idleCount {
			layers = layers[:idleCount]
			err = errors.Join(os.WriteFile(filepath.Join(path, "edited"), []byte(id), 0o600),
				l.RecordCall(l.prefix+"layer.discard", created.Destroy), measure.SleepUntil(ctx,
					start.Add(lifecycleInterval)))
		}
	}
	return err
}

func (l *layerRun) measureLifecycle(ctx context.Context) (err error) {
	for count := 0; count < l.SampleCount && err == nil; count++ {
		start := time.Now()
		m, forkErr := l.fork(ctx, l.host, l.source.ref, nil)
		l.Record(l.prefix+"fork", start, forkErr)
		err = errors.Join(forkErr,
			l.recordCall(ctx, l.prefix+"discard", func(ctx context.Context) error { return l.discard(ctx, m) }),
			measure.SleepUntil(ctx, start.Add(lifecycleInterval)))
	}
	return err
}

// measureSpace records each ENOSPC as a failed operation.
func (l *layerRun) measureSpace(ctx context.Context) error {
	l.announcePhase("allocating %d bytes at once, and writing in a burst of %d forks", l.AllocationBytes, l.BurstCount)
	// A linker allocates its output, and then writes it through a mapping.
	for name, size := range map[string]int64{"fallocate": l.AllocationBytes,
		"link_output": min(l.WriteBytes, 350<<20)} {
		err := l.inFork(ctx, func(m *mount) error {
			var stat unix.Statfs_t
			_ = l.RecordCall(l.prefix+name, func() error { // The report has the error.
				return errors.Join(unix.Statfs(m.path, &stat),
					allocateFile(filepath.Join(m.path, name), size, name != "fallocate"))
			})
			l.AddMaximum(l.prefix+"df_available_bytes", float64(stat.Bavail)*float64(stat.Bsize))
			return os.RemoveAll(filepath.Join(m.path, name))
		})
		if err != nil {
			return err
		}
	}
	current, err := l.host.scrapeMetrics(ctx)
	if err != nil {
		return err
	}
	l.AddMaximum(l.prefix+"disk_free_bytes", current[layerFreeBytesMetric])
	mounts := make([]*mount, l.BurstCount)
	err = runConcurrently(ctx, l.BurstCount, l.BurstCount, func(ctx context.Context, index int) (err error) {
		mounts[index], err = l.fork(ctx, l.host, l.source.ref, nil)
		if err == nil {
			_ = l.RecordCall(l.prefix+"burst.write", func() error { // The report has the error.
				return writeLargeFile(filepath.Join(mounts[index].path, "output"),
					min(8<<20, l.AllocationBytes/int64(l.BurstCount)), false)
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	return runBounded(ctx, len(mounts),
		func(ctx context.Context, index int) error { return l.discard(ctx, mounts[index]) })
}

func allocateFile(path string, size int64, shouldStore bool) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil || !shouldStore {
		return os.NewSyscallError("fallocate", err)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	for offset := 0; offset < len(memory); offset += len(getLayerBlock()) {
		copy(memory[offset:], getLayerBlock())
	}
	return unix.Munmap(memory)
}
