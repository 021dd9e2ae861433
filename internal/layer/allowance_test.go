package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/layer/backing"
)

// addLayers mounts layerCount further layers of the same manager, and returns their fixtures.
func (f *fixture) addLayers(layerCount int) (fixtures []*fixture) {
	for range layerCount {
		added := newFixture(f.TB, nil)
		added.manager = f.manager
		added.createLayer(CreateOptions{})
		f.Cleanup(func() { require.NoError(f, unix.Unmount(added.root, unix.MNT_DETACH)) })
		fixtures = append(fixtures, added)
	}
	return fixtures
}

// requireAllowancesWritable fills the disk, uses up every layer's allowance at once, and reads the data from the disk.
func requireAllowancesWritable(t *testing.T, disk *hostDisk, fixtures []*fixture) {
	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	acceptedBytes := make([]int, len(fixtures))
	var writers errgroup.Group
	for index, f := range fixtures {
		file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
		writers.Go(func() (err error) {
			acceptedBytes[index], err = appendUntilRefused(file)
			return errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		})
	}
	require.NoError(t, writers.Wait())
	for index, f := range fixtures {
		require.Greater(t, acceptedBytes[index], 1<<20, "layer %d", index)
		f.requireFilledFile("large", acceptedBytes[index])
	}
}

func TestManyWritersSurviveFullDiskWithStalledGuard(t *testing.T) {
	for _, heavyCount := range []int{0, 3} {
		t.Run(fmt.Sprint("heavy=", heavyCount), func(t *testing.T) {
			first, disk := startSmallDiskFixture(t, "1200M")
			fixtures := append(first.addLayers(23), first)
			for _, f := range fixtures[:heavyCount] {
				f.writeFile("earlier", string(make([]byte, 2<<20)))
			}
			first.manager.guard.prepareSpace()
			first.manager.guard.limitMutex.Lock()
			defer first.manager.guard.limitMutex.Unlock()
			requireAllowancesWritable(t, disk, fixtures)
		})
	}
}

func (f *fixture) getAvailableBytes() int64 {
	availableBytes, _ := backing.MeasureFilesystem(f.root)
	return availableBytes
}

func TestAllowanceMovesToWriter(t *testing.T) {
	first, _ := startSmallDiskFixture(t, "1200M")
	for _, f := range first.addLayers(15)[:2] {
		require.Eventually(t, func() bool { return f.layer.volume.HasDirtyLimit() && f.getAvailableBytes() < 16<<20 }, conditionTimeout, time.Millisecond)
		require.Positive(t, f.getAvailableBytes())
		file := f.openFile("large", os.O_WRONLY|os.O_CREATE)
		_, err := writeInBulk(file, 16<<20)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return !f.layer.volume.HasDirtyLimit() && f.getAvailableBytes() > 48<<20 }, conditionTimeout, time.Millisecond)
	}
}

func TestDirtyLimitDoesNotOutliveManager(t *testing.T) {
	first, _ := startSmallDiskFixture(t, "1200M")
	first.addLayers(15)
	require.Eventually(t, first.layer.volume.HasDirtyLimit, conditionTimeout, time.Millisecond)
	first.stopManager()
	require.False(t, first.layer.volume.HasDirtyLimit())
}

// A new manager must not grant again what the layers that it has not opened may still write.
func TestGrantsOfUnopenedLayersAreKept(t *testing.T) {
	first, disk := startSmallDiskFixture(t, "1200M")
	first.waitUntilWritable(200 << 20)
	first.stopManager()
	first.startManager()
	fixtures := append(first.addLayers(3), first)
	first.manager.guard.limitMutex.Lock()
	defer first.manager.guard.limitMutex.Unlock()
	var totalBytes int64
	for _, f := range fixtures {
		totalBytes += f.getAvailableBytes()
	}
	require.LessOrEqual(t, totalBytes+3*first.manager.getLayerReserveBytes(), first.manager.backing.GetSpace().FreeBytes)
	requireAllowancesWritable(t, disk, fixtures[3:])
}

// The reserves of the new layers are three times the headroom.
func TestBurstOfForksLeavesAnAllowance(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "2G")
	var forks errgroup.Group
	var runningCount atomic.Int64
	for index := range 48 {
		runningCount.Add(1)
		forks.Go(func() error {
			defer runningCount.Add(-1)
			_, err := f.manager.Create(t.Context(), fmt.Sprint("fork", index), CreateOptions{})
			return err
		})
	}
	smallestBytes := f.getAvailableBytes()
	for ; runningCount.Load() > 0; time.Sleep(100 * time.Microsecond) {
		smallestBytes = min(smallestBytes, f.getAvailableBytes())
	}
	require.NoError(t, forks.Wait())
	require.Greater(t, smallestBytes, int64(512<<10))
}

// A frozen volume's limit cannot be lowered, and this disk is too small to add the reserves to it.
func TestForkWaitsForReserveThatFrozenLayerHolds(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "256M")
	f.waitUntilWritable(100 << 20)
	require.NoError(t, f.layer.volume.Freeze())
	thaw := sync.OnceValue(f.layer.volume.Thaw)
	defer func() { require.NoError(t, thaw()) }()
	var err error
	for layerCount := int64(1); err == nil; layerCount++ {
		require.LessOrEqual(t, f.getAvailableBytes()+layerCount*f.manager.getLayerReserveBytes(), f.manager.backing.GetSpace().FreeBytes)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = f.manager.Create(ctx, fmt.Sprint("fork", layerCount), CreateOptions{})
		cancel()
	}
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, thaw())
	_, err = f.manager.Create(t.Context(), "later", CreateOptions{})
	require.NoError(t, err)
}

// The frozen layer keeps 7/8 of the space, so the rest cannot serve every fork. Their reserves cost nothing.
func TestForksWaitForAllowanceThatFrozenLayerHolds(t *testing.T) {
	first := newMemoryFixture(t, nil)
	first.config.MaxReserveBytes, first.config.InodeCount = minHeadroomBytes, standardInodeCount
	first.start(CreateOptions{})
	require.NoError(t, first.layer.volume.Freeze())
	thaw := sync.OnceValue(first.layer.volume.Thaw)
	defer func() { require.NoError(t, thaw()) }()

	ctx, cancel := context.WithTimeout(t.Context(), 8*firstAllowanceTimeout)
	defer cancel()
	layers, errs := make([]*Layer, 6), make([]error, 6)
	var forks sync.WaitGroup
	for index := range layers {
		forks.Go(func() {
			layers[index], errs[index] = first.manager.Create(ctx, fmt.Sprint("fork", index), CreateOptions{})
		})
	}
	forks.Wait()
	expectedIDs := []string{first.id}
	for index, created := range layers {
		if errs[index] != nil {
			require.ErrorIs(t, errs[index], context.DeadlineExceeded)
			continue
		}
		f := newFixture(t, nil)
		f.layer, expectedIDs = created, append(expectedIDs, created.id)
		require.NoError(t, f.mount(false))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(f.root, unix.MNT_DETACH)) })
		f.writeFile("directory/file", "data")
	}
	require.Error(t, errors.Join(errs...))
	ids, err := first.manager.List()
	require.NoError(t, err)
	require.ElementsMatch(t, expectedIDs, ids)
	require.NoError(t, thaw())
	first.addLayers(1)[0].writeFile("directory/file", "data")
}

func TestForkWithoutRoomForItsJournalIsRefused(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "256M")
	var err error
	layerCount := int64(0)
	for ; err == nil; layerCount++ {
		require.GreaterOrEqual(t, f.manager.backing.GetSpace().FreeBytes, (layerCount+1)*f.manager.getLayerReserveBytes())
		_, err = f.manager.Create(t.Context(), fmt.Sprint("fork", layerCount), CreateOptions{})
	}
	require.ErrorIs(t, err, errcode.NoSpace)
	require.Greater(t, layerCount, int64(6))
}
