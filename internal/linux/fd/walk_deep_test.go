package fd

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func countDescriptors(t *testing.T) int {
	names, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(names)
}

// createDeepTree returns the deepest of levelCount directories named "d". Beside each are siblingCount files and as
// many empty directories, all with different names.
func createDeepTree(t *testing.T, root string, levelCount, siblingCount int) string {
	for level := range levelCount {
		for index := range siblingCount {
			require.NoError(t, os.WriteFile(fmt.Sprintf("%s/file-%d-%040d", root, level, index), nil, 0o644))
			require.NoError(t, os.Mkdir(fmt.Sprintf("%s/directory-%d-%040d", root, level, index), 0o755))
		}
		root += "/d"
		require.NoError(t, os.Mkdir(root, 0o755))
	}
	return root
}

func TestWalkOfADeepTreeVisitsEachEntryOnceWithFewDescriptors(t *testing.T) {
	const levelCount, siblingCount = 150, 6
	root := t.TempDir() + "/root"
	require.NoError(t, os.Mkdir(root, 0o755))
	createDeepTree(t, root, levelCount, siblingCount)
	initialCount := countDescriptors(t)
	var entryCount, maxDescriptorCount int
	walker := Walker{
		Enter: func(int, Entry) error {
			entryCount++
			maxDescriptorCount = max(maxDescriptorCount, countDescriptors(t))
			return nil
		},
		Visit: func(Entry) error {
			entryCount++
			return nil
		},
	}
	require.NoError(t, walker.Walk(t.Context(), unix.AT_FDCWD, root))
	require.Equal(t, 1+levelCount*(1+2*siblingCount), entryCount)
	require.Less(t, maxDescriptorCount-initialCount, 2*shallowDepth)

	walker = Walker{
		Visit: func(entry Entry) error { return unix.Unlinkat(entry.Parent, entry.Name, 0) },
		Leave: func(_ int, entry Entry) error { return unix.Unlinkat(entry.Parent, entry.Name, unix.AT_REMOVEDIR) },
	}
	require.NoError(t, walker.Walk(t.Context(), unix.AT_FDCWD, root))
	require.NoDirExists(t, root)
	require.LessOrEqual(t, countDescriptors(t), initialCount)
}

func TestDeepWalkReturnsToTheParentOfAMovedDirectory(t *testing.T) {
	const levelCount, siblingCount = shallowDepth + 5, 6
	root := t.TempDir()
	// The filesystem of the temporary directory may have no file handles.
	require.NoError(t, unix.Mount("test", root, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(root, 0)) })
	tree, outside := root+"/tree", root+"/outside"
	require.NoError(t, os.Mkdir(tree, 0o755))
	require.NoError(t, os.MkdirAll(outside+"/unexpected", 0o755))
	deepest := createDeepTree(t, tree, levelCount, siblingCount)
	require.NoError(t, os.WriteFile(deepest+"/trigger", nil, 0o644))
	var fileCount int
	walker := Walker{
		Enter: func(_ int, entry Entry) error {
			require.NotEqual(t, "unexpected", entry.Name)
			return nil
		},
		Visit: func(entry Entry) error {
			if strings.HasPrefix(entry.Name, "file-") {
				fileCount++
				return nil
			}
			return os.Rename(filepath.Dir(deepest), outside+"/moved")
		},
	}
	require.NoError(t, walker.Walk(t.Context(), unix.AT_FDCWD, tree))
	require.DirExists(t, outside+"/moved")
	require.Equal(t, levelCount*siblingCount, fileCount)
}
