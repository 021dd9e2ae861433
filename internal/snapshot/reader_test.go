package snapshot_test

import (
	"context"
	"io"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestEveryCorruptByteIsDetected(t *testing.T) {
	f := &fixture{TB: t}
	result := f.build(generateDirectory("a/b", 30).GetChange(), snapshot.BuildConfig{})
	expected := f.readFiles(result.Root)
	detectedCount := 0
	for _, info := range result.Packs {
		data := f.packs.GetPack(info.ID)
		for index := len(pack.Header); index < len(data); index++ {
			data[index] ^= 0x10
			actual, err := snapshottest.ReadFiles(t.Context(), f.newReader(), result.Root)
			if err == nil {
				// Some bits of a zstd header do not affect the output.
				require.True(t, maps.Equal(expected, actual))
			} else {
				require.Equal(t, errcode.Corrupt, errcode.Classify(err))
				detectedCount++
			}
			data[index] ^= 0x10
		}
	}
	require.Greater(t, detectedCount, 1000)
}

func TestMissingPackIsCorruptionNotAbsence(t *testing.T) {
	f := &fixture{TB: t}
	root := f.importFiles(files{"f": newFile("data")})
	f.packs.Delete(root.Ref.Locator.Pack)
	_, err := f.newReader().Lookup(t.Context(), root.Ref, "f")
	require.ErrorIs(t, err, errcode.Corrupt)
	require.NotErrorIs(t, err, errcode.NotFound)
}

// faultySource passes the results of Read, but not those of Reread, through fault.
type faultySource struct {
	pack.Source
	fault func([]byte) ([]byte, error)
}

func (s faultySource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := s.Source.Read(ctx, extent)
	if err != nil {
		return nil, err
	}
	return s.fault(slices.Clone(data))
}

func TestCorruptCopyIsFetchedAgain(t *testing.T) {
	f := &fixture{TB: t}
	root := f.importFiles(files{"a/f": newFile("data")})
	source := faultySource{&f.packs, func(data []byte) ([]byte, error) {
		data[len(data)-1]++
		return data, nil
	}}
	actual, err := snapshottest.ReadFiles(t.Context(), snapshot.NewReader(source, snapshot.ReaderConfig{}), root)
	require.NoError(t, err)
	require.Equal(t, newFile("data"), actual["a/f"])
}

func TestClosedConnectionIsNoEndOfFile(t *testing.T) {
	f := &fixture{TB: t}
	root := f.importFiles(files{"f": newFile("data")})
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF} {
		reader := snapshot.NewReader(faultySource{&f.packs, func([]byte) ([]byte, error) {
			return nil, errcode.Unavailable.Errorf("GET: %w", cause)
		}}, snapshot.ReaderConfig{})
		_, err := reader.Lookup(t.Context(), root.Ref, "f")
		require.ErrorIs(t, err, errcode.Unavailable)
		require.ErrorContains(t, err, cause.Error())
		require.NotErrorIs(t, err, cause)
	}
}

func TestOutageIsRetriedUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{TB: t}
		root := f.importFiles(files{"f": newFile("data")})
		outageEnd := time.Now().Add(45 * time.Second)
		reader := snapshot.NewReader(faultySource{&f.packs, func(data []byte) ([]byte, error) {
			if time.Now().Before(outageEnd) {
				return nil, errcode.Unavailable
			}
			return data, nil
		}}, snapshot.ReaderConfig{RetryTimeout: 30 * time.Second})

		_, err := reader.Lookup(t.Context(), root.Ref, "f")
		require.ErrorIs(t, err, errcode.Unavailable)
		found, err := reader.Lookup(t.Context(), root.Ref, "f")
		require.NoError(t, err)
		require.Equal(t, "f", found.Name)
	})
}

func TestSummaryOmitsImpliedDirectories(t *testing.T) {
	f := &fixture{TB: t}
	directory := entry{Type: tree.Directory, Mode: 0o755}
	touched := entry{Type: tree.Directory, Mode: 0o755, ModTime: tree.Timestamp{Seconds: 1}}
	oldRoot := f.importFiles(files{
		"gone/f":  newFile("1"),
		"kept/f":  newFile("1"),
		"touched": directory,
		"type":    newFile("1"),
	})
	newRoot := f.importFiles(files{
		"empty":   directory,
		"kept":    touched,
		"kept/f":  newFile("2"),
		"touched": touched,
		"type/f":  newFile("1"),
	})
	expected := []snapshot.PathChange{
		{Path: "empty", Kind: snapshot.Added},
		{Path: "gone/f", Kind: snapshot.Deleted},
		{Path: "kept/f", Kind: snapshot.Modified},
		{Path: "touched", Kind: snapshot.Modified},
		{Path: "type", Kind: snapshot.Modified},
		{Path: "type/f", Kind: snapshot.Added},
	}
	for limit := 5; limit <= 6; limit++ {
		changes, isTruncated, err := f.newReader().SummarizeChanges(t.Context(), oldRoot, newRoot, limit)
		require.NoError(t, err)
		require.Equal(t, expected[:limit], changes)
		require.Equal(t, limit == 5, isTruncated)
	}
}

func TestSummaryPagesContinueAfterAnyPath(t *testing.T) {
	f := &fixture{TB: t}
	// As bytes, "a-b" comes between "a" and "a/b".
	paths := []string{"a/b/c", "a/b/d", "a/c", "a-b", "a.b/c", "b"}
	added := files{}
	for _, path := range paths {
		added[path] = newFile("1")
	}
	oldRoot := f.importFiles(files{})
	newRoot := f.importFiles(added)
	for after, first := range map[string]int{
		"": 0, "a": 0, "a/b/c": 1, "a/b/cc": 1, "a/b/d": 2, "a/c": 3, "a/c/gone": 3, "a-b": 4, "a.b/c": 5, "b": 6,
	} {
		page := snapshot.ChangePage{After: &after, Limit: 2}
		changes, hasMore, err := f.newReader().SummarizePage(t.Context(), oldRoot, newRoot, page)
		require.NoError(t, err)
		listed := []string{}
		for _, change := range changes {
			listed = append(listed, change.Path)
		}
		require.Equal(t, paths[first:min(first+2, len(paths))], listed, "after %q", after)
		require.Equal(t, first+2 < len(paths), hasMore)
	}
}
