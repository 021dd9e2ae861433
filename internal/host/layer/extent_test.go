package layer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/volume"
)

// allocateUntilRejected takes every block up to the layer's limit, with no writeback.
func (f *fixture) allocateUntilRejected() {
	file := f.openFile("filler", os.O_WRONLY|os.O_CREATE)
	require.ErrorIs(f, unix.Fallocate(int(file.Fd()), 0, 0, 1<<30), unix.ENOSPC)
}

// An inode holds four extents, so each file here needs a block for its extent tree once it is written back.
func TestFragmentedFilesSurviveAtTheLimit(t *testing.T) {
	const fileCount, blockCount = 1500, 9
	block := fillBlock[:volume.BlockSize]
	for variant := range 4 {
		isPreallocated := variant%2 == 1
		maxBytes := int64(variant / 2 * 100 << 20)
		t.Run(fmt.Sprint("preallocated=", isPreallocated, ",max=", maxBytes), func(t *testing.T) {
			f := newMemoryFixture(t, nil)
			f.start(CreateOptions{MaxBytes: maxBytes})
			f.waitUntilWritable(90 << 20)
			defer f.stallAllocator()()
			files := make([]*os.File, fileCount)
			for index := range files {
				files[index] = f.openFile(fmt.Sprint("file", index), os.O_RDWR|os.O_CREATE)
				if isPreallocated {
					require.NoError(t, unix.Fallocate(int(files[index].Fd()), 0, 0, blockCount*volume.BlockSize))
				}
			}
			if isPreallocated {
				f.allocateUntilRejected()
			}
			acceptedOffsets := make([][]int64, fileCount)
			acceptedCount := 0
			for index, file := range files {
				for offset := int64(0); offset < blockCount*volume.BlockSize; offset += 2 * volume.BlockSize {
					_, err := file.WriteAt(block, offset)
					require.NoError(t, ignoreENOSPC(err))
					if err == nil {
						acceptedOffsets[index] = append(acceptedOffsets[index], offset)
						acceptedCount++
					}
				}
			}
			require.Greater(t, acceptedCount, fileCount)
			f.allocateUntilRejected()
			require.NoError(t, f.layer.Sync(1))
			stored := make([]byte, volume.BlockSize)
			for index, file := range files {
				require.NoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
				for _, offset := range acceptedOffsets[index] {
					_, err := file.ReadAt(stored, offset)
					require.NoError(t, err)
					require.True(t, bytes.Equal(block, stored), "%s differs at offset %d", file.Name(), offset)
				}
			}
		})
	}
}
