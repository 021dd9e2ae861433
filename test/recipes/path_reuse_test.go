package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestControlSocketPathBelongsToOneMount(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "already_exists\njob", f.runScript(`
		tine fork main --name earlier --control-socket slot >&2; rm slot
		expect_status 1 tine fork main --name job --control-socket slot --json | jq -r .error.code
		{ tine discard earlier; tine fork main --name job --control-socket slot; } >&2
		tine --socket slot status --json | jq -r .workspace`))
}

func TestGeneratedPathOfAnInterruptedRunIsNotReused(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(jobFunctions + `
		is_deleted() { ! tine log $1 >/dev/null 2>&1; }
		for name in killed discarded; do
			path=$(tine run main --rm --name $name -- pwd)
			start_job $name true main --rm
			test $(tine status $name --json | jq -r .path) = $path
			if [ $name = killed ]; then kill -KILL $!; else tine discard $name; tine delete $name; fi
			wait_until is_deleted $name; tine host upgrade
			next_path=$(tine run main --rm --name $name -- pwd); test $next_path != $path
		done`)
}

func TestSurvivorOfARemovedJobCannotReachTheNextMountAtItsJobPath(t *testing.T) {
	t.Parallel()
	for name, removeJob := range map[string]string{
		"killed":                "kill -KILL $helper $!; wait_until is_deleted job",
		"stopped and discarded": "tine discard job; kill -KILL $helper $!",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A job has a survivor only if it is not isolated, and neither its runner nor its helper can end that.
			newSmallFixture(t).runScript(jobFunctions + `
				is_deleted() { ! tine log $1 >/dev/null 2>&1; }
				is_stopped() { grep -q '^State:.T' /proc/$1/status; }
				path=$(tine run main --name parent -- sh -c 'touch edit; pwd')
				child='touch $SCRATCH/started
					until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done
					echo late >$0/late; touch $SCRATCH/ended'
				tine run parent --rm --name job --no-isolation -- \
					setsid --fork --wait bash -c "$child" $path >/dev/null 2>&1 &
				wait_until test -e started; helper=$(pgrep -P $!)
				kill -STOP $!; wait_until is_stopped $!; ` + removeJob + `
				test $(tine mount parent --json | jq -r .path) = $path
				touch continue; wait_until test -e ended
				test -e $path/edit; test ! -e $path/late`)
		})
	}
}

func TestParentKeepsItsJobPathAfterTheDiscardOfARunningFork(t *testing.T) {
	t.Parallel()
	result := newSmallFixture(t).runScript(jobFunctions + `
		path=$(tine run main --name parent -- sh -c 'touch edit; pwd')
		start_job job 'echo late >$PWD/late' parent --rm
		tine discard job >&2
		next_path=$(tine mount parent --json | jq -r .path)
		expect_status 125 finish_job job; test ! -e $next_path/late
		echo new >$next_path/edit; tine unmount parent --checkpoint >&2
		later_path=$(tine run parent --rm -- pwd)
		if [ $later_path = $path ]; then echo same; else echo $later_path; fi`)
	require.Equal(t, "same", result, "the parent's job path has moved")
}

func TestRepeatedCallKeepsItsResultAfterItsSymlinkChanges(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "first\nfirst", f.runScript(`for name in first second; do
			tine fork main $name --name $name >&2; ln -sfn $name current
			tine unmount ./current --checkpoint --request-id id --json | jq -r .workspace
		done; expect_status 1 tine discard current/missing`))
	require.Equal(t, "second", f.listWorkspaces("--local"))
}
