package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// removeWorktreeScript removes the worktree "topic" of the directory $repository in a fork of the mount "parent".
const removeWorktreeScript = `
	{ git -C parent/$repository worktree add -q topic; tine checkpoint parent
		tine fork parent child --name child; echo unsaved > parent/$repository/topic/work
		git -C child/$repository worktree repair; git -C child/$repository worktree remove --force topic; } >&2
	cat parent/$repository/topic/work || true
`

func TestRemovingARepairedWorktreeInAForkKeepsTheParentsFiles(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		for _, prepare := range []string{"tine fork main", "git clone -q origin.git c; tine import c c; tine fork c"} {
			content := f.run("repository=.; { " + prepare + " parent --name parent; } >&2" + removeWorktreeScript + `
				test ! -e child/topic
				expect $PWD/parent/.git "$(git -C parent/topic rev-parse --path-format=absolute --git-common-dir)"
				for name in child parent; do tine discard $name; tine delete $name; done >&2`)
			require.Equal(f, "unsaved", content, prepare)
		}
	})
}

func TestWorktreeCommandsInAForkUseItsOwnWorktree(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main parent --name parent; git -C parent worktree add -q trees/topic
			tine unmount parent --checkpoint; tine fork parent child --name child --owner 4242:4242
			tine mount parent parent; git -C parent worktree list; tine unmount parent`)
		f.runInContainer("child", `git worktree prune
			git -C trees/topic worktree list | grep '^/workspace/trees/topic '`)
		f.run(`tine restore child child@0; cd child; as_user git gc -q --prune=now; as_user git worktree prune
			expect $PWD/trees/topic/.git "$(cat .git/worktrees/topic/gitdir)"; expect '' "$(find . ! -user 4242)"`)
	})
}

func TestRemovingARepairedWorktreeOfANestedRepositoryKeepsTheParentsFiles(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		for _, prepare := range []string{"tine fork main", "mkdir empty; tine import empty plain; tine fork plain"} {
			content := f.run("repository=a/nested; { " + prepare + ` parent --name parent
				git clone -q origin.git parent/$repository; } >&2` + removeWorktreeScript + `
				test ! -e child/$repository/topic
				for name in child parent; do tine discard $name; tine delete $name; done >&2`)
			require.Equal(f, "unsaved", content, prepare)
		}
	})
}

func TestJobOfRunKeepsTheOutsideWorktreeOfItsMountedParent(t *testing.T) {
	t.Parallel()
	content := newImportedFixture(t).run(`
		{ tine fork main parent --name parent; git -C parent worktree add -q ../topic; tine checkpoint parent
			echo unsaved > topic/work
			tine run parent --rm -- sh -c 'git worktree repair; git worktree remove --force topic || true'; } >&2
		cat topic/work || true`)
	require.Equal(t, "unsaved", content)
}

func TestRepairTakesAnOutsideWorktreeThatWasListedBesideAFencedMount(t *testing.T) {
	t.Parallel()
	result := newImportedFixture(t).run(`
		{ tine fork main first --name job; git -C first worktree add -q ../topic; tine checkpoint job
			tine mount job second --force; git -C second worktree list; tine discard $PWD/first
			git -C second worktree repair; } >&2
		if git -C topic status >&2; then echo repaired; fi`)
	require.Equal(t, "repaired", result)
}

func TestRemovingARepairedWorktreeOfAnUnmountedParentKeepsItsFiles(t *testing.T) {
	t.Parallel()
	content := newImportedFixture(t).run(`
		{ tine fork main parent --name parent; git -C parent worktree add -q ../topic; echo unsaved > topic/work
			tine unmount parent --checkpoint; tine fork parent child --name child
			git -C child worktree repair; git -C child worktree remove --force topic || true; } >&2
		cat topic/work || true`)
	require.Equal(t, "unsaved", content, "the parent's file is gone")
}

func TestRemovingARepairedWorktreeOfARenamedRepositoryKeepsTheParentsFiles(t *testing.T) {
	t.Parallel()
	content := newImportedFixture(t).run(`
		{ tine fork main parent --name parent; git clone -q origin.git parent/nested
			git -C parent/nested worktree add -q $PWD/topic; echo unsaved > topic/work
			tine checkpoint parent; tine fork parent child --name child; mv child/nested child/renamed
			git -C child/renamed worktree repair; git -C child/renamed worktree remove --force topic || true; } >&2
		cat topic/work || true`)
	require.Equal(t, "unsaved", content, "the parent's file is gone")
}
