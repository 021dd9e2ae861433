package layer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/volume"
)

// createFilesUntilRejected creates empty files in the directory "empty" until ENOSPC, and returns their count.
func (f *fixture) createFilesUntilRejected() (fileCount int, err error) {
	for err = os.MkdirAll(f.getPath("empty"), 0o755); err == nil; fileCount++ {
		err = unix.Mknod(f.getPath(fmt.Sprintf("empty/%x", fileCount)), unix.S_IFREG|0o644, 0)
		if err != nil {
			break
		}
	}
	return fileCount, ignoreENOSPC(err)
}

func TestEmptyFilesSurviveFullDiskWithNoManager(t *testing.T) {
	first, disk := startSmallDiskFixture(t, "320M")
	fixtures := slices.Concat(first.addLayers(6, CreateOptions{}), first.addLayers(1, CreateOptions{MaxBytes: 1 << 30}))
	first.stopManager()
	defer disk.keepFull()()
	require.NoError(t, disk.takeFreeSpace())
	fileCounts := make([]int, len(fixtures))
	acceptedBytes := make([]int, len(fixtures))
	var writers errgroup.Group
	var files []*os.File
	for _, f := range fixtures {
		files = append(files, f.openFile("large", os.O_WRONLY|os.O_CREATE))
		require.NoError(t, os.Mkdir(f.getPath("empty"), 0o755))
	}
	for index, f := range fixtures {
		writers.Go(func() (err error) {
			fileCounts[index], err = f.createFilesUntilRejected()
			return err
		})
	}
	require.NoError(t, writers.Wait())
	for index, file := range files {
		writers.Go(func() (err error) {
			acceptedBytes[index], err = appendUntilRejected(file)
			return errors.Join(err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		})
	}
	require.NoError(t, writers.Wait())
	// A freeze also writes the journal's blocks to the inode table.
	for _, name := range []string{SharedImageName, imagesDirectory + "/" + fixtures[6].id + imageSuffix} {
		opened, err := volume.Open(t.Context(), filepath.Join(first.config.Directory, name))
		require.NoError(t, err)
		runCommand(t, "sh", "-c", `fsfreeze -f "$0" && fsfreeze -u "$0"`, opened.GetPath()+"/.")
		require.NoError(t, errors.Join(opened.Sync(), opened.Check()))
		opened.Close()
	}
	for index, f := range fixtures {
		var stat unix.Statfs_t
		require.NoError(t, unix.Statfs(f.root, &stat))
		require.Zero(t, stat.Ffree)
		entries, err := os.ReadDir(f.getPath("empty"))
		require.NoError(t, err)
		require.Len(t, entries, fileCounts[index])
		f.requireFilledFile("large", acceptedBytes[index])
	}
}

func TestLayerWithNoFreeInodeIsSavedAndMounted(t *testing.T) {
	f := newMemoryFixture(t, map[string]string{"directory/file": "data"})
	f.config.InodeCount = minInodeCount
	f.start(CreateOptions{MaxBytes: 1 << 30})
	writer := f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.False(t, f.layer.IsLimitedByQuota())
	fileCount, err := f.createFilesUntilRejected()
	require.NoError(t, err)
	require.InDelta(t, minInodeCount, fileCount, 512)
	require.True(t, f.layer.IsLimitedByQuota())
	f.verifyCheckpoint()
	require.NoError(t, errors.Join(f.layer.SetReadOnly(t.Context()), f.layer.SetWritable(t.Context()), writer.Close()))

	for round := range 3 {
		f.unmount()
		f.reopenLayer()
		require.NoError(t, f.mount(false))
		require.ErrorIs(t, os.WriteFile(f.getPath("rejected"), nil, 0o644), unix.ENOSPC, "round %d", round)
	}
	require.NoError(t, os.RemoveAll(f.getPath("empty")))
	require.NoError(t, unix.Rename(f.getPath("directory"), f.getPath("renamed")))
	require.Equal(t, "data", f.readFile("renamed/file"))
}
