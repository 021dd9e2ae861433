package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func (f *fixture) getExaminedCount() int {
	return int(testutil.ToFloat64(f.manager.metrics.examinedNames))
}

func (f *fixture) createFiles(directory string, count int) {
	require.NoError(f, os.MkdirAll(f.getPath(directory), 0o755))
	for index := range count {
		require.NoError(f, os.WriteFile(f.getPath(fmt.Sprint(directory, "/", index)), []byte("data"), 0o644))
	}
}

func TestCheckpointHasEachKindOfChange(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{
		"d/sub/file": "1",
		"d/other":    "2",
		"e/file":     "3",
		"g/file":     "4",
		"plain":      "5",
		"h":          "6",
	})
	f.requireNoChange()
	for _, script := range []string{
		`mv d moved; echo x > moved/other; mv moved/sub moved/sub2`,
		`mv moved/sub2 e/sub; mv moved d`,
		`rm -r e; mkdir e`,
		`rm -r g; echo x > g`, `rm g; ln -s /etc g`, `rm g; mkdir g`,
		`echo new > plain.tmp; mv plain.tmp plain`,
		`touch -r plain time; echo old > plain; touch -r time plain`,
		`touch -d '1999-01-01 00:00:00.123456789' plain`,
		`chmod 000 plain; chmod 555 d; mkdir empty`,
		`ln -s loop loop; ln -s missing dangling`,
		`rm h; mkfifo h fifo`,
		`touch 'a b' "$(printf 'line\nbreak')" "$(printf '\377\376')" .wh.plain PLAIN '#1' ` + strings.Repeat("n", 255),
		`chmod 700 .`,
	} {
		f.runShell(script)
		require.NotNil(t, f.verifyCheckpoint().Change, script)
	}
}

func TestRenamedDirectoryCostsNoContent(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"base/file": "data"})
	f.createFiles("new", 500)
	f.writeFile("base/edited", "data")
	f.saveCheckpoint()
	examinedCount := f.getExaminedCount()
	f.runShell(`mkdir parent; mv base new parent`)
	require.Zero(t, f.saveCheckpoint().ContentBytes)
	require.Less(t, f.getExaminedCount()-examinedCount, 20)
	f.requireHeadEqualsMount()
}

func TestScanCostFollowsChanges(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.createFiles("a/b", 3000)
	f.saveCheckpoint()
	examinedCount := f.getExaminedCount()
	f.writeFile("a/b/7", "edited")
	captured := f.saveCheckpoint()
	require.EqualValues(t, len("edited"), captured.ContentBytes)
	require.False(t, captured.WasPaused && f.manager.features.clock.Resolution == 0)
	require.Less(t, f.getExaminedCount()-examinedCount, 20)
	f.requireHeadEqualsMount()
}

func TestWriteThroughHardLinkChangesEveryName(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"x/first": "base"})
	f.runShell(`mkdir y; ln x/first y/second`)
	f.saveCheckpoint()
	for index, script := range []string{
		`echo -n 0 > y/second`,
		`mkdir z; ln x/first z/third; echo -n 1 > z/third; rm -r z`,
		`mkdir z; mv y/second z; echo -n 2 > z/second`,
	} {
		f.runShell(script)
		f.saveCheckpoint()
		require.Equal(t, fmt.Sprint(index), f.readHead()["x/first"].Data)
	}
}

func TestStoresThroughMappingAreSaved(t *testing.T) {
	for _, size := range []int{1, 8 << 20} {
		f := startMemoryFixture(t, nil)
		f.writeFile("mapped", strings.Repeat("0", size))
		f.saveCheckpoint()
		memory := f.mapFile("mapped", size)
		f.saveCheckpoint()
		for _, value := range []byte("123") {
			memory[0] = value
			require.Equal(t, size > os.Getpagesize(), f.saveCheckpoint().WasPaused)
			require.Equal(t, value, f.readHead()["mapped"].Data[0])
		}
		// A store to a page that is already dirty changes no ctime, so the file is unsaved until it is closed.
		require.NotNil(t, f.takeCapture(CaptureOptions{}).Change)
		require.NoError(t, unix.Munmap(memory))
		f.verifyCheckpoint()
		f.requireNoChange()
	}
}

func TestLargeChangeIsReadInPlaceAndValidated(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("large", strings.Repeat("a", 20<<20))
	overwrite := func() {
		f.runShell(`touch -r large time; echo b | dd of=large conv=notrunc 2>&1; touch -r time large`)
	}
	captured := f.takeCapture(CaptureOptions{})
	overwrite()
	require.ErrorIs(t, f.publishCapture(captured), snapshot.ErrChanged)

	expected := f.readFile("large")
	captured = f.takeCapture(CaptureOptions{CopyAll: true})
	f.writeFile("large", "replaced")
	require.NoError(t, f.publishCapture(captured))
	require.True(t, expected == f.readHead()["large"].Data)
	f.verifyCheckpoint()
}

func TestSymlinkSwappedInIsNotFollowed(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("directory/large", strings.Repeat("a", 20<<20))
	captured := f.takeCapture(CaptureOptions{})
	// The link leads to the very file that was captured, so only not following it gives ErrChanged.
	f.runShell(`mv directory moved; ln -s moved directory`)
	require.ErrorIs(t, f.publishCapture(captured), snapshot.ErrChanged)
	f.verifyCheckpoint()
}

func TestSparseFileKeepsItsHoles(t *testing.T) {
	f := startMemoryFixture(t, nil)
	const size, dataOffset = 10 << 30, 5 << 30
	file := f.openFile("sparse", os.O_RDWR|os.O_CREATE)
	require.NoError(t, file.Truncate(size))
	_, err := file.WriteAt([]byte("data"), dataOffset)
	require.NoError(t, err)
	for _, options := range []CaptureOptions{{}, {CopyAll: true}} {
		changes, err := f.takeCapture(options).Change.List()
		require.NoError(t, err)
		content, err := changes[0].Open()
		require.NoError(t, err)
		for offset, expected := range map[int64]int64{0: dataOffset, dataOffset + 1<<22: size} {
			actual, err := content.(snapshot.SparseContent).FindData(offset)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		buffer := make([]byte, 6)
		_, err = content.ReadAt(buffer, dataOffset-1)
		require.NoError(t, errors.Join(err, content.Close()))
		require.Equal(t, "\x00data\x00", string(buffer))
	}
}

// createNestedDirectories returns the descriptor of the innermost.
func (f *fixture) createNestedDirectories(name string, depth int) int {
	directory, err := fd.OpenDirectory(unix.AT_FDCWD, f.root)
	for ; depth > 0 && err == nil; depth-- {
		parent := directory
		require.NoError(f, unix.Mkdirat(parent, name, 0o755))
		directory, err = fd.OpenDirectory(parent, name)
		fd.Close(parent)
	}
	require.NoError(f, err)
	f.Cleanup(func() { fd.Close(directory) })
	return directory
}

func TestPathOverPathMaxIsSaved(t *testing.T) {
	f := startMemoryFixture(t, nil)
	name := strings.Repeat("n", 255)
	path := fd.GetPath(f.createNestedDirectories(name, 40)) + "/file"
	for _, data := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(path, []byte(data), 0o644))
		f.verifyCheckpoint()
		require.Equal(t, data, f.readHead()[strings.Repeat(name+"/", 40)+"file"].Data)
	}
}

func TestExcessiveDepthIsRejected(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.createNestedDirectories("d", tree.MaxDepth+1)
	_, err := f.layer.Capture(context.Background(), CaptureOptions{})
	require.ErrorIs(t, err, errcode.LimitExceeded)
	f.runShell(`mv d/d/d shallow`)
	f.verifyCheckpoint()
}

func TestRenameOfDeepBaseDirectoryFollowsRedirectLimit(t *testing.T) {
	parent := strings.Repeat("p", 200) + "/" + strings.Repeat("q", 200)
	f := startMemoryFixture(t, map[string]string{parent + "/directory/file": "data"})
	require.NoError(t, unix.Rename(f.getPath(parent+"/directory"), f.getPath(parent+"/renamed")))
	f.verifyCheckpoint()

	text, err := os.ReadFile("/sys/module/overlay/parameters/redirect_max")
	require.NoError(t, err)
	limit, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	err = unix.Rename(f.getPath(parent+"/renamed"), f.getPath("top"))
	if len(parent) > limit {
		require.ErrorIs(t, err, unix.EXDEV)
		f.runShell(`mv p*/q*/renamed top`) // mv copies instead.
	} else {
		require.NoError(t, err)
	}
	f.verifyCheckpoint()
	require.Equal(t, "data", f.readHead()["top/file"].Data)
}

func TestLostEventsCauseFullScan(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("directory/saved", "old")
	f.saveCheckpoint()
	_, token, _, err := f.layer.ChangedSince(context.Background(), "")
	require.NoError(t, err)
	fullScanCount := testutil.ToFloat64(f.manager.metrics.fullScans)
	path := f.getPath(strings.Repeat("n", 240))
	require.NoError(t, os.Symlink("target", path+"0"))
	for index := range 15000 { // More names than the hints hold.
		require.NoError(t, unix.Rename(fmt.Sprint(path, index), fmt.Sprint(path, index+1)))
	}
	f.writeFile("directory/saved", "new")
	f.verifyCheckpoint()
	require.Greater(t, testutil.ToFloat64(f.manager.metrics.fullScans), fullScanCount)
	_, token, isKnown, err := f.layer.ChangedSince(context.Background(), token)
	require.NoError(t, err)
	require.False(t, isKnown)
	f.requireChangedSince(token)
}

func TestCanceledScanLosesNoHint(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.createFiles("directory", 40)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	_, err := f.layer.Capture(&expiringContext{Context: ctx, cancel: cancel}, CaptureOptions{})
	require.ErrorIs(t, err, context.Canceled)
	f.writeFile("later", "data")
	f.requireChangedSince("", "directory", "directory/", "later")
	f.verifyCheckpoint()
}

// requireChangedSince returns the next token.
func (f *fixture) requireChangedSince(token string, expected ...string) string {
	paths, token, isKnown, err := f.layer.ChangedSince(context.Background(), token)
	require.NoError(f, err)
	require.True(f, isKnown)
	require.ElementsMatch(f, expected, paths)
	return token
}

func TestChangedSinceReportsExactPaths(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{
		"a/b/edited":   "1",
		"a/b/other":    "2",
		"a/moved/file": "3",
		"deleted/file": "4",
	})
	token := f.requireChangedSince("")
	f.runShell(`echo x > a/b/edited; touch a/b/temporary; rm a/b/temporary`)
	token = f.requireChangedSince(token, "a/b/edited", "a/b/temporary")
	f.saveCheckpoint()
	token = f.requireChangedSince(token)
	f.runShell(`mv a/moved renamed; rm -r deleted; mkdir -p new/sub; touch new/sub/file; chmod 700 a/b`)
	f.requireChangedSince(token,
		"a/b/", "a/moved", "a/moved/", "renamed", "renamed/", "deleted", "deleted/", "new", "new/")

	_, _, isKnown, err := f.layer.ChangedSince(context.Background(), "foreign:1")
	require.NoError(t, err)
	require.False(t, isKnown)
	f.reopenLayer()
	for _, stale := range []string{"", token} {
		_, _, isKnown, err := f.layer.ChangedSince(context.Background(), stale)
		require.NoError(t, err)
		require.False(t, isKnown)
	}
	paths, mergedDirectories, token, err := f.layer.ListPaths(context.Background())
	require.NoError(t, err)
	require.Equal(
		t, []string{"a/b/edited", "a/moved", "a/moved/", "deleted", "deleted/", "new", "new/", "renamed", "renamed/"},
		paths,
	)
	require.Equal(t, []string{"", "a", "a/b"}, mergedDirectories)
	f.requireChangedSince(token)
}
