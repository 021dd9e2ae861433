package localdir

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var (
	newFile = snapshottest.NewFile
	nobody  = caller.Identity{UID: 65534, GID: 65534}
)

func excludeNothing(string, bool) bool { return false }
func ignoreProgress(int64, int64)      {}

type fixture struct {
	*testing.T
	packs  *snapshottest.Packs
	reader *snapshot.Reader
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	packs := &snapshottest.Packs{}
	return &fixture{T: t, packs: packs, reader: snapshot.NewReader(packs, snapshot.ReaderConfig{})}
}

func (f *fixture) build(change snapshot.Change) (tree.Entry, error) {
	result, err := snapshot.Build(f.Context(), f.reader, change, snapshot.BuildConfig{Packs: f.packs.GetWriterConfig()})
	if err != nil {
		return tree.Entry{}, err
	}
	return result.Root, nil
}

func (f *fixture) store(files snapshottest.Files) tree.Entry {
	root, err := f.build(files.GetChange())
	require.NoError(f, err)
	return root
}

func (f *fixture) scan(path string, identity caller.Identity) (tree.Entry, error) {
	scan, err := NewScan(path, identity, excludeNothing)
	if err != nil {
		return tree.Entry{}, err
	}
	defer scan.Close()
	return f.build(scan.Root)
}

func (f *fixture) requireContents(path string, expected tree.Entry) {
	f.Helper()
	actual, err := f.scan(path, caller.Identity{})
	require.NoError(f, err)
	changes, _, err := f.reader.SummarizeChanges(f.Context(), expected, actual, 10)
	require.NoError(f, err)
	require.Empty(f, changes)
}

func (f *fixture) export(root tree.Entry) string {
	path := filepath.Join(f.TempDir(), "export")
	require.NoError(f, Export(f.Context(), f.reader, root, path, Retry{}, caller.Identity{}, ignoreProgress))
	return path
}

var unusualFiles = snapshottest.Files{
	"plain": {
		Type:    tree.File,
		Mode:    0o755,
		ModTime: tree.Timestamp{Seconds: 1e9, Nanoseconds: 123_456_789},
		Data:    "text",
	},
	"locked":                 {Type: tree.Directory},
	"locked/\xff\n name":     {Type: tree.File},
	"empty":                  {Type: tree.Directory, Mode: 0o1777},
	"link":                   {Type: tree.Symlink, Mode: 0o777, Data: "/does/not/exist"},
	"sparse":                 newFile("start" + strings.Repeat("\x00", 3<<20)),
	strings.Repeat("n", 255): newFile("long name"),
}

func TestExportAndScanAreInverses(t *testing.T) {
	f := newFixture(t)
	files := maps.Clone(unusualFiles)
	files[strings.Repeat(strings.Repeat("d", 200)+"/", 30)+"deep"] = newFile("deep")
	root := f.store(files)
	path := f.export(root)
	require.NoError(t, unix.Mkfifo(filepath.Join(path, "empty", "fifo"), 0o600))
	require.NoError(t, unix.UtimesNano(filepath.Join(path, "empty"), make([]unix.Timespec, 2)))
	f.requireContents(path, root)
}

func TestArchiveExtractsToTheSnapshot(t *testing.T) {
	f := newFixture(t)
	root := f.store(unusualFiles)
	var archive bytes.Buffer
	require.NoError(t, WriteArchive(t.Context(), f.reader, root, &archive))
	path := t.TempDir()
	command := exec.CommandContext(t.Context(), "tar", "--extract", "--delay-directory-restore", "--directory", path)
	command.Stdin = &archive
	require.NoError(t, command.Run())
	f.requireContents(path, root)
}

func TestExportDropsSetuid(t *testing.T) {
	f := newFixture(t)
	path := f.export(f.store(snapshottest.Files{"program": {Type: tree.File, Mode: 0o6755, Data: "x"}}))
	f.requireContents(path, f.store(snapshottest.Files{"program": {Type: tree.File, Mode: 0o755, Data: "x"}}))
}

func TestFailedExportLeavesNothing(t *testing.T) {
	f := newFixture(t)
	root := f.store(snapshottest.Files{"a/empty": newFile(""), "b": newFile("data")})
	entry, err := f.reader.Lookup(t.Context(), root.Ref, "b")
	require.NoError(t, err)
	f.packs.Delete(entry.Ref.Locator.Pack)
	path := filepath.Join(t.TempDir(), "export")
	require.ErrorIs(t, Export(t.Context(), f.reader, root, path, Retry{}, caller.Identity{}, ignoreProgress),
		errcode.Corrupt)
	require.NoDirExists(t, path)
}

func TestCallerRightsApply(t *testing.T) {
	f := newFixture(t)
	root := f.store(snapshottest.Files{"public": newFile("x"), "secret": {Type: tree.File, Mode: 0o600, Data: "x"}})
	source := f.export(root)
	shared := t.TempDir()
	for _, path := range []string{filepath.Dir(shared), filepath.Dir(source), shared} {
		require.NoError(t, os.Chmod(path, 0o777))
	}
	_, err := f.scan(source, nobody)
	require.ErrorContains(t, err, "secret")
	require.Equal(t, errcode.PermissionDenied, errcode.Classify(err))

	require.ErrorIs(t, Export(t.Context(), f.reader, root, shared, Retry{}, nobody, ignoreProgress),
		errcode.PermissionDenied)
	owned := filepath.Join(shared, "owned")
	require.NoError(t, Export(t.Context(), f.reader, root, owned, Retry{}, nobody, ignoreProgress))
	actual, err := f.scan(owned, nobody)
	require.NoError(t, err)
	require.Equal(t, tree.HashRoot(root), tree.HashRoot(actual))
}
