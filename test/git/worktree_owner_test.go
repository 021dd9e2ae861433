package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOwnerRepairsAnOutsideWorktreeThatItListedBesideAnUnwritableMount(t *testing.T) {
	t.Parallel()
	const failure = "the worktree is not repaired"
	f := newImportedFixture(t)
	for _, mountOwner := range []string{
		"tine mount job later --force",
		"tine unmount job; tine mount job job --read-only; tine mount job later",
	} {
		result := f.run(`
			{ tine fork main job --name job; git -C job worktree add -q ../topic; tine checkpoint job
				` + mountOwner + `
				git -C later worktree list; tine discard $PWD/job
				git -C later worktree repair; git -C later worktree prune; } >&2
			if git -C topic status >&2; then echo repaired; fi
			{ tine discard $PWD/later; tine delete job; rm -r topic; } >&2`)
		require.Equal(t, "repaired", result, failure)
	}
}

func TestForkThatHasTouchedItsFilesKeepsTheParentsOutsideWorktree(t *testing.T) {
	t.Parallel()
	const failure = "the parent's file is gone"
	content := newImportedFixture(t).run(`
		{ tine fork main parent --name parent; git -C parent worktree add -q ../topic; echo unsaved > topic/work
			tine unmount parent --checkpoint; tine fork parent child --name child
			touch -d @1000000000 child/.git/worktrees/topic/gitdir
			git -C child worktree repair; git -C child worktree remove --force topic || true; } >&2
		cat topic/work || true`)
	require.Equal(t, "unsaved", content, failure)
}

func TestRescueKeepsTheOutsideWorktreeOfItsSource(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main first --name job; git -C first worktree add -q ../saved; tine checkpoint job
			git -C first worktree add -q ../unsaved
			tine mount job second --force; tine rescue $PWD/first --name rescued; tine discard $PWD/first
			git -C second worktree repair; tine mount rescued rescued
			for step in : 'tine unmount job --checkpoint'; do $step
				git -C rescued worktree repair; git -C rescued worktree prune; ls rescued/.git/worktrees/*saved/HEAD
				expect "gitdir: $PWD/second/.git/worktrees/saved" "$(cat saved/.git)"
			done
			for name in saved unsaved; do git -C rescued worktree remove --force $name; test -e $name/d1/f1; done`)
	})
}

// No daemon watches an export, so it stands for every command that the daemon misses.
func TestSavedFilesLeadToNoWorktree(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; git clone -q origin.git clone; git clone -q --bare origin.git job/bare
			git -C job worktree add -q inside; git -C job worktree add -q ../outside
			git -C job/bare worktree add -q ../../of-bare; git -C clone worktree add -q ../of-clone
			git -C job worktree lock outside --reason mine; tine checkpoint job
			git -C job worktree unlock outside; git -C job worktree lock inside --reason mine; tine checkpoint job
			tine export job exported; tine import clone cloned; tine export cloned exported-clone
			tine fork cloned forked-clone; expect mine "$(cat exported/.git/worktrees/inside/locked)"
			for repository in exported exported/bare exported-clone forked-clone; do
				before=$(git -C $repository worktree list | wc -l); git -C $repository worktree prune
				expect $before $(git -C $repository worktree list | wc -l); git -C $repository worktree repair
				for name in inside outside of-bare of-clone; do
					git -C $repository worktree remove -f -f $name || true; done
			done
			for name in job/inside outside of-bare of-clone; do expect '' "$(git -C $name status -s 2>&1)"; done`)
	})
}

func TestEnablingAWorktreeIsNoUnsavedChange(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`tine fork main job --name job; git -C job worktree add -q inside
			git -C job worktree add -q ../outside; saved=$(tine checkpoint job --quiet)
			for step in : 'tine unmount job; tine mount job job' 'tine restore job job@0; tine restore job $saved'; do
				eval "$step"; saved=$(tine checkpoint job --quiet)
				expect "$PWD/job $PWD/job/inside $PWD/outside" "$(git -C job worktree list | cut -d' ' -f1 | xargs)"
				expect '' "$(find job/.git -name locked)"; expect $saved $(tine checkpoint job --quiet)
				kill -9 $(tine host status --json | jq .worker_pid); expect $saved $(tine checkpoint job --quiet)
			done
			git -C job worktree move inside moved; tine checkpoint job; tine restore job $saved
			git -C job worktree remove inside; git -C job worktree remove outside; test ! -e outside
			tine fork $saved child; rm -r child/inside; git -C child worktree prune; test ! -e child/.git/worktrees`)
	})
}

func TestForkOfAnOldSnapshotKeepsTheParentsOutsideWorktree(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		// Without commondir a checkpoint saves git's own path, as release 0.3.0 did.
		f.run(`tine fork main parent --name parent; git -C parent worktree add -q ../topic
			mv parent/.git/worktrees/topic/commondir .; tine checkpoint parent
			mv commondir parent/.git/worktrees/topic; tine unmount parent --checkpoint
			tine fork parent child; expect $PWD/topic/.git "$(cat child/.git/worktrees/topic/gitdir)"
			tine mount parent@2 worktree --read-only; git -C worktree worktree repair || true
			expect "gitdir: $PWD/parent/.git/worktrees/topic" "$(cat topic/.git)"
			git -C child worktree repair; git -C child worktree remove --force topic; test -e topic/d1/f1
			tine mount parent later; git -C later worktree prune
			git -C later worktree repair $PWD/topic; git -C later worktree remove topic; test ! -e topic`)
	})
}
