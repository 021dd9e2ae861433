package git_test

import "testing"

func TestKilledWorkerLeavesNoIndexLock(t *testing.T) {
	t.Parallel()
	f := newImportedFixture(t)
	f.runCommits("step=" + f.getFailpointPath("git-index-locked") + `
		tine fork main job --name job; echo edit >>job/d1/f1; git -C job commit -qam edit; touch $step.pause
		tine restore job job@0 & caller=$!; wait_until "test -e $step.reached"
		kill -9 $(tine host status --json | jq .worker_pid); rm $step.pause; wait $caller
		echo later >>job/d1/f1; git -C job commit -qam later`)
}

func TestStatusListsADirectoryThatHasBecomeReadable(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job --owner 4242:4242; cd job
			hide() { rm -rf d1/new; mkdir -m 700 d1/new; touch d1/new/file; eval "$1"
				expect '' "$(as_user git status -s; as_user git status -s)"; }
			expect_listed() { expect '?? d1/new/' "$(as_user git status -s)"; }
			hide :; chmod 755 d1/new; expect_listed
			hide :; chown 4242:4242 d1/new; expect_listed
			hide 'chown 4242:4242 d1/new; chmod 0 d1/new'; chmod 700 d1/new; expect_listed
			hide :; tine checkpoint; tine fork job ../fork --owner 4242:4242; (cd ../fork; expect_listed)
			hide 'chmod 0 d1/new'; tine checkpoint; tine fork job ../next --owner 4242:4242; cd ../next
			expect '' "$(as_user git status -s)"; chmod 700 d1/new; expect_listed`)
	})
}

func TestChangeThatAnotherConfigurationFileHidIsSeenWithoutIt(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		for _, setup := range []string{
			"file=$HOME/.gitconfig",
			"mkdir -p $HOME/.config/git; file=$HOME/.config/git/config",
			"export GIT_CONFIG_GLOBAL=$file",
			"unset GIT_CONFIG_NOSYSTEM; export GIT_CONFIG_SYSTEM=$file",
			"git config --global includeIf.onbranch:main.path '~/settings'",
			"git config --add include.path included; file=.git/included",
		} {
			f.requireAsInClone(" D d1/f1\n?? d1/F1", "export HOME=$(dirname $PWD); file=$HOME/settings; "+setup+`
				git config --file $file core.ignoreCase true; git status -s; mv d1/f1 d1/F1
				git status >/dev/null; git status >/dev/null; rm $file; git status -s`)
		}
	})
}

func TestLinkedWorktreeOfAForkCommitsIntoThatFork(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run("tine fork main parent --name parent --owner 4242:4242")
		f.runInContainer("parent", `git worktree add -q trees/topic -b topic
			git clone -q . nested; git -C nested worktree add -q ../trees/other -b other`)
		f.run(`saved=$(tine checkpoint parent --quiet); expect $saved $(tine checkpoint parent --quiet)
			tine fork parent child --name child
			for branch in topic other; do
				git -C child/trees/$branch commit -q --allow-empty -m forked; done
			expect forked "$(git -C child log -1 --format=%s topic)"
			expect forked "$(git -C child/nested log -1 --format=%s other)"`)
		f.runInContainer("parent", `for branch in topic other; do
			test first = "$(git -C trees/$branch log -1 --format=%s)"; done`)
		f.run("tine unmount parent")
	})
}

func TestRestoreAndAdvanceRespectTheIndexLock(t *testing.T) {
	t.Parallel()
	f := newImportedFixture(t)
	f.runCommits(`
		tine fork main job --name job; git clone -q -c maintenance.auto=false origin.git job/nested
		first=$(tine checkpoint job --quiet)
		push 'echo upstream >d1/f1'; git -C job/nested pull -q
		# An editor runs while git holds a closed lock.
		for repository in job job/nested; do
			echo edit >$repository/d2/f1; echo edit >>$repository/d3/f1; git -C $repository add d3
			GIT_EDITOR="tine restore job $first 2>$PWD/error; echo message >" git -C $repository commit -qa
			grep 'busy.*index.lock' error; expect '' "$(git -C $repository status -s --untracked-files=no)"
		done
		tine restore job $first
		exec 3>job/.git/index.lock; expect_error busy index.lock advance job main; exec 3>&-
		# Nothing holds the lock now.
		tine advance job main; rm job/.git/index.lock
		expect upstream "$(cat job/d1/f1)"; expect '' "$(git -C job status -s --untracked-files=no)"`)
}

func TestRestoreAndAdvanceRespectTheLocksOfRefsAndObjects(t *testing.T) {
	t.Parallel()
	newImportedFixture(t).runCommits(`
		tine fork main job --name job; first=$(tine checkpoint job --quiet); push 'echo upstream >d1/f1'
		for lock in packed-refs.lock HEAD.lock; do
			exec 3>job/.git/$lock; expect_error busy $lock advance job main; exec 3>&-; rm job/.git/$lock
		done
		# A running "git add" has written an object, and has not replaced the index yet.
		exec 3>job/.git/index.lock; blob=$(echo pending | git -C job hash-object -w --stdin)
		expect_error busy index.lock restore job $first; git -C job cat-file -e $blob
		exec 3>&-; rm job/.git/index.lock
		tine restore job $first; expect '' "$(find job/.git -name '*.lock')"
		expect "$(tine log job --json | jq -r ".checkpoints[] | select(.sequence == ${first#*@}) | .digest")" \
			"$(tine log job --json | jq -r '.checkpoints[0].digest')"`)
}

func TestRestoreHoldsTheIndexLockAndReleasesItAfterACrash(t *testing.T) {
	t.Parallel()
	f := newImportedFixture(t)
	f.runCommits("step=" + f.getFailpointPath("restore-after-swap") + `
		tine fork main job --name job; git clone -q -c maintenance.auto=false origin.git job/nested
		first=$(tine checkpoint job --quiet)
		for repository in job job/nested; do echo edit >>$repository/d1/f1; git -C $repository commit -qam edit; done
		touch $step.pause; tine restore job $first & caller=$!; wait_until "test -e $step.reached"
		for repository in job job/nested; do expect 128 $(git -C $repository add d1 || echo $?); done
		kill -9 $(tine host status --json | jq .worker_pid); rm $step.pause; wait $caller
		expect '' "$(find job -name index.lock)"
		expect "$(tine log job --json | jq -r ".checkpoints[] | select(.sequence == ${first#*@}) | .digest")" \
			"$(tine log job --json | jq -r '.checkpoints[0].digest')"`)
}

func TestReaderAtAnotherPathTakesNoIndexLockWhileGitRuns(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(`tine fork main job --name job; mkdir other; git -C job status
			echo "cd $PWD; mount --bind job other; git -C other --no-optional-locks status" >reader
			read_index="unshare --mount sh -e $PWD/reader"; before=$(cksum <job/.git/index)
			git -C job -c "alias.read=!$read_index" read; expect "$before" "$(cksum <job/.git/index)"
			$read_index; test "$before" != "$(cksum <job/.git/index)"`)
	})
}
