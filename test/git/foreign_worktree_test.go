package git_test

import (
	"testing"
)

func TestForkWithoutACopyOfAWorktreeKeepsTheParentsFiles(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main parent --name parent
			for path in deleted renamed ../outside; do git -C parent worktree add -q $path; done
			tine checkpoint parent; tine fork parent child --name child
			rm -r child/deleted; mv child/renamed child/other
			tine checkpoint child; tine fork child grandchild --name grandchild
			for fork in child grandchild; do
				git -C $fork worktree repair
				for name in deleted renamed outside; do git -C $fork worktree remove --force $name || true; done
			done
			for path in parent/deleted parent/renamed outside; do
				expect $PWD/parent/.git "$(git -C $path rev-parse --path-format=absolute --git-common-dir)"
			done`)
	})
}

func TestWorktreeOutsideTheMountStaysWithItsWorkspace(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; git -C job worktree add -q ../outside; git -C job worktree prune
			tine unmount job --checkpoint; tine mount job later
			for round in 1 2; do git -C later worktree repair; git -C later worktree prune; done
			expect $PWD/later/.git "$(git -C outside rev-parse --path-format=absolute --git-common-dir)"`)
	})
}

func TestForkAtItsParentsPathKeepsTheParentsOutsideWorktree(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`mkdir at; options=--no-quiet
			if git worktree add -h 2>&1 | grep -q relative-paths; then options="$options --relative-paths"; fi
			for option in $options; do
				tine run main --name parent --at $PWD/at -- git worktree add $option $PWD/topic
				tine fork parent child --name child; echo unsaved >topic/work
				remove='git worktree remove --force topic; git worktree repair; git worktree remove --force topic; true'
				tine run parent --rm --at $PWD/at -- sh -c "$remove"
				tine run main --rm --at $PWD/at -- sh -c "tine restore parent || exit; $remove"
				tine mount parent at; (cd child; sh -c "$remove"); tine discard child
				expect unsaved "$(cat topic/work)"
				git -C at worktree prune; git -C at worktree remove --force topic; test ! -e topic
				tine discard parent; tine delete parent; tine delete child
			done`)
	})
}

func TestOutsideWorktreeIsKeptAfterARestartAndInAReadOnlyMount(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`tine fork main parent --name parent; git clone -q origin.git parent/nested
			git -C parent worktree add -q $PWD/top; git -C parent/nested worktree add -q $PWD/inner
			saved=$(tine checkpoint parent --quiet); tine unmount parent
			kill -9 $(tine host status --json | jq .worker_pid)
			tine fork $saved child
			tine mount $saved reader --read-only
			for repository in child child/nested reader reader/nested; do
				git -C $repository worktree list; git -C $repository worktree repair || true
				for name in top inner; do git -C $repository worktree remove --force $name || true; done
				test -e top/d1/f1; test -e inner/d1/f1
			done`)
	})
}

func TestOutsideWorktreeFollowsRestoresRescuesAndExplicitRepairs(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`expect_owner() { git -C $1 worktree repair; git -C $1 worktree prune
				expect $PWD/$1/.git "$(git -C topic rev-parse --path-format=absolute --git-common-dir)"; }
			tine fork main job --name job; git -C job worktree add -q ../topic; saved=$(tine checkpoint job --quiet)
			tine restore job job@0; tine restore job $saved; expect_owner job
			tine mount job taken --force; tine rescue $PWD/job --name rescued
			tine discard $PWD/job; tine discard $PWD/taken
			tine mount rescued rescued; git -C rescued worktree prune; git -C rescued worktree repair $PWD/topic
			expect_owner rescued; tine unmount rescued --checkpoint
			tine fork rescued child --name child; git -C child worktree repair $PWD/topic; expect_owner child
			tine unmount child --checkpoint; tine mount child later; expect_owner later`)
	})
}
