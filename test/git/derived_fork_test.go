package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestForkOfADerivedWorkspaceInheritsExcludePatterns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		check_fork() {
			tine fork $1 --name job --label job=1 --no-mount
			expect '[".env"]' "$(tine list --selector job --json | jq -c '.workspaces[].exclude')"; tine delete job
		}
		tine set main --exclude .env; tine fork main --name built --no-mount
		git -C author commit -q --allow-empty -m proposal
		check_fork $(tine import --git author --detached main --json | jq -r .workspace)
		commit=$(push 'echo 1 >d1/f1')
		digest=$(tine fork built --advance main@git:$commit --wait --no-mount --json | jq -r .digest)
		check_fork $digest; tine delete built; check_fork $digest`)
}

func TestAdvancingForkIsRepeatedOnAnotherHost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		add_commit() { git -C author commit -q --allow-empty -m $1; tine import --git author main; }
		fork() { tine fork main@1 --advance main --no-mount --request-id fork --json; }
		add_commit first; first=$(fork); add_commit second
		(TINE_SOCKET=$SOCKET1
		expect_error invalid_argument 'another call' fork main@1 --advance main@3 --no-mount --request-id fork
		expect "$first" "$(fork)")`)
}

func TestForkImportsItsCommitAgainAfterTheDerivedWorkspaceIsDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits("step=" + f.getFailpointPath("mount-before-lease") + `
		git -C author commit -q --allow-empty -m inner; inner=$(git -C author rev-parse HEAD); push :
		touch $step.pause; tine fork main@git:$inner job & wait_until "test -e $step.reached"
		tine delete --selector tine/derived-from=main; rm $step.pause; wait $!
		expect $inner $(git -C job rev-parse HEAD)`)
}

func TestAdvanceOfADigestInheritsNothingFromTheJobThatRetainsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		# check_fork forks with its arguments, and prints the digest of the result.
		check_fork() {
			tine fork "$@" --name job --label job=1 --no-mount --json | jq -r .digest
			expect '[".env"]' "$(tine list --selector job --json | jq -c '.workspaces[].exclude')"; tine delete job >&2
		}
		tine set main --exclude .env --keep-last 1
		digest=$(tine fork main --name other --exclude dist/ --no-mount --json | jq -r .digest)
		push 'echo 1 >d1/f1'; tine import --git author target
		expect_error not_found 'give two refs' diff $digest
		check_fork $digest; advanced=$(check_fork $digest --advance target); check_fork $advanced
		tine delete main; tine delete --selector tine/derived-from
		check_fork $digest; advanced=$(check_fork $digest --advance target); check_fork $advanced`)
}
