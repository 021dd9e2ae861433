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

func TestFollowerImportsANewRefOfASkippedCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		follow() { tine follow --once author followed --also 'refs/heads/*' --also 'refs/pull/*/head' --mirror mirror; }
		commit=$(GIT_COMMITTER_DATE='2001-01-01 00:00 +0000' git -C author commit-tree -p HEAD -m old HEAD^{tree})
		git -C author branch old $commit; follow
		expect_error not_found 'no checkpoint of git commit' fork followed@git:$commit --no-mount
		git -C author update-ref refs/pull/1/head $commit; follow
		tine fork followed@git:$commit --no-mount; expect '' "$(follow)"`)
}
