package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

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
