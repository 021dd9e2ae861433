package git_test

import (
	"os"
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

// newImportedFixture has run setupScript, with the newest git.
func newImportedFixture(t *testing.T) fixture {
	f := newFixture(t, gittest.Shell{Git: os.Getenv(gittest.NewestGitVariable)})
	f.run(setupScript)
	return f
}

// getFailpointPath returns the path of a failpoint of the first host, without its suffix.
func (f fixture) getFailpointPath(name string) string {
	return f.cluster.ListNodes(devcluster.RoleHost)[0].Directory + "/" + name
}

func TestAdvanceEndsAnUnfinishedCommandOnlyWithForce(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			tine fork main base --name base; (cd base; git switch -qc topic
				for value in 1 2; do echo $value >d1/f1; git commit -qam $value; done; git switch -q main)
			push 'echo upstream >d1/f1'; tine advance base main; head=$(push 'echo 1 >d2/f1'); index=0
			for command in 'merge topic' 'merge -s ours --no-commit topic' 'cherry-pick topic^ topic' 'revert topic' \
				'rebase topic' 'rebase --apply topic'; do
				index=$((index + 1)); job=job$index; tine fork base $job --name $job; git -C $job $command || true
				expect_error failed_precondition 'unfinished git command' advance $job main
				tine fork $(tine checkpoint $job --quiet) fork$index --advance main; tine advance $job main --force
				for directory in $job fork$index; do
					expect "$(git -C author status)" "$(git -C $directory status)"
					git -C $directory commit -q --allow-empty -m next
					expect $head "$(git -C $directory rev-parse HEAD^@)"
				done
			done`)
	})
}

func TestAdvanceRejectsWhatItCannotMove(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		push 'echo edit >>d1/f1'; index=0
		for branch in release stable/1; do
			git -C author branch $branch; tine import --git author --rev $branch ${branch%/*}; done
		expect_rejection() {
			index=$((index + 1)); job=job$index; tine fork main@1 $job --name $job; (cd $job; eval "$3")
			before=$(tine checkpoint $job --quiet)
			expect_error failed_precondition "$2" advance $job $1 --force
			expect_error failed_precondition "$2" fork $job --advance $1 --no-mount
			expect $before $(tine checkpoint $job --quiet); tine unmount $job
		}
		expect_rejection main refstorage=reftable 'git refs migrate --ref-format=reftable'
		expect_rejection main sparsecheckout 'git sparse-checkout set --no-sparse-index d1'
		expect_rejection main autocrlf 'git config core.autocrlf true'
		expect_rejection main extensions.future 'git config extensions.future true'
		expect_rejection main FUTURE_HEAD 'git update-ref FUTURE_HEAD HEAD'
		expect_rejection main .git/refs 'mv .git/refs .git/moved; ln -s moved .git/refs'
		expect_rejection main info/attributes 'echo "f1 eol=crlf" >.git/info/attributes'
		expect_rejection main 'linked worktree "other"' 'git switch -qc topic; git worktree add -q other main'
		for step in : 'git pack-refs --all'; do
			expect_rejection release 'beside "refs/heads/release/fix"' "git branch release/fix; $step"
			expect_rejection stable 'beside "refs/heads/stable"' "git branch stable; $step"
		done`)
}

func TestAdvanceToTheSameCommitSetsTheRefs(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine fork main job --name job; git -C author commit -q --allow-empty -m proposal
		commit=$(git -C author rev-parse HEAD); tine import --git author main --detached
		tine advance job main@git:$commit; git -C author push -q
		tine fork job fork --advance main; tine advance job main
		for directory in job fork; do expect "$commit $commit refs/heads/main" \
			"$(git -C $directory rev-parse main origin/main --symbolic-full-name HEAD | xargs)"; done
		git -C author branch release; tine import --git author --rev release release; tine advance job release
		expect '## release...origin/release' "$(git -C job status -sb)"`)
}

func TestAdvanceKeepsTheOutputOfFilters(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		start=$(push 'echo "*.bin filter=large" >.gitattributes; echo pointer >d1/model.bin')
		unrelated=$(push 'echo "*.zip filter=large" >>.gitattributes'); push 'echo pointer2 >d1/model.bin'
		for scope in local global; do
			tine fork main@git:$start $scope --name $scope; export GIT_CONFIG_GLOBAL=$PWD/$scope.config
			(cd $scope; git config --$scope filter.large.smudge 'sed s/pointer/content/'
				git config --$scope filter.large.clean 'sed s/content/pointer/'
				rm d1/model.bin; git checkout -q d1; touch -d '1 minute ago' d1/model.bin; git update-index --refresh)
			tine fork $(tine checkpoint $scope --quiet) $scope.fork --advance main@git:$unrelated
			tine advance $scope main@git:$unrelated
			for directory in $scope $scope.fork; do
				expect content "$(cat $directory/d1/model.bin; git -C $directory status -s)"; done
			expect_error failed_precondition 'cannot run its filter "large"' advance $scope main --force
			git -C $scope config filter.large.smudge ''; tine advance $scope main
			expect pointer2 "$(cat $scope/d1/model.bin; git -C $scope status -s)"
		done`)
}

func TestAdvanceShowsAllHistoryThatEitherSideHas(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			expect_count() { expect $1 $(git -C $2 rev-list --count HEAD); git -C $2 fsck --no-dangling; }
			import_shallow() {
				rm -rf clone; git clone -q --depth $1 "file://$PWD/origin.git" clone
				tine import --git clone shallow --force; }
			push :; push :; import_shallow 1
			for job in deepened unshallowed truncated; do tine fork shallow $job --name $job; done
			tine fork main complete --name complete; git -C unshallowed fetch -q --unshallow
			push :; tine advance deepened main; expect_count 4 deepened
			import_shallow 2; tine advance unshallowed shallow; expect_count 4 unshallowed
			tine advance complete shallow; expect_count 4 complete
			push :; import_shallow 1; tine advance complete shallow; expect_count 5 complete
			tine advance truncated shallow; expect_count 1 truncated`)
	})
}

func TestAdvanceKeepsThePacksOfAnIncrementalIndex(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		push :; tine fork main job --name job; git -C job multi-pack-index write --incremental
		for index in $(seq 9); do push :; done
		tine advance job main; git -C job fsck --no-dangling`)
}

func TestAdvanceFindsATargetThatWasDeletedDuringItsSave(t *testing.T) {
	t.Parallel()
	f := newImportedFixture(t)
	f.runCommits("step=" + f.getFailpointPath("checkpoint-after-capture") + `
		tine fork main job --name job; git -C author commit -q --allow-empty -m inner
		inner=$(git -C author rev-parse HEAD); push :; touch $step.pause job/output.o
		tine advance ./job main@git:$inner & wait_until "test -e $step.reached"
		tine delete main.git.$(echo $inner | cut -c 1-12); rm $step.pause; wait $!
		expect $inner $(git -C job rev-parse HEAD)`)
}
