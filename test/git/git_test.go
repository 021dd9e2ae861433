package git_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushesAdvanceTheTrunk(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			first=$(git -C author rev-parse HEAD)
			echo edit >>author/d1/f1; git -C author commit -q -a -m second; second=$(git -C author rev-parse HEAD)
			on_host1 tine fork main@git:$second new --wait & waiting=$!
			git -C author push -q; wait $waiting
			tine fork main@git:$first old
			expect "$second $first" "$(git -C new rev-parse HEAD) $(git -C old rev-parse HEAD)"
			expect "$(stat -c %y old/d1/f2)" "$(stat -c %y new/d1/f2)"; test new/d1/f1 -nt old/d1/f1

			for late in $first $second; do
				expect "2 $second" "$(tine import --git origin.git --rev $late main --json |
					jq -r '"\(.sequence) \(.git_commit)"')"
			done
			git -C author commit -q --amend -m rewritten
			expect failed_precondition "$(tine import --git author main --json | jq -r .error.code)"
			expect 3 "$(tine import --git author main --force --json | jq .sequence)"
			expect not_found "$(tine import --git author --rev missing other --json | jq -r .error.code)"
			expect not_found "$(tine log other --json | jq -r .error.code)"
			tine verify main`)
	})
}

func TestWorkflowAcrossForksAndHosts(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			tine fork main untouched; expect '' "$(tar -c -C untouched . 2>&1 >archive)"; git -C untouched log
			tine unmount untouched
			tine fork main first --name first; expect 0 $(count_examined first)
			(cd first; git switch -q -c feature; echo feature >>d1/f1; echo new >d2/new; git add d1 d2
				git commit -q -m feature; echo draft >>d3/f1)
			tine checkpoint first; expect '[]' "$(tine status first --json | jq -c .changes)"
			echo later >first/d4/untracked; tine checkpoint first
			expect '["d4/untracked"]' "$(tine diff first --json | jq -c '[.changes[].path]')"
			tine unmount first

			echo upstream >>author/d5/f1; git -C author commit -q -a -m upstream; git -C author push -q
			on_host1 tine fork first 'second fork' --name second; test $(count_examined 'second fork') -lt 15
			(cd 'second fork'
				expect "$(printf ' M d3/f1\n?? d4/untracked')" "$(git status --porcelain)"
				expect '+draft' "$(git diff | tail -n 1)"
				git stash -q -u; git fetch -q; git rebase -q origin/main)
			on_host1 tine checkpoint second

			tine fork second third; cd third; test $(count_examined .) -lt 15
			git stash pop -q; git add -A; git commit -q -m finished; git push -q origin HEAD:main
			git fsck --no-dangling
			expect 'finished feature upstream first' "$(echo $(git -C ../origin.git log --format=%s main))"
			tine fork main ../merged; diff -r -x .git . ../merged`)
	})
}

func TestGitInAContainer(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run("tine fork main first --name first --owner 4242:4242")
		f.runInContainer("first", `
			if command -v tine; then exit 1; fi
			expect 0 $(count_examined .)
			echo 1 >>d1/f1; git commit -q -a -m container; echo 2 >>d2/f1; git stash -q; mv d3 moved; git status
			git status
			expect 0 "$(find .git ! -user 4242 | wc -l)"`)
		f.run("tine checkpoint first; on_host1 tine fork first second --owner 4242:4242")
		f.runInContainer("second", `
			test $(count_examined .) -lt 25
			git add -A; git stash pop -q
			expect "$(printf ' M d2/f1\nR  d3/f1 -> moved/f1')" "$(git status --porcelain | head -n 2)"
			git commit -q -a -m moved; git fsck --no-dangling; expect '' "$(git status --porcelain 2>&1)"`)
	})
}

func TestGitAtAJobsPath(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		require.NoError(f, os.WriteFile(
			filepath.Join(f.cluster.ScratchDirectory, "functions"), []byte(functions), 0o644,
		))
		f.run(`
			tine run main --at job --name first --owner 4242:4242 -- sh -ec '. ../functions
				expect 0 $(count_examined .)
				git worktree add -q linked; echo linked >.git/info/exclude; git status'
			on_host1 tine run first --rm -- sh -ec '. ../functions; test $(count_examined .) -lt 5
				git -C linked commit -q --allow-empty -m linked; expect linked "$(git log -1 --format=%s linked --)"'`)
	})
}

func TestCheckpointDuringACommit(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			tine fork main first --name first; cd first; echo 1 >>d1/f1
			GIT_EDITOR='test -f .git/index.lock && tine checkpoint && echo message >' git commit -q -a
			on_host1 tine fork first ../second; cd ../second
			expect ' M d1/f1' "$(git status --porcelain)"; git commit -q -a -m again
			tine checkpoint first; tine fork first ../third; expect message "$(git -C ../third log -1 --format=%s)"`)
	})
}

func TestEveryCheckpointOfABusyRepositoryIsUsable(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			tine fork main busy --name busy
			(cd busy; until [ -e ../stop ]; do echo 1 >>d1/f1; git add d1; git commit -q -m next; echo 2 >>d2/f1
				git stash -q; git stash drop -q; done) & writer=$!
			trap 'touch stop' EXIT
			for round in $(seq 10); do
				tine checkpoint busy; on_host1 tine fork busy copy$round
				(cd copy$round
					expect "$(git -c core.fsmonitor=false -c core.untrackedCache=false --no-optional-locks \
					status --porcelain)" "$(git status --porcelain)"
					git fsck --no-dangling; git commit -q -a --allow-empty -m usable; echo 3 >>d3/f1; git stash -q)
			done
			touch stop; wait $writer`)
	})
}

func TestRestoreKeepsGitRightAndFast(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			tine fork main mine --name mine; on_host1 tine fork main winner --name winner
			(cd mine; echo mine >>d1/f1; git commit -q -a -m mine; git status)
			(cd winner; echo winner >>d2/f1; git commit -q -a -m winner; git status; echo draft >>d3/f1; echo 1 >d4/new)
			on_host1 tine checkpoint winner
			tine restore mine winner; test $(count_examined mine) -lt 15
			expect "$(printf ' M d3/f1\n?? d4/new\nwinner')" \
				"$(git -C mine status --porcelain; git -C mine log -1 --format=%s)"
			tine restore mine mine@1; test $(count_examined mine) -lt 15
			expect mine "$(git -C mine status --porcelain; git -C mine log -1 --format=%s)"

			tine diff --patch main winner >patch; git -C author apply ../patch; diff -r -x .git author winner
			mkdir plain; echo 1 >plain/file; tine import plain plain
			tine restore mine plain; expect file "$(ls -A mine)"
			tine restore mine main; expect '' "$(git -C mine status --porcelain)"; git -C mine status
			expect 0 $(count_examined mine)`)
	})
}

func TestRestoreOfPathsHidesNoDifferenceFromGit(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`
			tine fork main other --name other; tine fork main job --name job
			(cd other; echo 1.x >d1/f1; rm -r d2/f1 d3; mkdir -p d4/new; echo 1 >d4/new/file; git commit -qam other)
			tine checkpoint other; git -C job status; tine restore job other -- d1/f1 d2 d4/new/file
			tine fork job later
			for directory in job later; do
				expect "$(printf ' M d1/f1\n D d2/f1\n?? d4/new/')" "$(git -C $directory status --porcelain)"; done
			tine restore job main -- .; expect '' "$(git -C job status --porcelain)"
			tine restore job other -- .; diff -r -x .git job other; expect first "$(git -C job log -1 --format=%s)"
			tine fork job last; expect 13 $(git -C last status --porcelain | wc -l)`)
	})
}

func TestRestoreAroundExcludedFilesHidesNoDifference(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		require.Equal(f, " M d1/f1", f.run(`exec 3>&1 >/dev/null
			tine fork main mine --name mine --exclude /d1/
			echo edit >>author/d1/f1; git -C author commit -q -a -m second; git -C author push -q
			tine restore mine main; git -C mine status --porcelain >&3`))
	})
}

func TestGitSurvivesTheWorkersDeath(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(`
			tine fork main job --name job
			(cd job; echo 1 >d1/added; git add d1; git status; rm d1/added; echo 1 >>d2/f1); tine checkpoint job
			kill -9 $(tine dev status --dir $CLUSTER --json | jq '.nodes[] | select(.name == "host0") | .pid')
			expect "$(printf 'AD d1/added\n M d2/f1')" "$(git -C job --no-optional-locks status --porcelain)"
			expect 1 "$(tine checkpoint job --json | jq .sequence)"
			# A new worker watches the mount in the background. These tries leave the index as it is.
			wait_until 'test $(GIT_OPTIONAL_LOCKS=0 count_examined job) -lt 15'
			test $(count_examined job) -lt 15`)
	})
}
