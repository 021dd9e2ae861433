package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestFollowerImportsTheBranchWhileAnotherRefIsStuck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	// The lease of the proposal's derived workspace makes its detached import wait.
	f.runCommits(`
		rm origin.git/hooks/post-receive
		proposal=$(GIT_COMMITTER_DATE=$(date -R) git -C author commit-tree -p HEAD -m proposal HEAD^{tree})
		derived=$(tine import --git author --rev $proposal --detached main --json | jq -r .workspace)
		tine delete $derived; tine fork main --name $derived
		git -C author push -q origin $proposal:refs/pull/1/head; first=$(push 'echo 1 >d1/f1')
		tine follow origin.git main --also 'refs/pull/*/head' --interval 20ms --timeout 1h --mirror mirror >log 2>&1 &
		follower=$!; trap 'kill $follower' EXIT
		wait_until '[ $(get_commit main) = $first ]'
		second=$(push 'echo 2 >d1/f1'); wait_until '[ $(get_commit main) = $second ]'
		expect 0 $(grep -c refs/pull log)`)
}
