package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestSettingDoesNotHideAChangeThatGitHasAlreadySeen(t *testing.T) {
	t.Parallel()
	const failure = "the mode change is hidden"
	if knownbug.ExpectFailure(t, "relaxed-git-hides-mode-change", failure) {
		return
	}
	status := newImportedFixture(t).runCommits(`
		tine fork main job --name job >&2; cd job; wait_until '[ "$(count_examined .)" = 0 ]'
		chmod +x d1/f1; echo edit >d2/f1; git add d2/f1
		for round in 1 2; do git -c core.fileMode=false update-index --refresh --force-write-index; done
		git status -s d1`)
	require.Equal(t, " M d1/f1", status, failure)
}
