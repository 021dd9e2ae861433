package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRemovingARepairedWorktreeInAForkKeepsTheParentsFiles(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "fork-removes-parent-worktree", "the parent's file is gone") {
		return
	}
	content := newImportedFixture(t).run(`
		{ tine fork main parent --name parent; git -C parent worktree add -q topic; tine checkpoint parent
			tine fork parent child --name child; echo unsaved > parent/topic/work
			git -C child worktree repair; git -C child worktree remove --force topic; } >&2
		cat parent/topic/work || true`)
	require.Equal(t, "unsaved", content, "the parent's file is gone")
}
