package layer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReplacedFileSurvivesStalledAllocator(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "1200M")
	file := f.openFile("old", os.O_WRONLY|os.O_CREATE)
	var err error
	for size := int64(0); size < 600<<20; size += 4 << 20 {
		f.waitUntilWritable(8 << 20)
		_, writeErr := file.Write(bytes.Repeat(fillBlock, 64))
		err = errors.Join(err, writeErr)
	}
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	f.waitUntilWritable(64 << 20)
	defer f.stallAllocator()()
	require.NoError(t, errors.Join(f.layer.volume.Sync(), os.Remove(f.getPath("old"))))
	file = f.openFile("new", os.O_WRONLY|os.O_CREATE)
	acceptedBytes, err := appendUntilRejected(file)
	require.NoError(t, errors.Join(
		err, file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close(),
	))
	require.Greater(t, acceptedBytes, 600<<20)
	f.requireFilledFile("new", acceptedBytes)
}

// Each round is written back and freed with no commit, so the image can grow by many times the layer's usage.
func TestRepeatedRewritesSurviveStalledAllocator(t *testing.T) {
	const fileBytes = 32 << 20
	f, _ := startSmallDiskFixture(t, "512M")
	f.waitUntilWritable(2 * fileBytes)
	defer f.stallAllocator()()
	for range 24 {
		file := f.openFile("output", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		for range fileBytes / len(fillBlock) {
			_, err := file.Write(fillBlock)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	file := f.openFile("output", os.O_WRONLY)
	require.NoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	f.requireFilledFile("output", fileBytes)
}

func TestEmptyFilesOnSmallDiskSurviveStalledAllocator(t *testing.T) {
	f, _ := startSmallDiskFixture(t, "128M")
	f.waitUntilWritable(16 << 20)
	defer f.stallAllocator()()
	fileCount := f.manager.shared.GetSpace().AvailableBytes / 200
	var err error
	for index := int64(0); index < fileCount && err == nil; index++ {
		err = unix.Mknod(f.getPath(fmt.Sprintf("%x", index)), unix.S_IFREG|0o644, 0)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	require.NoError(t, f.layer.Sync(1))
}
