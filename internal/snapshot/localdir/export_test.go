package localdir

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func requireNames(t *testing.T, path string, expected ...string) {
	t.Helper()
	names, err := fd.ReadNamesAt(unix.AT_FDCWD, path)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, names)
}

// newSharedDirectory returns a directory in which every user can create files.
func newSharedDirectory(t *testing.T) string {
	path := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(path), 0o755))
	require.NoError(t, os.Chmod(path, 0o777))
	return path
}

// mountFile mounts a tmpfs with one file on a new directory.
func mountFile(t *testing.T, path string) {
	assert.NoError(t, os.Mkdir(path, 0o755))
	assert.NoError(t, unix.Mount("other", path, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	assert.NoError(t, os.WriteFile(path+"/unsaved", nil, 0o600))
}

func TestCancelledExportRemovesOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.store(snapshottest.Files{"a/file": newFile("a"), "b": newFile("b")})
	path := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	interrupt := sync.OnceFunc(func() {
		assert.NoError(t, os.WriteFile(path+"/notes", nil, 0o600))
		mountFile(t, path+"/job")
		cancel()
	})
	err := Export(ctx, f.reader, root, path, Retry{}, caller.Identity{}, func(int64, int64) { interrupt() })
	require.ErrorIs(t, err, context.Canceled)
	requireNames(t, path, "job", "notes")
	requireNames(t, path+"/job", "unsaved")
}

func TestExportReplacesNoFileThatAppearedMeanwhile(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.store(snapshottest.Files{"a": newFile("a"), "b": newFile("b")})
	path := t.TempDir()
	interrupt := sync.OnceFunc(func() { assert.NoError(t, os.WriteFile(path+"/b", []byte("other"), 0o600)) })
	err := Export(t.Context(), f.reader, root, path, Retry{}, caller.Identity{}, func(int64, int64) { interrupt() })
	require.Equal(t, errcode.AlreadyExists, errcode.Classify(err))
	requireNames(t, path, "b")
	content, err := os.ReadFile(path + "/b")
	require.NoError(t, err)
	require.Equal(t, "other", string(content))
}

func TestRemoveTreeEntersNoMount(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	mountFile(t, path+"/job")
	require.NoError(t, os.WriteFile(path+"/own", nil, 0o600))
	parent, err := fd.OpenDirectory(unix.AT_FDCWD, filepath.Dir(path))
	require.NoError(t, err)
	defer fd.Close(parent)
	require.ErrorIs(t, removeTree(parent, filepath.Base(path)), unix.EXDEV)
	requireNames(t, path, "job")
	requireNames(t, path+"/job", "unsaved")
}

func TestFailedExportOfAUserRemovesReadOnlyDirectories(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.store(snapshottest.Files{
		"a": {Type: tree.Directory, Mode: 0o555}, "a/b": {Type: tree.Directory, Mode: 0o555}, "a/b/file": newFile(""),
	})
	path := newSharedDirectory(t)
	// Only a tree that is whole has its modes.
	failing := Retry{RecordWritten: func() error { return unix.ENOSPC }}
	require.ErrorIs(t, Export(t.Context(), f.reader, root, path+"/export", failing, nobody, ignoreProgress),
		unix.ENOSPC)
	requireNames(t, path)
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, Export(ctx, f.reader, root, path+"/export", Retry{}, nobody, func(int64, int64) { cancel() }),
		context.Canceled)
	requireNames(t, path)
	require.NoError(t, Export(t.Context(), f.reader, root, path+"/export", Retry{}, nobody, ignoreProgress))
	f.requireContents(path+"/export", root)
}

func TestExportRemovesThePrivateDirectoryOfAFailedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.store(snapshottest.Files{"a": newFile("a")})
	path := t.TempDir()
	require.NoError(t, os.MkdirAll(path+"/.tine-export-0123456789abcdef/partial", 0o700))
	require.NoError(t, os.WriteFile(path+"/notes", nil, 0o600))
	err := Export(t.Context(), f.reader, root, path, Retry{}, caller.Identity{}, ignoreProgress)
	require.Equal(t, errcode.AlreadyExists, errcode.Classify(err))
	requireNames(t, path, ".tine-export-0123456789abcdef", "notes")
	require.NoError(t, os.Remove(path+"/notes"))
	require.NoError(t, Export(t.Context(), f.reader, root, path, Retry{}, caller.Identity{}, ignoreProgress))
	requireNames(t, path, "a")
}

// doneObserver calls onWait when its user starts to wait for its end.
type doneObserver struct {
	context.Context
	onWait func()
}

func (o doneObserver) Done() <-chan struct{} {
	o.onWait()
	return o.Context.Done()
}

func TestExportWaitsForTheCleanupOfAFailingOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.store(snapshottest.Files{"a": newFile("a")})
	path := t.TempDir() + "/export"
	secondResult := make(chan error, 1)
	first := Retry{RequestID: "first", RecordWritten: func() error {
		waiting := make(chan struct{})
		reportWait := sync.OnceFunc(func() { close(waiting) })
		go func() {
			defer reportWait()
			ctx := doneObserver{Context: t.Context(), onWait: reportWait}
			secondResult <- Export(ctx, f.reader, root, path, Retry{}, caller.Identity{}, ignoreProgress)
		}()
		<-waiting
		return context.Canceled
	}}
	require.ErrorIs(t, Export(t.Context(), f.reader, root, path, first, caller.Identity{}, ignoreProgress),
		context.Canceled)
	require.NoError(t, <-secondResult)
	requireNames(t, path, "a")
}
