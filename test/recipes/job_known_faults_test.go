package recipes_test

import (
	"testing"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestWriteBackDoesNotRestoreAHardLinkThatTheHostHasRemoved(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "write-back-revives-hard-link", "the deleted name is back") {
		return
	}
	newStandInFixture(t).runAsEachUser("", "", `touch tmp/opened; ln tmp/opened alias
		start_job job$UID ': <>$TMPDIR/opened; touch $SCRATCH/changed
			until [ -e $SCRATCH/removed ] || ((SECONDS > 240)); do sleep 0.05; done' main --rm --at checkout
		touch job$UID.continue; wait_until test -e changed
		rm tmp/opened; touch removed; finish_job job$UID
		test ! -e tmp/opened || { echo "the deleted name" is back >&2; exit 1; }`)
}

func TestKilledRunAndHelperLeaveNoProcessOfAJobWithoutIsolation(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "child-survives-killed-run", "the child has survived") {
		return
	}
	newSmallFixture(t).runScript(jobFunctions + `is_deleted() { ! tine log job >/dev/null 2>&1; }
		tine run main --rm --name job --at checkout --no-isolation -- \
			setsid --fork --wait bash -c 'echo $$ >$SCRATCH/child; exec sleep 600' >/dev/null 2>&1 &
		wait_until test -s child; kill -STOP $!; wait_until grep -q '^State:.T' /proc/$!/status
		kill -KILL $(pgrep -P $!) $!; wait_until is_deleted
		! kill $(cat child) || { echo "the child" has survived >&2; exit 1; }`)
}
