package git_test

import (
	"testing"
)

// untrackedCacheFunctions precede the scripts of this file, which run in a mount below the scratch directory.
const untrackedCacheFunctions = `
	run_without_monitor() { git -c core.fsmonitor=false "$@"; }
	# wait_for_next_second returns once a change gets a later ctime, in whole seconds, than every earlier change.
	wait_for_next_second() {
		touch ../earlier
		until touch ../clock; [ $(stat -c %Z ../clock) != $(stat -c %Z ../earlier) ]; do sleep 0.05; done
	}
`

func TestUntrackedCacheIsValidWithoutTheMonitor(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(untrackedCacheFunctions + `
			# Each call follows a change of the mount, and a rewrite of the index by a command that lists nothing.
			expect_untracked() {
				wait_for_next_second; run_without_monitor update-index --force-write-index
				expect "$1" "$(echo $(run_without_monitor status --porcelain | sed 's/^?? //'))"
			}
			tine fork main first --name first; cd first; wait_for_next_second
			touch d1/first; expect_untracked d1/first
			touch d2/second; tine checkpoint
			on_host1 tine fork first ../second; cd ../second; expect_untracked 'd1/first d2/second'
			rm d1/first; touch d3/third; expect_untracked 'd2/second d3/third'
			on_host1 tine restore ../second first; expect_untracked 'd1/first d2/second'
			on_host1 tine restore ../second main; expect_untracked ''`)
	})
}

// twoChangesScript repeats until a listing of d1 by the command $git lies between two of its changes in one second.
// In a later second, a command that lists nothing rewrites the index.
const twoChangesScript = untrackedCacheFunctions + `
	touch d1/new
	until rm d1/new; listed=$(stat -c %Y.%Z d1); $git status; touch d1/new
		[ $listed = $(stat -c %Y.%Z d1) ]; do :; done
	wait_for_next_second; echo edit >>d2/f1; $git add d2/f1
	expect 'M d2/f1 ?? d1/new' "$($git status --porcelain | xargs)"; rm d1/new; git reset -q --hard
`

func TestStatusWithoutTheMonitorSeesTwoChangesInOneSecond(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run("tine fork main job; cd job; git=run_without_monitor" + twoChangesScript)
		f.run("cd job; git=git; git config core.fsmonitor false" + twoChangesScript)
		f.run("tine fork main other; cd other; git worktree add -q ../linked; cd ../linked; git=git" + twoChangesScript)
	})
}

// No daemon watches a copy of a mount, so its hook gets no reply, as while a worker restarts.
func TestStatusWithoutAReplySeesTwoChangesInOneSecond(t *testing.T) {
	t.Parallel()
	runWithCluster(t, func(f fixture) {
		f.run(importOldLayoutScript + "tine fork main new; tine fork old old; tine fork main restored --name restored")
		f.run("tine restore restored old; for directory in new old restored; do cp -a $directory $directory-copy; done")
		for _, directory := range []string{"new", "old", "restored"} {
			f.run("cd " + directory + "-copy; git=git" + twoChangesScript)
		}
	})
}
