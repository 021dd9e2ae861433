package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// The trunk replays the last three commits of this repository, or as many as a shallow clone has.
func TestBuiltTrunkFollowsTheHistoryOfThisRepository(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	jobSocket := f.ListNodes(devcluster.RoleHost)[1].Socket
	require.Equal(t, "--- FAIL: TestProposal", f.runScript(`
		tine delete main >&2; git init -q -b main origin
		run_source_git() { git -c safe.directory='*' -C $ROOT "$@"; }
		push_commit() {
			git -C origin rm -qr --ignore-unmatch .; run_source_git archive $1 | tar -x -m -C origin
			git -C origin add -Af; git -C origin commit -q --allow-empty -m $1
		}
		is_built() { tine log built --json | jq -e ".checkpoints[0].message == \"build of $1\"" >&2; }
		run_job() {
			TINE_SOCKET=`+jobSocket+` $ROOT/examples/pull-request-job.sh $(git -C origin rev-parse HEAD) sh -ec "
				test -x bin/model.test; diff -r -x .git -x bin . $PWD/origin; git diff --exit-code HEAD
				go test -vet=off -run '$1' ./test/fault/model"
		}
		commits=($(run_source_git rev-list --first-parent --reverse -n 3 HEAD))
		push_commit ${commits[0]}
		tine follow origin main --branch main --also 'refs/pull/*/head' --interval 50ms --mirror mirror >&2 &
		follower=$!
		$ROOT/examples/builder.sh $PWD/builder go test -vet=off -c -o bin/ ./test/fault/model >&2 & builder=$!
		trap 'kill $follower $builder' EXIT
		until is_built $(git -C origin rev-parse HEAD) 2>/dev/null; do
			kill -0 $builder; ((SECONDS < 600)); sleep 0.2
		done

		for commit in "${commits[@]:1}"; do push_commit $commit; done
		run_job ^Test >&2

		git -C origin switch -q --detach
		printf '%s\n' 'package model' 'import "testing"' 'func TestProposal(t *testing.T) { t.Fail() }' \
			> origin/test/fault/model/proposal_test.go
		git -C origin add .; git -C origin commit -qm Proposal; git -C origin update-ref refs/pull/1/head HEAD
		expect_status 1 run_job Proposal > job.log
		grep -o -- '--- FAIL: TestProposal' job.log`))
}
