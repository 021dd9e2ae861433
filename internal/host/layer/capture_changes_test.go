package layer

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestNewDirectoryWithoutOpaqueAttributeIsSaved(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("build/out/file", "first")
	// The kernel omits the attribute if it needs a block of a full layer.
	require.NoError(t, f.layer.useUpperEntry("build", func(directory int) error {
		return unix.Fremovexattr(directory, "trusted.overlay.opaque")
	}))
	f.verifyCheckpoint()
	f.runShell("mv build/out build/old; mkdir build/out")
	f.verifyCheckpoint()
}

func TestMoveBeyondMaximumDepthIsRejected(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.createNestedDirectories("d", tree.MaxDepth)
	f.saveCheckpoint()
	f.runShell("mkdir parent; mv d parent")
	_, err := f.layer.Capture(t.Context(), CaptureOptions{})
	require.ErrorIs(t, err, errcode.LimitExceeded)
}

func TestPreviewListsFilesThatChangeWhileItReads(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell("seq 100000 | tee closed deleted grown truncated")
	captured := f.takeCapture(CaptureOptions{NeverFreeze: true})
	f.runShell("rm deleted; echo line >> grown; : > truncated")
	config := snapshot.BuildConfig{Head: &f.head, Base: &f.base}
	root, reader, err := snapshot.Preview(t.Context(), f.reader, *captured.Change, config)
	require.NoError(t, err)
	changes, _, err := reader.SummarizePage(t.Context(), f.head, root, snapshot.ChangePage{Limit: 10})
	require.NoError(t, err)
	for _, path := range []string{"closed", "deleted", "grown", "truncated"} {
		require.Contains(t, changes, snapshot.PathChange{Path: path, Kind: snapshot.Added})
	}
}

// The file marker exists only while the log has its second content.
func TestLogThatIsRewrittenAndRestoredIsSavedAtOneInstant(t *testing.T) {
	f := startMemoryFixture(t, nil)
	log := f.openFile("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	rewriteLog := func(value string) error {
		truncateErr := log.Truncate(0)
		_, err := log.WriteString(value + strings.Repeat(".", 4<<20))
		return errors.Join(truncateErr, err)
	}
	for rewriteStep := range int64(4) {
		require.NoError(t, rewriteLog("1"))
		var step atomic.Int64
		var rewriteErr error
		captured, err := f.layer.Capture(stallingContext{t.Context(), func() {
			if step.Add(1) == rewriteStep+1 {
				rewriteErr = errors.Join(rewriteLog("2"), os.WriteFile(f.getPath("marker"), nil, 0o644))
			}
		}}, CaptureOptions{})
		require.NoError(t, errors.Join(err, rewriteErr, os.RemoveAll(f.getPath("marker")), rewriteLog("1")))
		t.Cleanup(captured.Close)
		if err := f.publishCapture(captured); !errors.Is(err, snapshot.ErrChanged) {
			require.NoError(t, err)
			_, hasMarker := f.readHead()["marker"]
			require.False(t, hasMarker && f.readHead()["log"].Data[0] == '1', "rewrite at step %d", rewriteStep)
		}
	}
}

func TestVerificationFindsLostHint(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("directory/first", "data")
	f.verifyCheckpoint()
	f.writeFile("directory/second", "data")
	f.layer.subscription.TakeHints()
	require.ErrorIs(t, f.layer.tracker.VerifyHints(t.Context()), capture.ErrHintsWrong)
}

func TestFailedRenameThatChangesModTimeIsSaved(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"parent/source/file": "base"})
	f.writeFile("target/file", "data")
	for range 2 { // Only the first sets the redirect, which causes an event.
		require.ErrorIs(t, unix.Rename(f.getPath("parent/source"), f.getPath("target")), unix.ENOTEMPTY)
		f.verifyCheckpoint()
	}
}
