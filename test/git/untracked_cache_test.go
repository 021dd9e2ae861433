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
