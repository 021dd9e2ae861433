package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestAdvanceAppliesAGlobalConversionOrIsRejected(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "advance-ignores-global-settings", "the line ends differ from git's") {
		return
	}
	status := newImportedFixture(t).runCommits(`
		{ tine fork main job --name job; push 'echo edit >d1/f1'; } >&2
		export GIT_CONFIG_GLOBAL=$PWD/global.config; git config --global core.autocrlf true
		if tine advance job main >&2; then git -C job ls-files --eol d1/f1
		else expect_error failed_precondition autocrlf advance job main; fi`)
	require.NotContains(t, status, "w/lf", "the line ends differ from git's")
}

// `git worktree move` of git 2.39 leaves the .git file as it is, like mv.
func TestLinkedWorktreeCanBeMovedAfterACheckpoint(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "checkpoint-breaks-worktree-move", "the moved worktree has no repository") {
		return
	}
	branch := newImportedFixture(t).run(`
		tine fork main job --name job >&2; cd job; git worktree add -q topic -b topic; tine checkpoint >&2
		mkdir trees; mv topic trees; git -C trees/topic branch --show-current || true`)
	require.Equal(t, "topic", branch, "the moved worktree has no repository")
}
