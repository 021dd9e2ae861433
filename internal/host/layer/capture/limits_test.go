package capture

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// createChain nests depth directories called name below root, and returns a short path of the innermost.
func createChain(t *testing.T, root, name string, depth int) string {
	directory, err := fd.OpenDirectory(unix.AT_FDCWD, root)
	for ; depth > 0 && err == nil; depth-- {
		parent := directory
		require.NoError(t, unix.Mkdirat(parent, name, 0o755))
		directory, err = fd.OpenDirectory(parent, name)
		fd.Close(parent)
	}
	require.NoError(t, err)
	t.Cleanup(func() { fd.Close(directory) })
	return fd.GetPath(directory)
}

func tryCapture(t *testing.T, tracker *Tracker) error {
	captured, err := tracker.Capture(t.Context(), Options{NeverFreeze: true})
	if err == nil {
		captured.Close()
	}
	return err
}

func TestManyLongPathsAreRejected(t *testing.T) {
	t.Parallel()
	tracker, upper := newUnpausedTracker(t, &gate.Gate{})
	tracker.config.MaxNameCount = 10000
	innermost := createChain(t, upper, strings.Repeat("n", 255), 400)
	require.NoError(t, tryCapture(t, tracker))
	require.NoError(t, os.Mkdir(innermost+"/files", 0o755))
	for index := range 1500 {
		require.NoError(t, os.WriteFile(fmt.Sprint(innermost, "/files/", index), nil, 0o644))
	}
	require.ErrorIs(t, tryCapture(t, tracker), errcode.LimitExceeded)
	require.NoError(t, os.Rename(innermost+"/files", upper+"/files"))
	require.NoError(t, tryCapture(t, tracker))
}

func TestTooManyHardLinksAreRejected(t *testing.T) {
	t.Parallel()
	tracker, upper := newUnpausedTracker(t, &gate.Gate{})
	require.NoError(t, os.WriteFile(upper+"/file", nil, 0o644))
	for index := range tracker.config.MaxNameCount {
		require.NoError(t, os.Link(upper+"/file", fmt.Sprint(upper, "/", index)))
	}
	require.ErrorIs(t, tryCapture(t, tracker), errcode.LimitExceeded)
	require.NoError(t, os.Remove(upper+"/file"))
	require.NoError(t, tryCapture(t, tracker))
}
