package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

type files = snapshottest.Files

var newFile = snapshottest.NewFile

// fixture is a plain directory that stands for a mount whose layer holds everything.
type fixture struct {
	*testing.T
	packs  snapshottest.Packs
	path   string
	config Config
	// onCall runs in each call of the Layer, and may fail it.
	onCall func(method string) error
}

func newFixture(t *testing.T, from, to files) *fixture {
	f := &fixture{T: t, path: filepath.Join(t.TempDir(), "mount"), onCall: func(string) error { return nil }}
	views, err := view.Store{Directory: t.TempDir()}.OpenSet("mount")
	require.NoError(t, err)
	f.config = Config{
		Reader: snapshot.NewReader(&f.packs, snapshot.ReaderConfig{}), Layer: f, Views: views,
		RootTimeRepair:   &RootTimeRepair{},
		ListExcluded:     func(context.Context, bool) ([]string, error) { return nil, nil },
		ListChanges:      func(context.Context, []string) ([]string, error) { return nil, nil },
		ListUntracked:    func(_ context.Context, paths []string) ([]string, error) { return paths, nil },
		IsContentDerived: func(string) bool { return false },
		Classify:         (*exclude.Policy)(nil).Classify, ReportProgress: func(int64, int64) {},
	}
	f.config.From = f.build(from.GetChange())
	f.config.To = f.build(to.GetChange())
	require.NoError(
		t,
		localdir.Export(
			t.Context(),
			f.config.Reader,
			f.config.From,
			f.path,
			localdir.Retry{},
			caller.Identity{},
			f.config.ReportProgress,
		),
	)
	f.config.Root, err = os.Open(f.path)
	require.NoError(t, err)
	t.Cleanup(func() { closeFile(f.config.Root) })
	return f
}

func (f *fixture) ListUpper(path string) (names []string, err error) {
	entries, _ := os.ReadDir(filepath.Join(f.path, path))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, f.onCall("ListUpper " + path)
}

func (f *fixture) ProtectUpperEntries(string, *os.File) (func() error, error) {
	return nil, errors.ErrUnsupported
}

func (f *fixture) ClearUpperProtection(string, *os.File) error { return nil }

func (f *fixture) SealAfterUnlink(_ string, unlink func() error) error { return unlink() }

func (f *fixture) HasWriter(path string) (bool, error) { return false, f.onCall("HasWriter " + path) }

func (f *fixture) HasJobFlag(string) (bool, error) { return true, nil }

func (f *fixture) GetFreeSpace() (byteCount, inodeCount int64, err error) {
	return 1 << 40, 1 << 30, nil
}

func (f *fixture) Sync(uint64) error { return f.onCall("Sync") }

func (f *fixture) WithExtraSpace(_, _ int64, run func() error) error {
	if err := f.onCall("WithExtraSpace"); err != nil {
		return err
	}
	return run()
}

func (f *fixture) build(change snapshot.Change) tree.Entry {
	result, err := snapshot.Build(
		f.Context(),
		f.config.Reader,
		change,
		snapshot.BuildConfig{Packs: f.packs.GetWriterConfig()},
	)
	require.NoError(f, err)
	return result.Root
}

func (f *fixture) readSnapshot(root tree.Entry) files {
	read, err := snapshottest.ReadFiles(f.Context(), f.config.Reader, root)
	require.NoError(f, err)
	return read
}

// readLive returns the directory's files with their live mtimes.
func (f *fixture) readLive() files { return f.readSnapshot(f.scanMount()) }

func (f *fixture) scanMount() tree.Entry {
	scan, err := localdir.NewScan(f.path, caller.Identity{}, func(string, bool) bool { return false })
	require.NoError(f, err)
	defer scan.Close()
	return f.build(scan.Root)
}

// requireContents compares what a checkpoint would save.
func (f *fixture) requireContents(expected tree.Entry) {
	f.Helper()
	actual := f.readLive()
	for path, file := range actual {
		file.ModTime = f.config.Views.GetStoredTime(file.ModTime)
		actual[path] = file
	}
	require.Equal(f, f.readSnapshot(expected), actual)
}

func (f *fixture) restore() error {
	_, err := Apply(f.Context(), f.config, func() error { return nil })
	return err
}

// writeFile keeps the mtime, so that only the content shows the write.
func (f *fixture) writeFile(path, data string) {
	require.NoError(f, os.WriteFile(filepath.Join(f.path, path), []byte(data), 0o644))
	require.NoError(f, unix.UtimesNano(filepath.Join(f.path, path), make([]unix.Timespec, 2)))
}

func (f *fixture) readContents() map[string]string {
	contents := map[string]string{}
	for path, file := range f.readLive() {
		if file.Type == tree.File {
			contents[path] = file.Data
		}
	}
	return contents
}

// commitAndCrash stops after moveCount moves, and leaves the staging directory behind.
func (f *fixture) commitAndCrash(moveCount int) {
	p, err := newPlan(f.Context(), f.config)
	require.NoError(f, err)
	require.NoError(f, f.config.Views.Add(p.view))
	s, err := createStaging(p.config, p.view)
	require.NoError(f, err)
	defer s.close()
	planned, err := p.stage(f.Context(), s)
	require.NoError(f, err)
	require.NoError(f, s.writeJournal(planned, func() error { return nil }))
	if moveCount < len(planned.Moves) {
		planned = &journal{Renames: planned.Renames, Moves: planned.Moves[:moveCount]}
	}
	require.NoError(f, s.commit(f.Context(), planned))
}

func generateFiles(random *rand.Rand, directory string, generated files) files {
	for index := range 4 {
		path := snapshot.JoinPath(directory, fmt.Sprint(index))
		file := snapshottest.File{ModTime: tree.Timestamp{Seconds: random.Int64N(3)}, Data: fmt.Sprint(random.IntN(2))}
		switch kind := random.IntN(5); {
		case kind == 0:
			file.Type = tree.Symlink
			file.Mode = 0o777
			generated[path] = file
		case kind == 1:
			file.Type = tree.File
			file.Mode = 0o400 | random.Uint32N(2)
			generated[path] = file
		case kind < 4 && len(path) < 6:
			generated[path] = snapshottest.File{
				Type:    tree.Directory,
				Mode:    0o500 | random.Uint32N(2),
				ModTime: file.ModTime,
			}
			generateFiles(random, path, generated)
		}
	}
	return generated
}

func runSeeds(t *testing.T, seedCount uint64, run func(f *fixture, random *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			run(newFixture(t, generateFiles(random, "", files{}), generateFiles(random, "", files{})), random)
		})
	}
}

func TestFailureOfAnyCallChangesNothing(t *testing.T) {
	runSeeds(t, 8, func(f *fixture, _ *rand.Rand) {
		injected := errors.New("injected")
		for failingCall := int64(1); ; failingCall++ {
			var callCount atomic.Int64
			f.onCall = func(string) error {
				if callCount.Add(1) == failingCall {
					return injected
				}
				return nil
			}
			isCommitted := false
			_, err := Apply(f.Context(), f.config, func() error {
				isCommitted = true
				return nil
			})
			if isCommitted {
				if callCount.Load() < failingCall || err != nil && !errors.Is(err, injected) {
					require.NoError(f, err)
				}
				require.Greater(f, failingCall, int64(1))
				break
			}
			require.ErrorIs(f, err, injected)
			require.NotErrorIs(f, err, ErrInterrupted)
			require.Equal(f, f.readSnapshot(f.config.From), f.readLive())
		}
		f.onCall = func(string) error { return nil }
		require.NoError(f, CleanUp(f.Context(), f.config))
		f.requireContents(f.config.To)
	})
}

func TestCrashAfterAnyMoveIsRolledBack(t *testing.T) {
	runSeeds(t, 30, func(f *fixture, random *rand.Rand) {
		f.commitAndCrash(random.IntN(8))
		require.NoError(f, RollBack(f.Context(), f.config))
		require.Equal(f, f.readSnapshot(f.config.From), f.readLive())
		require.NoError(f, f.restore())
		f.requireContents(f.config.To)
	})
}

func TestRenamedDirectoryIsRenamedBack(t *testing.T) {
	for _, path := range []string{"moved", "new/moved"} {
		from := files{path + "/file": newFile("data"), path + "/edited": newFile("old")}
		to := files{"original/file": newFile("data"), "original/edited": newFile("new")}
		for index := range minRenamedCount {
			from[fmt.Sprint(path, "/", index)] = newFile("")
			to[fmt.Sprint("original/", index)] = newFile("")
		}
		f := newFixture(t, from, to)
		f.config.TimeMode = StoredTimes
		before, err := os.Stat(filepath.Join(f.path, path, "file"))
		require.NoError(t, err)
		f.commitAndCrash(2)
		require.NoError(t, RollBack(t.Context(), f.config))
		f.requireContents(f.config.From)
		require.NoError(t, f.restore())
		f.requireContents(f.config.To)
		after, err := os.Stat(filepath.Join(f.path, "original/file"))
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after))
	}
}

// Release 0.1.0 replaced files one by one, so a restore that it began may be pending on a mixed tree.
func TestPartlyRestoredMountIsFinished(t *testing.T) {
	target := files{"a": newFile("new"), "b": newFile("new"), "d/c": newFile("new"), "d/e": newFile("new")}
	target[""] = snapshottest.File{Type: tree.Directory, Mode: 0o755, ModTime: tree.Timestamp{Seconds: 1}}
	f := newFixture(t, files{"a": newFile("old"), "b": newFile("old")}, target)
	f.writeFile("a", "new")
	require.NoError(t, os.Mkdir(filepath.Join(f.path, "d"), 0o700))
	f.writeFile("d/c", "new")
	require.NoError(t, f.restore())
	f.requireContents(f.config.To)
}

func TestCanceledRestoreChangesNothing(t *testing.T) {
	f := newFixture(t, files{"a": newFile("old")}, files{"a": newFile("new")})
	ctx, cancel := context.WithCancel(t.Context())
	f.onCall = func(method string) error {
		if method == "WithExtraSpace" {
			cancel()
		}
		return nil
	}
	_, err := Apply(ctx, f.config, func() error { return nil })
	require.ErrorIs(t, err, context.Canceled)
	f.requireContents(f.config.From)
}

func TestWriteDuringARestoreRejectsAllOfIt(t *testing.T) {
	from := files{"a": newFile("old"), "d/f": newFile("old")}
	for name, test := range map[string]struct {
		target      files
		writtenPath string
	}{
		"replaced file":             {files{"a": newFile("new"), "d/f": newFile("new")}, "d/f"},
		"removed directory":         {files{"a": newFile("new")}, "d/f"},
		"new file in a removed one": {files{"a": newFile("new")}, "d/g"},
		"file becomes a directory":  {files{"a": newFile("new"), "d/f/child": newFile("new")}, "d/f"},
		"name that the target adds": {files{"a": newFile("new"), "d/f": newFile("old"), "d/g": newFile("new")}, "d/g"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, from, test.target)
			f.onCall = func(method string) error {
				if method == "WithExtraSpace" {
					f.writeFile(test.writtenPath, "job")
				}
				return nil
			}
			err := f.restore()
			require.ErrorIs(t, err, errcode.UnsavedChanges)
			require.ErrorContains(t, err, test.writtenPath)
			expected := map[string]string{"a": "old", "d/f": "old"}
			expected[test.writtenPath] = "job"
			require.Equal(t, expected, f.readContents())
		})
	}
}

func TestRollBackKeepsWritesToBothVersions(t *testing.T) {
	f := newFixture(t, files{"a": newFile("old"), "b": newFile("old")}, files{"a": newFile("new"), "b": newFile("new")})
	f.commitAndCrash(2)
	slots, err := filepath.Glob(filepath.Join(f.path, exclude.StagingPrefix+"*", "0"))
	require.NoError(t, err)
	f.writeFile(strings.TrimPrefix(slots[0], f.path), "early")
	f.writeFile("a", "late")
	require.NoError(t, RollBack(t.Context(), f.config))
	conflictName := conflictPrefix + slots[0][len(slots[0])-10:len(slots[0])-2] + "-0"
	require.Equal(t, map[string]string{"a": "late", "b": "old", conflictName: "early"}, f.readContents())
}

func TestJournalOfAnotherRestoreIsNotReplayed(t *testing.T) {
	f := newFixture(t, files{"a": newFile("old")}, files{"a": newFile("new")})
	f.commitAndCrash(1)
	f.config.From = f.config.To
	f.config.To = f.build(files{}.GetChange())
	require.NoError(t, RollBack(t.Context(), f.config))
	require.Equal(t, map[string]string{"a": "new"}, f.readContents())
}

func TestOtherChangesOfTheMountStay(t *testing.T) {
	f := newFixture(
		t,
		files{"d/a": newFile("old"), "d/b": newFile("old")},
		files{"d/a": newFile("new"), "d/b": newFile("old")},
	)
	f.writeFile("d/b", "job")
	f.writeFile("c", "job")
	require.NoError(t, f.restore())
	require.Equal(t, map[string]string{"d/a": "new", "d/b": "job", "c": "job"}, f.readContents())
}

func FuzzParseJournal(f *testing.F) {
	f.Add([]byte(`{"version":1,"moves":[{"path":"YS9i"}],"edits":[{"path":""}]}`))
	f.Add([]byte(`{"version":1,"moves":[{"path":"Li4vYQ=="}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseJournal(data); err == nil {
			for _, current := range parsed.Moves {
				require.True(t, fs.ValidPath(strings.ToValidUTF8(string(current.Path), "x")), "%q", current.Path)
			}
		}
	})
}
