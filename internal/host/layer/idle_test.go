package layer

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// createAndAllocate makes a layer as a fork does, and then allocates byteCount bytes as its job's first write.
func createAndAllocate(t *testing.T, log *CreationLog, id string, byteCount int64) error {
	intent, err := log.Begin(id)
	if err != nil {
		return err
	}
	created, err := log.manager.Create(t.Context(), id, CreateOptions{})
	if err != nil {
		return err
	} else if err := log.Finish(id, intent); err != nil {
		return err
	}
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_CLOEXEC
	file, err := unix.Openat(created.root, overlay.UpperDirectory+"/large", flags, 0o600)
	if err != nil {
		return err
	}
	defer fd.Close(file)
	return fd.Fallocate(file, 0, 0, byteCount)
}

func TestSimultaneousFirstForksOnIdleHostsHaveHeadroom(t *testing.T) {
	for _, hostCount := range []int{1, 4} {
		t.Run(fmt.Sprint("hosts=", hostCount), func(t *testing.T) {
			disk := createHostDisk(t, "6G", "-E", "lazy_journal_init=1")
			var logs []*CreationLog
			for index := range hostCount {
				f := newFixture(t, nil)
				f.config = Config{Directory: filepath.Join(disk.path, fmt.Sprint("host", index))}
				f.startManager()
				logs = append(logs, f.manager.OpenCreationLog())
			}
			var forks errgroup.Group
			for _, log := range logs {
				for index := range 3 {
					forks.Go(func() error { return createAndAllocate(t, log, fmt.Sprint("fork", index), 32<<20) })
				}
			}
			require.NoError(t, forks.Wait())
		})
	}
}

// Jobs write while a worker restarts, and before it has opened their layers.
func TestHostWithUnopenedLayerKeepsHeadroom(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "512M")
	f.waitUntilWritable(128 << 20)
	f.stopManager()
	f.startManager()
	f.manager.allocator.resizeAll()
	f.stallAllocator()()
	file := f.openFile("large", unix.O_WRONLY|unix.O_CREAT)
	require.NoError(t, errors.Join(fd.Fallocate(int(file.Fd()), 0, 0, 128<<20), file.Close()))
}

func TestFirstLayerOfAnIdleHostNeedsNoGrowth(t *testing.T) {
	disk := createHostDisk(t, "128G", "-N", "16384", "-J", "size=16", "-E", "lazy_journal_init=1")
	f := newFixture(t, nil)
	f.config = Config{Directory: filepath.Join(disk.path, "layers")}
	f.startManager()
	defer f.stallAllocator()()
	require.NoError(t, createAndAllocate(t, f.manager.OpenCreationLog(), "fork", 12<<30))
}
