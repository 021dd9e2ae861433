package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestCommitInAForkStaysOutOfItsParentsSeparateGitDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		tine fork main job --name job; git clone -q --separate-git-dir job/repository origin.git job/checkout
		first=$(git -C job/checkout rev-parse HEAD); tine checkpoint job; tine fork job copy
		git -C copy/checkout commit -q --allow-empty -m fork
		expect $first $(git -C job/checkout rev-parse HEAD)
		expect $first $(git --git-dir copy/repository rev-parse HEAD^)`)
}

func TestCheckpointOmitsTheLockOfABareRepository(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "bare-repository-lock-is-saved", "HEAD.lock': File exists") {
		return
	}
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.run(`tine fork main job --name job; git clone -q --bare origin.git job/.bare; touch job/.bare/HEAD.lock
		tine checkpoint job; tine fork job copy; LC_ALL=C git --git-dir copy/.bare symbolic-ref HEAD refs/heads/other`)
}
