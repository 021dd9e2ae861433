package git_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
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

func TestStatusWithoutTheMonitorSeesTwoChangesInOneSecond(t *testing.T) {
	t.Parallel()
	const failure = "the status omits the new file"
	if knownbug.ExpectFailure(t, "untracked-cache-misses-same-second", failure) {
		return
	}
	// The loop repeats until the listing of d1 lies between two of its changes in one second.
	status := newImportedFixture(t).run(untrackedCacheFunctions + `
		{ tine fork main job; cd job; touch d1/new
			until rm d1/new; listed=$(stat -c %Y.%Z d1); run_without_monitor status; touch d1/new
				[ $listed = $(stat -c %Y.%Z d1) ]; do :; done
			wait_for_next_second; echo edit >>d2/f1; run_without_monitor add d2/f1; } >&2
		run_without_monitor status --porcelain`)
	require.Contains(t, status, "?? d1/new", failure)
}
