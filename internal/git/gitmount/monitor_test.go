package gitmount_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func runInFork(t *testing.T, test func(t *testing.T, m *mount)) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		f := newFixture(t, shell)
		test(t, f.fork(f.imported))
	})
}

func (m *mount) requireStatus(expected string, expectedCost statusCost) {
	m.Helper()
	output, cost := m.measureStatus("")
	require.Equal(m, expected, output)
	require.Equal(m, expectedCost, cost)
}

func TestFirstStatusExaminesNothing(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run("git log; git rev-parse HEAD")
		require.Empty(t, m.listUnsavedChanges())
		m.requireStatus("", statusCost{})
		require.Empty(t, m.run("git fsck --no-progress 2>&1"))
	})
}

func TestStatusAtAnotherPathExaminesNothing(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		output, cost := m.measureStatus(`unshare -m sh -ec 'mount --bind . "$0"; cd "$0"; "$@"' ` + t.TempDir())
		require.Empty(t, output)
		require.Zero(t, cost)
		m.requireStatus("", statusCost{})
	})
}

func TestForksOfForksExamineOnlyWhatChanged(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run("echo 1 >>d/1/x; git commit -q -a -m change; git status; echo 2 >>d/1/y")
		child := m.fork(m.saveCheckpoint())
		child.run("echo 3 >d/new")
		grandchild := m.fork(child.saveCheckpoint())
		grandchild.requireStatus(" M d/1/y\n?? d/new", statusCost{statCount: 1, listCount: 3})
	})
}

func TestLostLogCostsOnlyTheLayer(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run(
			"echo 1 | tee d/1/added >d/2/untracked; git add d/1/added; git status; git status; " +
				"rm d/1/added d/2/untracked",
		)
		m.restart()
		child := m.fork(m.saveCheckpoint())
		for _, current := range []*mount{m, child} {
			current.requireStatus("AD d/1/added", statusCost{statCount: 1, listCount: 4})
		}
	})
}

func TestUnknownTokenResetsTheUntrackedCache(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		// Filling in an entry's stat data invalidates its directory too, so that must have happened before.
		m.run("git -c core.fsmonitor=false status; git status; git status")
		m.monitor.Detach()
		m.run("echo 1 >c/a/b/new; echo 1 >>a/x; git add a/x")
		m.startMonitor()
		// This command gets a new token, and saves it without listing any directory.
		m.run("echo 1 >>a/y; git add a/y")
		require.Equal(t, "M  a/x\nM  a/y\n?? c/a/b/new", m.run("git status --porcelain"))
		_, cost := m.measureStatus("")
		require.Zero(t, cost.listCount)
	})
}

func TestSwappedDirectoriesAreListedAgain(t *testing.T) {
	for _, setIndex := range []string{"", "cp .git/index .git/copy; export GIT_INDEX_FILE=.git/copy"} {
		t.Run("", func(t *testing.T) {
			runInFork(t, func(t *testing.T, m *mount) {
				require.Equal(t, "?? first/", m.run(setIndex+`
					mkdir -p first/inner second/inner; echo 1 >second/inner/new; git status >/dev/null
					mv first old; mv second first; git status --porcelain`))
			})
		})
	}
}

func TestExcludedFilesAreSeenByGit(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.setExclude("/c/")
		require.Equal(t, "?? c/a/new", m.run("echo 1 >c/a/new; git status --porcelain"))
		require.Equal(t, "A  c/a/b/new", m.run("mv c/a/new c/a/b; git add -A; git status --porcelain"))
		require.Equal(t, "AD c/a/b/new", m.fork(m.saveCheckpoint()).run("git status --porcelain"))
	})
}

func TestUnusualNamesReachGit(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		const forEachName = `for name in 'two words' '%s\c\0101' '*' ' end' "$(printf 'line\nbreak\3771')"; do `
		m.run(forEachName + `echo 1 >"$name"; done; git add -A; git commit -q -m names; git status; git status`)
		require.Equal(t, "5", m.run(forEachName+`echo 2 >"$name"; done; git status --porcelain | grep -c '^ M'`))
	})
}

func TestOtherWorktreesDoNotUseTheHook(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		for _, create := range []string{
			"git worktree add -q other", "mkdir other; cp -al .git other; cp -a [a-d] .git?* other",
			"mkdir other; cp -a .git* [a-d] other",
		} {
			script := create + "; cd other; git status >/dev/null; git status >/dev/null; echo 1 >>a/x; " +
				"git status --porcelain 2>&1; rm -r ../other"
			require.Equal(t, " M a/x", m.run(script))
		}
	})
}

func TestReplyThatIsCutShortIsIgnored(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.monitor.Detach()
		// The shell that makes the query prints a part of a reply, and its open then succeeds, as after a daemon's
		// death.
		require.Equal(t, " M a/x", m.run(`mkdir ../bin
			printf '#!/bin/sh\nprintf "token\\0a/y\\0"; exec /bin/sh "$@"' >../bin/sh
			chmod +x ../bin/sh; echo 1 >>a/x; PATH=$PWD/../bin:$PATH git status --porcelain`))
	})
}

func TestReplyGoesOnlyIntoAPipe(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		// The file gets the hook's own reply, which starts with a token that no daemon issues.
		require.Equal(t, "unknown",
			m.run(`printf '#!/bin/sh\nexec /bin/sh -c "$2" "$3" "$4" "$5" "$6" >>../output' >../sh
			mkdir ../bin; install ../sh ../bin; echo 1 >>a/x
			PATH=$PWD/../bin:$PATH git status >/dev/null 2>&1; tr '\0' '\n' <../output | head -n 1`))
	})
}

func TestCheckpointLeavesOutLocks(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run(`git init -q nested; echo 1 >Cargo.lock; git add Cargo.lock; cp .git/index .git/index.lock
			touch .git/HEAD.lock .git/refs/heads/main.lock .git/packed-refs.lock .git/packed-refs.new ` +
			`.git/config.lock nested/.git/index.lock`)
		m.fork(m.saveCheckpoint()).run(
			"test -f Cargo.lock; git commit -q -m next; git pack-refs --all; git config a.b c; touch nested/x; " +
				"git -C nested add x",
		)
		require.Empty(t, m.listUnsavedChanges())
		m.run("mv .git/index.lock .git/index")
		require.Equal(t, "A  Cargo.lock\n?? nested/", m.fork(m.saveCheckpoint()).run("git status --porcelain"))
	})
}

func TestRecordIsNoUnsavedChange(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		require.Equal(t, m.base, m.saveCheckpoint())
		m.run("echo 1 >>a/x")
		edited := m.saveCheckpoint()
		m.restart()
		require.Empty(t, m.listUnsavedChanges())
		for other, expected := range map[*mount]bool{m: true, m.fork(m.base): false} {
			require.Equal(
				t, expected, gitmount.IsOnlyRecordChanged(t.Context(), m.reader, edited, other.saveCheckpoint()),
			)
		}
	})
}

func TestImportOfAnEditedExportHidesNoEdit(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run("echo 1 >>../lower/a/x")
		scan, err := localdir.NewScan(filepath.Join(m.path, "../lower"), caller.Identity{}, func(string, bool) bool {
			return false
		})
		require.NoError(t, err)
		defer scan.Close()
		result, err := snapshot.Build(t.Context(), m.reader, gitmount.RemoveRecord(scan.Root), snapshot.BuildConfig{
			Packs: m.packs.GetWriterConfig(),
		})
		require.NoError(t, err)
		require.Equal(t, " M a/x", m.fork(result.Root).run("git status --porcelain"))
	})
}

func TestGitNeverWritesToAnImportedPack(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run("cp a/x a/copy; git add -A; git commit -q -m copy; git revert --no-edit HEAD; git gc -q")
		before, err := snapshottest.ReadFiles(t.Context(), m.reader, m.base)
		require.NoError(t, err)
		after, err := snapshottest.ReadFiles(t.Context(), m.reader, m.saveCheckpoint())
		require.NoError(t, err)
		packCount := 0
		for path, file := range before {
			if filepath.Ext(path) == ".pack" {
				require.Equal(t, file.ModTime, after[path].ModTime)
				packCount++
			}
		}
		require.Equal(t, 1, packCount)
		m.run("git fsck --full")
	})
}

func TestSymlinksInPlaceOfGitFilesAreNotFollowed(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		const listOutside = "cd ../outside; ls -A --full-time . .git; cksum .git/index"
		expected := m.run("cp -a ../lower ../outside; " + listOutside)
		m.run(
			"ln -sf ../../outside/.git/index .git/index; ln -s ../../outside/draft .git/tine-index.lock; " +
				"git --no-optional-locks status",
		)
		m.run("mv .git old; ln -s ../outside/.git .git")
		m.restart()
		require.Equal(t, expected, m.run(listOutside))
	})
}

func TestBuildWithoutAHeadSurvivesTheLossOfItsRecord(t *testing.T) {
	runInFork(t, func(t *testing.T, m *mount) {
		m.run("echo 1 >>a/x; git status")
		lost := m.saveCheckpoint()
		lost.Ref.Locator.Pack.Nonce++
		m.head.Store(&lost)
		m.layer.Reset()
		captured, err := m.layer.Capture(t.Context(), layer.CaptureOptions{CopyAll: true})
		require.NoError(t, err)
		defer captured.Close()
		config := snapshot.BuildConfig{Base: &m.base, Packs: m.packs.GetWriterConfig()}
		changes := m.monitor.PrepareCheckpoint(t.Context(), *captured.Change, config)
		result, err := snapshot.Build(t.Context(), m.reader, changes, config)
		require.NoError(t, err)
		require.Equal(t, " M a/x", m.fork(result.Root).run("git status --porcelain"))
	})
}
