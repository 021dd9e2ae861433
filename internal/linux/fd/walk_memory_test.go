package fd

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func measureHeapBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// createLinks adds linkCount names of 255 bytes to directory.
func createLinks(t *testing.T, directory string, linkCount int) {
	require.NoError(t, os.WriteFile(directory+"/file", nil, 0o644))
	for index := range linkCount {
		require.NoError(t, os.Link(directory+"/file", fmt.Sprintf("%s/%0255d", directory, index)))
	}
}

// requireBoundedWalk deletes the files in root, and measures the heap at the first one in the directory named deepest.
func requireBoundedWalk(t *testing.T, root, deepest string, expectedCount int) {
	initialBytes := measureHeapBytes()
	var heldBytes int64
	var visitCount int
	measuredParent := -1
	walker := Walker{
		Enter: func(directory int, entry Entry) error {
			if entry.Name == deepest {
				measuredParent = directory
			}
			return nil
		},
		Visit: func(entry Entry) error {
			if entry.Parent == measuredParent {
				measuredParent = -2
				heldBytes = measureHeapBytes() - initialBytes
			}
			visitCount++
			return unix.Unlinkat(entry.Parent, entry.Name, 0)
		},
	}
	require.NoError(t, walker.Walk(t.Context(), unix.AT_FDCWD, root))
	require.Equal(t, expectedCount, visitCount)
	require.Equal(t, -2, measuredParent)
	require.Less(t, heldBytes, int64(3<<20))
}

func TestWalkDoesNotHoldAllNamesOfADirectory(t *testing.T) {
	const linkCount = 30_000
	root := t.TempDir()
	createLinks(t, root, linkCount)
	requireBoundedWalk(t, root, root, linkCount+1)
}

func TestWalkDoesNotHoldTheNamesOfEachLevel(t *testing.T) {
	const levelCount, linkCount = 300, 100
	root := t.TempDir()
	directory := root
	for level := range levelCount {
		if level == levelCount-1 {
			directory += "/deepest"
		} else {
			directory += "/d"
		}
		require.NoError(t, os.Mkdir(directory, 0o755))
		createLinks(t, directory, linkCount)
	}
	requireBoundedWalk(t, root, "deepest", levelCount*(linkCount+1))
}
