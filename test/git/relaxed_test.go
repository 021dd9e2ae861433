package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingDoesNotHideAChangeThatGitHasAlreadySeen(t *testing.T) {
	t.Parallel()
	const failure = "the mode change is hidden"
	status := newImportedFixture(t).runCommits(`
		tine fork main job --name job >&2; cd job; wait_until '[ "$(count_examined .)" = 0 ]'
		chmod +x d1/f1; echo edit >d2/f1; git add d2/f1
		for round in 1 2; do git -c core.fileMode=false update-index --refresh --force-write-index; done
		git status -s d1`)
	require.Equal(t, " M d1/f1", status, failure)
}

func TestRelaxedGitExaminesOnlyWhatChangedSinceItsLastRun(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; cd job; git config core.fileMode false
			chmod +x d1/f1; find d2 -type f -exec touch -d '1 hour ago' {} +; git status
			git update-index --refresh --force-write-index; expect 0 $(count_examined .)
			git config core.ignoreCase true; git update-index --refresh --force-write-index
			git config core.fileMode true; expect ' M d1/f1' "$(git status -s)"`)
	})
}
