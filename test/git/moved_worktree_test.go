package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// `git worktree move` of git 2.39 leaves the .git file as it is, like mv.
func TestLinkedWorktreeCanBeMovedAfterACheckpoint(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; git -C job worktree add -q trees/topic -b topic; tine checkpoint job
			path=trees/topic
			for step in 'mkdir a; git worktree move $path a/moved; mv a/moved $path; mv trees a; path=a/trees/topic' \
				'mv $path topic; path=topic'; do
				cd job; eval "$step"; cd ..
				expect topic "$(git -C job/$path branch --show-current)"
				saved=$(tine checkpoint job --quiet); expect 0 "$(tine status job --json | jq '.changes | length')"
				fork=$(tine fork $saved --json | jq -r .path)
				expect $fork/.git "$(git -C $fork/$path rev-parse --path-format=absolute --git-common-dir)"
			done
			tine restore job job@0; test ! -e job/topic; test ! -e job/.git/worktrees
			git -C job worktree add -q other; tine checkpoint job; tine unmount job`)
	})
}

func TestGitMovesALinkedWorktreeInALaterMount(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; git -C job worktree add -q topic; git -C job worktree add -q other
			tine unmount job --checkpoint; tine mount job later
			mkdir later/trees; git -C later worktree move topic trees/moved
			expect topic "$(git -C later/trees/moved branch --show-current)"
			expect 'gitdir: ../.git/worktrees/other' "$(cat later/other/.git)"
			tine fork $(tine checkpoint later --quiet) fork
			expect $PWD/fork/.git "$(git -C fork/trees/moved rev-parse --path-format=absolute --git-common-dir)"`)
	})
}

func TestLinkedWorktreeCanBeMovedInALaterMount(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "checkpoint-breaks-worktree-move", "the moved worktree has no repository") {
		return
	}
	branch := newImportedFixture(t).run(`
		{ tine fork main job --name job; git -C job worktree add -q topic -b topic; tine unmount job --checkpoint
			tine mount job job; } >&2
		cd job; mkdir trees; mv topic trees; git -C trees/topic branch --show-current || true`)
	require.Equal(t, "topic", branch, "the moved worktree has no repository")
}

func TestHardLinkedWorktreeStaysInItsFork(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).run(`
		tine fork main job --name job; git -C job worktree add -q topic -b topic; mkdir job/old
		for step in 'cp -al job/topic job/old' 'mv job/old/topic job/backup' 'ln job/d1/f1 job/link'; do
			$step; fork=$(tine fork $(tine checkpoint job --quiet) --json | jq -r .path)
			expect 3 $(find $fork -name .git | wc -l)
			for file in $(find $fork -name .git -type f); do
				expect $fork/.git "$(git -C ${file%/*} rev-parse --path-format=absolute --git-common-dir)"; done
		done; tine unmount job`)
}
