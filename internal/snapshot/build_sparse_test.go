package snapshot_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// holeContent is a file of the given size that has no data.
type holeContent int64

func (holeContent) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func (c holeContent) FindData(int64) (int64, error) { return int64(c), nil }
func (holeContent) Close() error                    { return nil }

// A job makes such a file with one system call, so its cost must not follow its size.
func TestLargestHoleTakesLittleMemoryAndStorage(t *testing.T) {
	f := &fixture{TB: t}
	var head *tree.Entry
	for size, expectedDigest := range map[int64]string{
		tree.MaxFileSize:     "sha256:946f4dd52a53b330466f1d5434819b3662380b2e6fde01a92d5b5392325abc95",
		tree.MaxFileSize - 1: "sha256:5cb4f6b6c214066d38d0ba1ccd647e5f0b9799c4ccf80978c94a06571a446330",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		result := f.build(snapshot.Change{Type: tree.Directory, List: func() ([]snapshot.Change, error) {
			return []snapshot.Change{
				{
					Name: "f",
					Type: tree.File,
					Size: size,
					Open: func() (snapshot.Content, error) { return holeContent(size), nil },
				},
			}, nil
		}}, snapshot.BuildConfig{Head: head})
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(128<<20))
		require.Less(t, result.GetUploadedBytes(), int64(10_000))
		require.Equal(t, expectedDigest, tree.HashRoot(result.Root).String())
		head = &result.Root
	}
}
