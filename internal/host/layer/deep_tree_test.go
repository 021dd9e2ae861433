package layer

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// deepTreeDepth is within the limit of a checkpoint, and its path within PATH_MAX.
const deepTreeDepth = 1000

// startDeepTree returns a fixture whose read-only switch needs the flags, and the path of its deepest directory.
func startDeepTree(t *testing.T) (f *fixture, deepestPath string) {
	f = startMemoryFixture(t, nil)
	deepestPath = f.getPath(strings.Repeat("d/", deepTreeDepth))
	require.NoError(t, os.MkdirAll(deepestPath, 0o755))
	f.openFile("log", os.O_WRONLY|os.O_CREATE)
	return f, deepestPath
}

// runWithFewDescriptors calls run while the process may have fewer descriptors than deepTreeDepth.
func runWithFewDescriptors(t *testing.T, run func() error) error {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: deepTreeDepth / 2, Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	return run()
}

func TestTreeDeeperThanTheDescriptorLimitBecomesReadOnly(t *testing.T) {
	f, deepestPath := startDeepTree(t)
	err := runWithFewDescriptors(t, func() error { return f.layer.SetReadOnly(t.Context()) })
	require.Error(t, os.Mkdir(deepestPath+"/new", 0o755))
	require.NoError(t, err)
}

func TestTreeDeeperThanTheDescriptorLimitBecomesWritable(t *testing.T) {
	f, deepestPath := startDeepTree(t)
	require.NoError(t, os.Symlink("target", deepestPath+"/link"))
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	// The overlay's inodes get the flag when they are loaded again.
	require.NoError(t, f.layer.mount.EvictInodes())
	require.DirExists(t, deepestPath)
	require.NoError(t, runWithFewDescriptors(t, func() error { return f.layer.SetWritable(t.Context()) }))
	require.NoError(t, os.Remove(deepestPath+"/link"))
	for _, depth := range []int{1, deepTreeDepth / 2, deepTreeDepth} {
		require.NoError(t, os.Mkdir(f.getPath(strings.Repeat("d/", depth)+"new"), 0o755))
	}
}
