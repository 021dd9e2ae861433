package layer

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func (f *fixture) setPatterns(patterns ...string) *exclude.Policy {
	rules, err := exclude.Compile(patterns)
	require.NoError(f, err)
	f.layer.SetPolicy(CapturePolicy{Rules: rules, Reader: f.reader, Base: f.base})
	return rules
}

// listExcludedChanges returns "KIND PATH" for each change.
func (f *fixture) listExcludedChanges() (lines []string) {
	captured := f.takeCapture(CaptureOptions{NeverFreeze: true})
	changes, isTruncated, err := captured.ListExcludedChanges(f.Context(), f.reader, f.head, snapshot.ChangePage{
		Limit: 1000,
	})
	require.NoError(f, err)
	require.False(f, isTruncated)
	for _, change := range changes {
		lines = append(lines, fmt.Sprint(change.Kind, " ", change.Path))
	}
	return lines
}

func TestExcludedPathsAreLeftOutAndReported(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"out/tracked": "base", "out/removed": "base", "out/sub/same": "base"})
	f.setPatterns("/out/", "/src/secret")
	f.runShell(`echo -n edited > out/tracked; rm out/removed; mkdir src out/new; touch out/object out/new/a src/kept
		echo -n hidden > src/secret`)
	f.saveCheckpoint()
	expected := []string{"added out/new/", "added out/object", "deleted out/removed", "modified out/tracked"}
	require.Equal(t, append(expected, "added src/secret"), f.listExcludedChanges())
	head := f.readHead()
	require.Equal(t, "base", head["out/tracked"].Data)
	require.Contains(t, head, "src/kept")
	require.NotContains(t, head, "out/object")
	require.NotContains(t, head, "src/secret")

	f.writeFile("out/object", "rebuilt")
	f.requireNoChange()
	f.runShell(`mv src lib`)
	f.saveCheckpoint()
	require.Equal(t, expected, f.listExcludedChanges())
	require.Equal(t, "hidden", f.readHead()["lib/secret"].Data)
}

func TestRenamedDirectoryOfTheBaseFollowsThePolicy(t *testing.T) {
	f := startMemoryFixture(
		t,
		map[string]string{"tmp/deep/secret": "base", "tmp/kept": "base", "tmp/tracked.o": "base"},
	)
	f.setPatterns("/out/deep/secret", "*.o")
	f.runShell("mv tmp out")
	for range 2 {
		f.saveCheckpoint()
		require.NotContains(t, f.readHead(), "out/deep/secret")
		require.Contains(t, f.readHead(), "out/tracked.o")
		require.Equal(t, []string{"added out/deep/secret"}, f.listExcludedChanges())
		paths, _, _, err := f.layer.ListPaths(t.Context())
		require.NoError(t, err)
		require.Contains(t, paths, "out/")
		f.layer.Reset()
	}
	f.saveCheckpoint()
	f.runShell("mv out other")
	f.verifyCheckpoint()
	require.Empty(t, f.listExcludedChanges())
}

func TestRescueLeavesOutARenamedExcludedFile(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"tmp/secret": "base"})
	f.setPatterns("/out/secret")
	f.runShell("mv tmp out")
	f.layer.Reset()
	config := snapshot.BuildConfig{Base: &f.base, Packs: f.packs.GetWriterConfig()}
	result, err := snapshot.Build(t.Context(), f.reader, *f.takeCapture(CaptureOptions{}).Change, config)
	require.NoError(t, err)
	require.NotContains(t, f.readSnapshot(result.Root), "out/secret")
}

func TestLocksFollowRenamesOfTheirDirectory(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"template/index.lock": "base"})
	f.setPatterns()
	f.runShell("mkdir -p .git/refs; touch .git/index.lock .git/refs/a.lock; mkdir nested; mv template nested/.git")
	f.saveCheckpoint()
	for path := range f.readHead() {
		require.NotContains(t, path, ".lock")
	}
	require.Empty(t, f.listExcludedChanges())
	f.runShell("mv .git plain; mv nested/.git nested/plain")
	f.verifyCheckpoint()
}

// The patterns are anchored and match nothing in the base, so no checkpoint may ever hold an excluded path.
func TestCheckpointsFollowThePolicyUnderRandomOperations(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f, mutator := startModel(t, seed)
		rules := f.setPatterns("/a/c/b", "/b/c/", "/c/**/a", "/*/a/c", "/c/b", "!/c/b/")
		for range 3 * modelRoundCount {
			for range 1 + mutator.random.IntN(8) {
				mutator.mutate()
			}
			switch mutator.random.IntN(8) {
			case 0:
				f.layer.Reset()
			case 1:
				f.takeCapture(CaptureOptions{}) // A checkpoint that fails.
			default:
				f.saveCheckpoint()
				f.requireHeadFollowsPolicy(rules)
			}
		}
	})
}

func (f *fixture) requireHeadFollowsPolicy(rules *exclude.Policy) {
	saved := snapshottest.Files{}
	var excluded []string
	for path, file := range f.readSnapshot(f.importDirectory(f.root)) {
		isDirectory := file.Type == tree.Directory
		if !rules.IsOmitted(path, isDirectory) {
			saved[path] = file
		} else if parent := filepath.Dir(path); parent == "." || !rules.IsOmitted(parent, true) {
			excluded = append(excluded, path)
		}
	}
	require.Equal(f, saved, f.readHead())
	var listed []string
	for _, line := range f.listExcludedChanges() {
		listed = append(listed, strings.TrimSuffix(strings.TrimPrefix(line, "added "), "/"))
	}
	require.Equal(f, slices.Sorted(slices.Values(excluded)), slices.Sorted(slices.Values(listed)))
}

func TestSavedAndExcludedEntriesMoveWithTheirParent(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		f := startMemoryFixture(t, map[string]string{"app/modules/saved": "base", "app/a.o": "base", "app/b.o": "base"})
		f.setPatterns("modules/", "*.o")
		f.runShell("rm app/b.o")
		f.saveCheckpoint()
		f.runShell("touch app/modules/cache app/b.o; echo edit >> app/a.o; mv app web")
		if isReset {
			f.layer.Reset()
		}
		f.saveCheckpoint()
		head := f.readHead()
		require.ElementsMatch(t, []string{"", "web", "web/a.o", "web/modules", "web/modules/saved"},
			slices.Collect(maps.Keys(head)))
		require.Equal(t, "base", head["web/a.o"].Data)
	}
}

func TestModeAndModTimeOfExcludedDirectoryAreReported(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"out/keys/file": "base", "out/stamp/file": "base"})
	f.setPatterns("out/")
	f.runShell("chmod 710 out/keys; touch -d 2001-01-01 out/stamp")
	require.Equal(t, []string{"modified out/keys/", "modified out/stamp/"}, f.listExcludedChanges())
}

func TestDeletedExcludedEntryStaysDeletedWhenAnotherIsMovedToItsName(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"app/a.o": "1", "app/d.o/file": "2", "file": "3", "other/file": "4"})
	f.setPatterns("*.o")
	f.runShell("rm -r app/a.o app/d.o")
	f.saveCheckpoint()
	f.runShell("mv file app/a.o; mv other app/d.o; mv app web")
	f.layer.Reset()
	f.saveCheckpoint()
	require.ElementsMatch(t, []string{"", "web"}, slices.Collect(maps.Keys(f.readHead())))
}

func TestExcludedFileMovesWithItsParentAfterARestart(t *testing.T) {
	const replace = "echo edit > new; mv new "
	for name, test := range map[string]struct {
		// A checkpoint follows each of saved. lost is captured, but not published.
		saved        []string
		lost, last   string
		expectedPath string
		isDeleted    bool
		// isUnrecorded stands for a layer of release 0.3.0.
		isUnrecorded bool
	}{
		"replaced": {last: replace + "app/sub/a.o; mv app web", expectedPath: "web/sub/a.o"},
		"renamed twice": {
			saved: []string{"mv app web"}, last: replace + "web/sub/a.o; mv web api",
			expectedPath: "api/sub/a.o",
		},
		"renamed back": {
			saved: []string{"mv app web"}, last: replace + "web/sub/a.o; mv web app",
			expectedPath: "app/sub/a.o",
		},
		"moved out": {
			saved: []string{"mv app web"}, last: replace + "web/sub/a.o; mv web/sub lib",
			expectedPath: "lib/a.o",
		},
		"name is reused": {
			saved: []string{"mv app web; mv other app"}, last: replace + "web/sub/a.o; mv web api",
			expectedPath: "api/sub/a.o",
		},
		"lost publication": {
			saved: []string{"mv app web"}, lost: "mv web ui", last: replace + "ui/sub/a.o; mv ui api",
			expectedPath: "api/sub/a.o",
		},
		"unrecorded rename": {
			saved: []string{"mv app web"}, last: replace + "web/sub/a.o; mv web api",
			expectedPath: "api/sub/a.o", isUnrecorded: true,
		},
		"saved deletion": {
			saved: []string{"rm app/sub/a.o; mv app web; mv other app"}, last: replace + "web/sub/a.o; mv web api",
			expectedPath: "api/sub/a.o", isDeleted: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startMemoryFixture(t, map[string]string{"app/sub/a.o": "base", "other/sub/a.o": "other"})
			f.setPatterns("*.o")
			for _, script := range test.saved {
				f.runShell(script)
				if !test.isUnrecorded {
					require.NoError(t, f.layer.SyncCapture(f.takeCapture(CaptureOptions{}), 0))
				}
				f.saveCheckpoint()
			}
			if test.lost != "" {
				f.runShell(test.lost)
				require.NoError(t, f.layer.SyncCapture(f.takeCapture(CaptureOptions{}), 0))
			}
			f.runShell(test.last)
			f.reopenLayer()
			f.setPatterns("*.o")
			f.saveCheckpoint()
			if test.isDeleted {
				require.NotContains(t, f.readHead(), test.expectedPath)
			} else {
				require.Equal(t, "base", f.readHead()[test.expectedPath].Data)
			}
		})
	}
}
