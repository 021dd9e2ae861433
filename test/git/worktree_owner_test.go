package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestOwnerRepairsAnOutsideWorktreeThatItListedBesideAnUnwritableMount(t *testing.T) {
	t.Parallel()
	const failure = "the worktree is not repaired"
	f := newImportedFixture(t)
	for _, mountOwner := range []string{
		"tine mount job taken --force; tine rescue $PWD/job --name rescued; tine mount rescued later",
		"tine unmount job; tine mount job job --read-only; tine mount job later",
	} {
		result := f.run(`
			{ tine fork main job --name job; git -C job worktree add -q ../topic; tine checkpoint job
				` + mountOwner + `
				git -C later worktree list; tine discard $PWD/job
				git -C later worktree repair; git -C later worktree prune; } >&2
			if git -C topic status >&2; then echo repaired; fi
			{ tine discard $PWD/later; if [ -e taken/.git ]; then tine discard $PWD/taken; fi
				tine delete job; rm -r topic; } >&2`)
		require.Equal(t, "repaired", result, failure)
	}
}

func TestForkThatHasTouchedItsFilesKeepsTheParentsOutsideWorktree(t *testing.T) {
	t.Parallel()
	const failure = "the parent's file is gone"
	if knownbug.ExpectFailure(t, "touch-loses-worktree-owner", failure) {
		return
	}
	content := newImportedFixture(t).run(`
		{ tine fork main parent --name parent; git -C parent worktree add -q ../topic; echo unsaved > topic/work
			tine unmount parent --checkpoint; tine fork parent child --name child
			touch -d @1000000000 child/.git/worktrees/topic/gitdir
			git -C child worktree repair; git -C child worktree remove --force topic || true; } >&2
		cat topic/work || true`)
	require.Equal(t, "unsaved", content, failure)
}
