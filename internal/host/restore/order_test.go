package restore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func newFileAt(seconds int64, data string) snapshottest.File {
	return snapshottest.File{Type: tree.File, Mode: 0o644, ModTime: tree.Timestamp{Seconds: seconds}, Data: data}
}

// Any file without a source's suffix may be built from any other, so every pair must keep its order.
func TestLiveTimesKeepTheOrderOfTheTarget(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		from := files{"Makefile": newFileAt(0, "")}
		to := files{"Makefile": newFileAt(0, "")}
		for index := range 12 {
			path := fmt.Sprintf("%d/%d", index%3, index)
			to[path] = newFileAt(1+random.Int64N(8), "target")
			from[path] = to[path]
			if random.IntN(4) == 0 {
				from[path] = newFileAt(100, "abandoned")
			}
		}
		f := newFixture(t, from, to)
		require.NoError(t, f.restore())
		f.requireContents(f.config.To)
		live := f.readLive()
		for path, file := range to {
			if from[path] != file {
				require.Greater(t, live[path].ModTime.Seconds, int64(100), path)
			}
			for otherPath, other := range to {
				if file.ModTime.Seconds < other.ModTime.Seconds {
					require.Negative(
						t,
						view.CompareTimes(live[path].ModTime, live[otherPath].ModTime),
						"%s, %s",
						path,
						otherPath,
					)
				}
			}
		}
	}
}

func TestUnchangedFilesThatAreNotNewerKeepTheirTimes(t *testing.T) {
	kept := files{"older.txt": newFileAt(0, ""), "b.c": newFileAt(1, ""), "Makefile": newFileAt(1, "")}
	from := maps.Clone(kept)
	to := maps.Clone(kept)
	from["a.c"] = newFileAt(9, "abandoned")
	to["a.c"] = newFileAt(1, "target")
	f := newFixture(t, from, to)
	f.config.TimeMode = OrderedTimes
	require.NoError(t, f.restore())
	for path, file := range kept {
		require.Equal(t, file, f.readLive()[path], path)
	}
}

// emptyLayer has only the staging directory, so each new mtime needs a copy-up.
type emptyLayer struct {
	Layer
	freeBytes int64
}

func (l emptyLayer) ListUpper(path string) ([]string, error) {
	if strings.HasPrefix(path, exclude.StagingPrefix) {
		return l.Layer.ListUpper(path)
	}
	names, err := l.Layer.ListUpper(path)
	return slices.DeleteFunc(names, func(name string) bool { return !exclude.IsStagingName(name) }), err
}

func (l emptyLayer) GetFreeSpace() (byteCount, inodeCount int64, err error) {
	return l.freeBytes, 1 << 30, nil
}

func TestStaleOutputStaysStaleOrIsRejected(t *testing.T) {
	for name, test := range map[string]struct {
		newerCount int64
		freeBytes  int64
		isExact    bool
	}{
		"within the limits": {2 * maxTouchCount, 1 << 30, true},
		"a large mount":     {maxSearchCount, 1 << 30, true},
		"slow copies":       {maxExactBytes / blockBytes, 1 << 30, true},
		"too little space":  {2 * maxTouchCount, 1 << 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			from := files{"Makefile": newFileAt(0, ""), "input": newFileAt(2, "")}
			for index := range test.newerCount {
				from[fmt.Sprint("newer/", index)] = newFileAt(3+index, "")
			}
			to := maps.Clone(from)
			from["output"] = newFileAt(9001, "abandoned")
			to["output"] = newFileAt(1, "stale")
			f := newFixture(t, from, to)
			f.config.Layer = emptyLayer{f, test.freeBytes}
			f.config.TimeMode = OrderedTimes
			result, err := Apply(t.Context(), f.config, func() error { return nil })
			if !test.isExact {
				require.ErrorIs(t, err, errcode.LimitExceeded)
				require.ErrorContains(t, err, `"output"`)
				require.Equal(t, f.readSnapshot(f.config.From), f.readLive())
				return
			}
			require.NoError(t, err)
			require.Empty(t, result.Warnings)
			live := f.readLive()
			require.Negative(t, view.CompareTimes(live["output"].ModTime, live["input"].ModTime))
		})
	}
}

func TestStaleOutputStaysStaleWhateverTheNamesAre(t *testing.T) {
	for name, test := range map[string]struct{ output, input, buildFile string }{
		"no build file":      {"out/data", "in/data", "other"},
		"generated source":   {"table.h", "generate.py", "Makefile"},
		"hashing build tool": {"out/data", "in/data", "go.mod"},
		"deep build file":    {"out/data", "in/data", "in/sub/Makefile"},
		"sibling directory":  {"app/program", "lib/version.h", "app/Makefile"},
	} {
		from := files{test.input: newFileAt(2, ""), test.buildFile: newFileAt(0, "")}
		to := maps.Clone(from)
		from[test.output] = newFileAt(9, "abandoned")
		to[test.output] = newFileAt(1, "stale")
		f := newFixture(t, from, to)
		f.config.TimeMode = OrderedTimes
		result, err := Apply(t.Context(), f.config, func() error { return nil })
		require.NoError(t, err)
		require.Empty(t, result.Warnings, name)
		live := f.readLive()
		require.Negative(t, view.CompareTimes(live[test.output].ModTime, live[test.input].ModTime), name)
	}
}

func TestObjectFileStaysOldIfTooManyFilesAreNewer(t *testing.T) {
	from := files{"Makefile": newFileAt(0, ""), "a.o": newFileAt(9000, "abandoned")}
	to := files{"Makefile": newFileAt(0, ""), "a.o": newFileAt(1, "target")}
	for index := range int64(maxTouchCount + 1) {
		from[fmt.Sprint(index, ".c")] = newFileAt(2+index, "")
		to[fmt.Sprint(index, ".c")] = newFileAt(2+index, "")
	}
	f := newFixture(t, from, to)
	f.config.Layer = emptyLayer{f, maxTouchCount * blockBytes}
	require.NoError(t, f.restore())
	require.Equal(t, f.readSnapshot(f.config.To), f.readLive())
}

func TestInputStaysNewerDespiteManyObjectFilesAndALargeFile(t *testing.T) {
	from := files{
		"rules.mk": newFileAt(0, ""),
		"input":    newFileAt(2, ""),
		"large":    newFileAt(9000, strings.Repeat("x", maxTouchBytes+1)),
	}
	for index := range int64(maxTouchCount + 1) {
		from[fmt.Sprint(index, ".o")] = newFileAt(3+index, "")
	}
	to := maps.Clone(from)
	from["output"] = newFileAt(9001, "abandoned")
	to["output"] = newFileAt(1, "stale")
	f := newFixture(t, from, to)
	f.config.Layer = emptyLayer{f, 2 * maxTouchBytes}
	require.NoError(t, f.restore())
	live := f.readLive()
	require.Negative(t, view.CompareTimes(live["output"].ModTime, live["input"].ModTime))
}
