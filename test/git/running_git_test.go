package git_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// runningGitFunctions precede the scripts of this file.
const runningGitFunctions = `
	mkdir hooks; cat >hooks/reference-transaction <<-HOOK
		#!/bin/sh
		cat >/dev/null
		if [ "\$1" = prepared ] && mkdir $PWD/started 2>/dev/null; then read -r _ <$PWD/resume; fi; true
	HOOK
	chmod +x hooks/reference-transaction; mkfifo resume; hooks="-c core.hooksPath=$PWD/hooks"
	# expect_busy runs git with the arguments after $1, and tine with $1 while git is about to store a ref.
	expect_busy() {
		call=$1; shift; git $hooks "$@" & command=$!; wait_until 'test -e started'
		reply=$(tine --json $call || true); echo >resume; wait $command; rmdir started
		expect busy "$(printf %s "$reply" | jq -r .error.code)"
	}
`

func TestRestoreIsBusyWhileAnyGitCanChangeItsRepository(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(runningGitFunctions + `
			tine fork main job --name job; git -C job worktree add -q $PWD/outside -b outside
			git init -q job/nested; git -C job/nested commit -q --allow-empty -m first
			git clone -q --bare origin.git job/bare
			git init -q --ref-format=reftable job/table || git init -q job/table
			git -C job/table commit -q --allow-empty -m first
			first=$(tine checkpoint job --quiet)
			for place in '-C outside' '--git-dir job/.git' '-C job/nested' '-C job/bare' '-C job/table'; do
				expect_busy "restore job $first" $place tag -a v1 -m v1; git $place fsck --no-dangling
				tine restore job $first; expect '' "$(git $place tag)"
			done
			# The target lacks this repository.
			git clone -q origin.git job/added; expect_busy "restore job $first" -C job/added branch topic
			push 'echo upstream >d1/f1'; expect_busy 'advance job main' -C job tag -a v1 -m v1`)
	})
}

func TestRestoreIsBusyIfARepositoryChangesAfterItsSave(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits("step=" + f.getFailpointPath("restore-before-swap") + `
			tine fork main job --name job; echo edit >>job/d1/f1; git -C job commit -qam edit
			first=$(tine checkpoint job --quiet)
			# The restore removes the new pack, and git the loose objects that the target needs.
			git -C job repack -q; touch $step.pause
			expect_error busy .git/objects restore job $first & caller=$!; wait_until "test -e $step.reached"
			git -C job prune-packed; rm $step.pause; wait $caller; git -C job fsck --no-dangling
			tine restore job $first; git -C job fsck --no-dangling`)
	})
}

func TestGitThatStartsDuringARestoreWaitsForIt(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits("step=" + f.getFailpointPath("restore-after-swap") + `
			tine fork main job --name job; git -C job worktree add -q $PWD/outside -b outside
			first=$(tine checkpoint job --quiet); expected=$(git -C job rev-parse main)
			echo edit >>job/d1/f1; git -C job commit -qam edit
			touch $step.pause; tine restore job $first & caller=$!; wait_until "test -e $step.reached"
			git -C job tag inner main & inner=$!; git -C outside tag outer main & outer=$!
			for process in $inner $outer; do
				wait_until "! grep -qs '^State:.[RS]' /proc/$process/status || grep -qs fanotify /proc/$process/wchan"
			done
			rm $step.pause; wait $caller; wait $inner; wait $outer
			for tag in inner outer; do expect $expected $(git -C job rev-parse $tag); done
			git -C job fsck --no-dangling`)
	})
}

func TestRestoreSucceedsBesideReadersAndOtherWrites(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits("step=" + f.getFailpointPath("restore-before-swap") + `
			tine fork main job --name job; tine fork main other --name other
			mkfifo input; git -C job cat-file --batch <input & git -C other update-ref --stdin <input &
			exec 3>input; git -C job tag -a v1 -m v1
			touch $step.pause; tine restore job job@0 & caller=$!; wait_until "test -e $step.reached"
			echo log >job/log; touch job/.git/index.lock; rm job/.git/index.lock; rm $step.pause; wait $caller
			exec 3>&-; wait; expect '' "$(git -C job tag)"; expect log "$(cat job/log)"
			git -C job tag -a v1 -m v1; exec 3>job/.git/refs/heads/topic.lock
			expect_error busy refs/heads/topic.lock restore job job@0`)
	})
}

// formatCrashFunction returns the shell function run_in_crash. It kills the worker at the end of the exchange of a
// restore that adds a pack to the repository $1, and runs the git command $3 in $2 before the rollback.
func (f fixture) formatCrashFunction() string {
	return "commit=" + f.getFailpointPath("restore-before-commit") +
		"; rollback=" + f.getFailpointPath("restore-before-rollback") + `
		run_in_crash() {
			tree=$(git -C $2 rev-parse 'HEAD^{tree}'); git -C $2 tag loose $(git -C $2 commit-tree -m loose $tree)
			pack=$(git -C $2 rev-parse loose | git -C $2 pack-objects -q $PWD/$1/objects/pack/pack)
			first=$(tine checkpoint job --quiet); rm $1/objects/pack/pack-$pack.*
			rm -f $commit.reached $rollback.reached; touch $commit.pause $rollback.pause
			tine restore job $first & caller=$!; wait_until "test -e $commit.reached"
			kill -9 $(tine host status --json | jq .worker_pid); wait_until "test -e $rollback.reached"
			git -C $2 $3 || true
			rm $commit.pause $rollback.pause; wait $caller || true
			git -C $2 fsck --no-dangling || { echo "the repository is" broken; exit 1; }
			expect '' "$(find job -lname '.tine-restore-*')"
		}
`
}

func TestRepackAfterACrashInARestoreLeavesTheRepositoryWhole(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.runCommits(f.formatCrashFunction() + `
			tine fork main job --name job; git clone -q --bare origin.git job/bare
			run_in_crash job/.git job 'repack -d'; run_in_crash job/bare job/bare prune-packed`)
	})
}

func TestPruneInALinkedWorktreeAfterACrashInARestoreLeavesTheRepositoryWhole(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "worktree-git-after-crashed-restore", "the repository is broken") {
		return
	}
	f := newImportedFixture(t)
	f.runCommits(f.formatCrashFunction() + `
		tine fork main job --name job; git -C job worktree add -q $PWD/outside -b outside
		run_in_crash job/.git outside prune-packed`)
}

func TestCrashAfterTheCommitOfARestoreLeavesNoLock(t *testing.T) {
	t.Parallel()
	f := newImportedFixture(t)
	f.runCommits("step=" + f.getFailpointPath("restore-before-unlock") + `
		tine fork main job --name job; git -C job tag -a v1 -m v1; first=$(tine checkpoint job --quiet)
		git -C job tag -a v2 -m v2; touch $step.pause
		tine restore job $first & caller=$!; wait_until "test -e $step.reached"; test -L job/.git/commondir
		kill -9 $(tine host status --json | jq .worker_pid); rm $step.pause; wait $caller
		expect '' "$(find job -lname '.tine-restore-*')"; expect v1 "$(git -C job tag)"
		# A rescue saves a mount in the middle of a restore by the same rules.
		ln -s .tine-restore-00000000000000000000000000000000 job/.git/commondir; tine checkpoint job
		tine fork job copy; expect v1 "$(git -C copy tag)"`)
}
