package localdir

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/tree"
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
	require.NoError(f, Export(f.Context(), f.reader, root, path, caller.Identity{}, ignoreProgress))
	return path
}

func (f *fixture) restore(ctx context.Context, path string, config RestoreConfig) error {
	directory, err := os.Open(path)
	require.NoError(f, err)
	defer func() { _ = directory.Close() }()
	config.IsExcluded, config.HasWriter = excludeNothing, func(string) (bool, error) { return false, nil }
	if config.ReportProgress == nil {
		config.ReportProgress = ignoreProgress
	}
	return Restore(ctx, f.reader, directory, config)
}

var unusualFiles = snapshottest.Files{
	"plain":                  {Type: tree.File, Mode: 0o755, ModTime: tree.Timestamp{Seconds: 1e9, Nanoseconds: 123_456_789}, Data: "text"},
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
	require.ErrorIs(t, Export(t.Context(), f.reader, root, path, caller.Identity{}, ignoreProgress), errcode.Corrupt)
	require.NoDirExists(t, path)
}

func TestCallerRightsApply(t *testing.T) {
	f := newFixture(t)
	root := f.store(snapshottest.Files{"public": newFile("x"), "secret": {Type: tree.File, Mode: 0o600, Data: "x"}})
	source, shared := f.export(root), t.TempDir()
	for _, path := range []string{filepath.Dir(shared), filepath.Dir(source), shared} {
		require.NoError(t, os.Chmod(path, 0o777))
	}
	_, err := f.scan(source, nobody)
	require.ErrorContains(t, err, "secret")
	require.Equal(t, errcode.PermissionDenied, errcode.Classify(err))

	require.ErrorIs(t, Export(t.Context(), f.reader, root, shared, nobody, ignoreProgress), errcode.PermissionDenied)
	owned := filepath.Join(shared, "owned")
	require.NoError(t, Export(t.Context(), f.reader, root, owned, nobody, ignoreProgress))
	actual, err := f.scan(owned, nobody)
	require.NoError(t, err)
	require.Equal(t, tree.HashRoot(root), tree.HashRoot(actual))
}

func generateFiles(random *rand.Rand, directory string, files snapshottest.Files) snapshottest.Files {
	for index := range 4 {
		path, modTime := snapshot.JoinPath(directory, fmt.Sprint(index)), tree.Timestamp{Seconds: random.Int64N(2)}
		switch kind := random.IntN(5); {
		case kind == 0:
			files[path] = snapshottest.File{Type: tree.Symlink, Mode: 0o777, ModTime: modTime, Data: fmt.Sprint(random.IntN(4))}
		case kind == 1:
			files[path] = snapshottest.File{Type: tree.File, Mode: 0o400 | random.Uint32N(2), ModTime: modTime, Data: fmt.Sprint(random.IntN(2))}
		case kind < 4 && len(path) < 6:
			files[path] = snapshottest.File{Type: tree.Directory, Mode: 0o500 | random.Uint32N(2), ModTime: modTime}
			generateFiles(random, path, files)
		}
	}
	return files
}

func TestInterruptedRestoreContinues(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	current := f.store(generateFiles(random, "", snapshottest.Files{}))
	path := f.export(current)
	interruptedCount := 0
	for range 100 {
		config := RestoreConfig{From: current, To: f.store(generateFiles(random, "", snapshottest.Files{}))}
		ctx, cancel := context.WithCancel(t.Context())
		interrupting := config
		interrupting.ReportProgress = func(int64, int64) { cancel() }
		if err := f.restore(ctx, path, interrupting); err != nil {
			require.ErrorIs(t, err, context.Canceled)
			interruptedCount++
		}
		cancel()
		require.NoError(t, f.restore(t.Context(), path, config))
		f.requireContents(path, config.To)
		current = config.To
	}
	require.Greater(t, interruptedCount, 50)
}

func TestRestoreKeepsLaterWrites(t *testing.T) {
	for name, target := range map[string]snapshottest.Files{
		"replace": {"f": newFile("new")}, "delete": {}, "directory": {"f/child": newFile("new")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			config := RestoreConfig{From: f.store(snapshottest.Files{"f": newFile("old")}), To: f.store(target)}
			path := f.export(config.From)
			require.NoError(t, os.WriteFile(filepath.Join(path, "f"), []byte("job"), 0))
			require.NoError(t, unix.UtimesNano(filepath.Join(path, "f"), make([]unix.Timespec, 2)))
			require.ErrorIs(t, f.restore(t.Context(), path, config), errcode.UnsavedChanges)
			f.requireContents(path, f.store(snapshottest.Files{"f": newFile("job")}))
		})
	}
}

func TestRestoreKeepsAWriteThatFollowsItsCheck(t *testing.T) {
	f := newFixture(t)
	config := RestoreConfig{From: f.store(snapshottest.Files{"f": newFile("old")}), To: f.store(snapshottest.Files{"f": newFile("new")})}
	path := f.export(config.From)
	// Progress is reported while the draft is written, between the check and the swap.
	config.ReportProgress = func(int64, int64) { require.NoError(t, os.WriteFile(filepath.Join(path, "f"), []byte("job"), 0)) }
	require.ErrorIs(t, f.restore(t.Context(), path, config), errcode.UnsavedChanges)
	data, err := os.ReadFile(filepath.Join(path, "f"))
	require.NoError(t, err)
	require.Equal(t, "job", string(data))
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
