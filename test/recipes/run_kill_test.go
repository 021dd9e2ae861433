package recipes_test

import "testing"

// The child is in a session of its own, and ignores SIGTERM. It either outlives the command, or its parent waits.
func TestKilledRunLeavesNoProcessOfAJobWithoutIsolation(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `is_deleted() { ! tine log job >/dev/null 2>&1; }
		for options in '--at checkout --no-isolation' --no-namespace; do
			for rest in wait 'until [ -s $SCRATCH/child ]; do sleep 0.05; done'; do
				rm -f child
				CHILD='trap "" TERM; echo $$ >$SCRATCH/child; exec sleep 600' \
					tine run main --rm --name job --kill-timeout 10m $options -- \
					bash -c 'setsid bash -c "$CHILD" & '"$rest" >/dev/null 2>&1 &
				wait_until test -s child; kill -KILL $!
				wait_until test ! -e /proc/$(cat child)/cwd; wait_until is_deleted
			done
		done`)
}

func TestRunEndsTheProcessesOfAKilledHelper(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `
		start_job job 'echo saved >file; echo $PPID >$SCRATCH/helper
			setsid --fork --wait bash -c "echo \$\$ >$SCRATCH/child; exec sleep 600"' main --no-namespace
		touch job.continue; wait_until test -s child; kill -KILL $(cat helper)
		expect_status 137 wait $!; test ! -e /proc/$(cat child)/cwd
		test $(tine run job --rm -- cat file) = saved`)
}

// The pipeline keeps the process group from being orphaned, which would continue it. The waits are in subshells,
// since bash breaks out of its loops whenever a process of a job that SIGTSTP has stopped changes its state.
func TestSignalToRunEndsASuspendedCommand(t *testing.T) {
	t.Parallel()
	for name, action := range map[string]string{
		"SIGKILL after Ctrl-Z":  "TSTP KILL",
		"SIGTERM after Ctrl-Z":  "TSTP TERM",
		"SIGKILL after SIGSTOP": "STOP KILL",
		"SIGTERM after SIGSTOP": "STOP TERM",
	} {
		runVariants(t, `read -r STOP_SIGNAL END_SIGNAL <<<'`+action+`'; export STOP_SIGNAL END_SIGNAL
			echo 'echo $$ >runner; exec TINE run main --rm --no-namespace -- sh $SCRATCH/job' >start
			echo 'echo $$ >$SCRATCH/child; exec sleep 600' >job
			run_in_terminal 'set -m
				(wait_until test -s child; kill -$STOP_SIGNAL -- -$(cat runner)) &
				sh start | sleep 600 || :
				runner=$(cat runner); trap "kill -KILL -- -$runner" EXIT
				(wait_until grep -q stopped /proc/$(cat child)/status)
				kill -$END_SIGNAL $runner; kill -CONT $runner || :
				(wait_until test ! -e /proc/$(cat child)/exe; wait_until test ! -e /proc/$runner/exe)'`,
			"", map[string]string{name: "tine run"})
	}
}
