package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// buildFunction makes a tree's source hold its argument, and prints what the daemon of $KIND has built from it.
const buildFunction = `
build() { echo $1 >src/file; stand-in build $KIND; cat output; }
export -f build
`

func TestDaemonServesOnlyOneOfTheTreesAtAPath(t *testing.T) {
	t.Parallel()
	f := newStandInFixture(t)
	// The user's checkout and two jobs have one path. Each builds before and after the next has.
	f.runAsEachUser("user first second first-again user user-again\n"+
		"user first second first-again user user-again\n"+
		"user first second first-again user user-again\n"+
		"user first second first-again user user-again", "", buildFunction+`
		mkdir -p checkout/src
		for KIND in port socket abstract pid-file; do export KIND; rm -f built continue; {
			(cd checkout; build user)
			tine run main --rm --at checkout -- bash -ec 'build first; touch $SCRATCH/built
				until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done
				test $(cat output) = first; build first-again' &
			wait_until test -e built
			tine run main --rm --at checkout -- bash -ec 'build second'
			touch continue; wait $!
			(cd checkout; cat output; build user-again)
		} | xargs; done
		test $(pgrep -c -f '^stand-in serve') = 4`)
}

func TestNestedJobsHaveDaemonsOfTheirOwn(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("outer\nmiddle\ninner\nouter\ninner", "", buildFunction+`
		export KIND=socket INNER='build inner; test -e $TMPDIR/host -a -e $TMPDIR/outer -a ! -e $TMPDIR/removed
			echo inner >$TMPDIR/result; tine checkpoint >&2'
		export MIDDLE='build middle; tine run main --rm --at $PWD -- tine run main --rm --at $PWD -- bash -ec "$INNER"'
		touch $TMPDIR/{host,removed}
		tine run main --rm --at checkout -- bash -ec 'build outer; touch $TMPDIR/outer; rm $TMPDIR/removed
			tine run main --rm --at $PWD -- bash -ec "$MIDDLE"; cat output'
		cat $TMPDIR/result`)
}

func TestJobWithoutIsolationSharesTheDaemonsOfItsCaller(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("shared", "", `
		stand-in echo 127.0.0.1:7007 & wait_until test -e listening
		echo shared | tine run main --rm --at checkout --no-isolation -- stand-in send tcp 127.0.0.1:7007`)
}

func TestKilledRunLeavesNoProcessOfAnIsolatedJob(t *testing.T) {
	t.Parallel()
	newStandInFixture(t).runAsEachUser("", "", `is_ended() { ! pgrep -f '^sleep 4242' >/dev/null; }
		start_job job$UID 'setsid sleep 4242 & wait' main --rm --at checkout
		touch job$UID.continue; wait_until pgrep -f '^sleep 4242' >/dev/null
		kill -KILL $!; wait_until is_ended`)
}

func TestIsolatedJobGetsSignalsAndEndsItsLeftovers(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(jobFunctions + `
		tine run main --name job --at checkout -- bash -c '
			setsid bash -c "trap \"echo flushed >state; exit\" TERM; touch $SCRATCH/ready
				while :; do sleep 0.05; done" &
			exec sleep 600' &
		wait_until test -e ready; kill $!; expect_status 143 wait $!`)
	require.Equal(t, "flushed", f.readSavedFile("job", "state"))
}

func TestMountCountOfAJobDoesNotDependOnOtherJobs(t *testing.T) {
	f, _ := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	f.runScript(jobFunctions + `mount --make-shared cluster/nodes/host0/mounts
		count='wc -l </proc/self/mountinfo'
		start_job first "$count >$SCRATCH/running" main --rm --at checkout
		alone=$(tine run main --rm --at checkout -- sh -c "$count")
		for index in 1 2 3; do start_job job$index true main --rm --at checkout; tine fork main; done
		test $(tine run main --rm --at checkout -- sh -c "$count") = $alone
		finish_job first; test $(cat running) = $alone
		for index in 1 2 3; do finish_job job$index; done`)
}
