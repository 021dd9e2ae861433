package search

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

type fixture struct {
	*testing.T
	*Service
	packs snapshottest.Packs
	// files start as fileCount of them, each with "word" and its number.
	files snapshottest.Files
}

func newFixture(t *testing.T, fileCount int) *fixture {
	f := &fixture{T: t, files: snapshottest.Files{}}
	for number := range fileCount {
		path := fmt.Sprintf("d%d/e%d/file%d", number%3, number%7, number)
		f.files[path] = snapshottest.NewFile(fmt.Sprintf("a word%d;", number))
	}
	f.startService(t.TempDir(), 1<<30)
	return f
}

func (f *fixture) startService(directory string, maxBytes int64) {
	f.Service = NewService(f.Context(), Config{
		Directory: directory, MaxBytes: maxBytes, Reader: snapshot.NewReader(&f.packs, snapshot.ReaderConfig{}),
		IsIdle: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
	f.Cleanup(f.Wait)
}

func (f *fixture) commitFiles() Snapshot {
	config := snapshot.BuildConfig{Packs: f.packs.GetWriterConfig()}
	result, err := snapshot.Build(f.Context(), f.config.Reader, f.files.GetChange(), config)
	require.NoError(f, err)
	return Snapshot{Root: result.Root}
}

func (f *fixture) indexFiles() Snapshot {
	target := f.commitFiles()
	require.NoError(f, f.Build(f.Context(), target, &call.Progress{}))
	return target
}

func newQuery(literal string) Query {
	return Query{Directories: []string{""}, Content: []Term{{literal}}, IsOwner: true}
}

// listCandidates marks a directory with a final "/". It returns once the work that the query has started is done.
func (f *fixture) listCandidates(target Snapshot, query Query) []string {
	f.Helper()
	found, err := f.FindCandidates(f.Context(), target, query)
	require.NoError(f, err)
	f.Wait()
	for _, path := range found.Directories {
		found.Files = append(found.Files, path+"/")
	}
	return found.Files
}

func TestFirstSearchBuildsAnIndexThatOutlastsARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, maxShardRowCount+100)
	target := f.commitFiles()
	_, err := f.FindCandidates(t.Context(), target, newQuery("word0;"))
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	f.Wait()
	require.Equal(t, []string{"d0/e0/file0"}, f.listCandidates(target, newQuery("WORD0;")))
	require.Len(t, f.directory.listIndexes()[0].Shards, 2)

	f.startService(f.config.Directory, 1<<30)
	require.Equal(t, []string{"d2/e6/file9890"}, f.listCandidates(target, newQuery("word9890;")))
	named := Query{Directories: []string{"d1", "d2/e2"}, Path: []Term{{"file2/"}, {"file3/"}, {"file4/"}}}
	require.Equal(t, []string{"d1/e4/file4", "d2/e2/file2"}, f.listCandidates(target, named))
	_, err = f.FindCandidates(t.Context(), target, newQuery("word"))
	require.ErrorIs(t, err, errcode.LimitExceeded)
}

func TestIndexServesOnlyWhatAnotherSnapshotHas(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 100)
	for _, path := range []string{"deleted", "gone/below/file", "edited", "kept", "turned", "replaced/file"} {
		f.files[path] = snapshottest.NewFile("needle")
	}
	earlier := f.indexFiles()
	for _, path := range []string{"deleted", "gone/below/file", "turned", "replaced/file"} {
		delete(f.files, path)
	}
	for _, path := range []string{"turned/file", "replaced", "d0/e0/file0", "new/file"} {
		f.files[path] = snapshottest.NewFile("a needle")
	}
	f.files["edited"] = snapshottest.NewFile("other")
	later := f.commitFiles()
	expected := []string{"kept", "turned/file", "replaced", "d0/e0/file0", "new/file"}
	require.ElementsMatch(t, append(expected, "edited"), f.listCandidates(later, newQuery("needle")))
	require.ElementsMatch(t, expected, f.listCandidates(later, newQuery("needle")), "the changed files have filters")
	require.Len(t, f.listCandidates(earlier, newQuery("needle")), 6)
	require.Len(t, f.ListIndexes(), 1)

	for number := range 20 {
		f.files[fmt.Sprint("added", number)] = snapshottest.NewFile("")
	}
	require.Subset(t, f.listCandidates(f.commitFiles(), newQuery("needle")), expected)
	require.Len(t, f.ListIndexes(), 2, "a large difference starts a build")
}

func TestDoubtfulEntriesAreCandidates(t *testing.T) {
	t.Parallel()
	for _, isIndexed := range []bool{true, false} {
		f := newFixture(t, 200)
		f.indexFiles()
		f.files["utf16"] = snapshottest.NewFile("\xff\xfeo\x00")
		f.files["kelvin"] = snapshottest.NewFile("\u212a")
		f.files["binary"] = snapshottest.NewFile("\x00needle")
		f.files["chunked"] = snapshottest.NewFile(strings.Repeat("padding ", 600_000) + "\x00needle")
		f.files["d0/.gitignore"] = snapshottest.NewFile("[z-a]")
		f.files["unreadable"] = snapshottest.File{Type: tree.File, Mode: 0o200}
		f.files["private"] = snapshottest.File{Type: tree.File, Mode: 0o600}
		f.files["closed"] = snapshottest.File{Type: tree.Directory, Mode: 0o600}
		f.files["closed/below/file"] = snapshottest.NewFile("")
		target := f.commitFiles()
		if isIndexed {
			f.indexFiles()
		}
		query := newQuery("needle")
		f.listCandidates(target, query)
		expected := []string{"utf16", "kelvin", "chunked", "d0/.gitignore", "unreadable", "closed/"}
		require.ElementsMatch(t, expected, f.listCandidates(target, query))
		query.SearchesBinary = true
		query.IsOwner = false
		require.ElementsMatch(t, append(expected, "binary", "private"), f.listCandidates(target, query))
		query.Directories = []string{"closed/below"}
		_, err := f.FindCandidates(t.Context(), target, query)
		require.ErrorContains(t, err, "not indexed")
	}
}

func TestDamagedIndexNeverGivesAnotherAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 30)
	target := f.indexFiles()
	path := f.directory.listIndexes()[0].file.Name()
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	expected := f.listCandidates(target, newQuery("word"))
	const partCount = 24
	failureCount := 0
	for part := range partCount {
		damaged := append([]byte{}, intact...)
		clear(damaged[part*len(damaged)/partCount : (part+1)*len(damaged)/partCount])
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), damaged, 0o600))
		f.startService(directory, 1<<30)
		if found, err := f.FindCandidates(t.Context(), target, newQuery("word")); err == nil {
			require.Equal(t, expected, found.Files)
			continue
		}
		failureCount++
		f.Wait()
		_, _ = f.FindCandidates(t.Context(), target, newQuery("word")) // This starts a build, unless the first has.
		f.Wait()
		require.Equal(t, expected, f.listCandidates(target, newQuery("word")))
	}
	require.NotZero(t, failureCount)
}

func TestIndexesStayWithinTheirLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 30)
	first := f.indexFiles()
	byteCount := f.ListIndexes()[0].ByteCount
	f.startService(f.config.Directory, byteCount*5/2)
	f.files["second"] = snapshottest.NewFile("")
	second := f.indexFiles()
	f.listCandidates(first, newQuery("word"))
	f.files["third"] = snapshottest.NewFile("")
	f.indexFiles()
	require.NotNil(t, findExactIndex(f.directory.listIndexes(), first.Root))
	require.Nil(t, findExactIndex(f.directory.listIndexes(), second.Root))

	f.Free(math.MaxInt64)
	f.startService(f.config.Directory, byteCount/2)
	require.ErrorIs(t, f.Build(t.Context(), first, &call.Progress{}), errcode.NoSpace)
	entries, err := os.ReadDir(f.config.Directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestPacerYieldsOnlyOnABusyMachine(t *testing.T) {
	for isIdle, expected := range map[bool]time.Duration{true: time.Second, false: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			pace := newPacer(func() bool { return isIdle })
			for range 1000 {
				time.Sleep(time.Millisecond)
				require.NoError(t, pace(context.Background()))
			}
			require.Equal(t, expected, time.Since(start))
		})
	}
}

func TestNewMountMakesAnIdleHostBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService(t.Context(), Config{IsIdle: func() bool { return true }})
		require.True(t, service.isHostIdle())
		service.ObserveMount()
		require.False(t, service.isHostIdle())
		time.Sleep(mountQuietPeriod)
		require.True(t, service.isHostIdle())
	})
}
