package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// jobFunctions let a script run commands in the middle of a job.
// start_job NAME SCRIPT ARGUMENT... returns once the job has started, and finish_job NAME lets it run SCRIPT.
const jobFunctions = `
export SCRATCH=$PWD
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
start_job() {
	tine run "${@:3}" --name $1 --result-file $1.json -- bash -c 'touch $SCRATCH/$0.started
		until [ -e $SCRATCH/$0.continue ] || ((SECONDS > 120)); do sleep 0.05; done; '"$2" $1 &
	echo $! >$1.pid
	wait_until test -e $1.started
}
finish_job() { touch $1.continue; wait $(cat $1.pid); }
`

func TestJobPathCannotBeRemovedOnTheHost(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(jobFunctions + `mkdir agent; tine fork main agent --name parent; touch agent/edit
		tine checkpoint parent
		start_job child 'echo late >$SCRATCH/agent/late' parent
		tine host upgrade; tine unmount parent
		expect_status 1 rmdir agent; expect_status 1 mv agent renamed
		tine fork main agent --name other
		finish_job child
		tine unmount other; rmdir agent`)
	require.Equal(t, "late", f.readSavedFile("child", "late"))
}

func TestEndOfAJobLeavesThePathOfAJobAroundOrInsideIt(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(jobFunctions + `write='mkdir -p $PWD/out; echo result >$PWD/out/file'
		start_job first true main --at workspace/repository
		start_job outer "$write" main --at workspace
		start_job inner "$write" main --at workspace/repository/module
		finish_job first; finish_job inner; finish_job outer; test ! -e workspace

		tine fork main parent --name parent
		start_job below "$write" main --at parent/src
		tine unmount parent; finish_job below; test ! -e parent`)
	for _, name := range []string{"outer", "inner", "below"} {
		require.Equal(t, "result", f.readSavedFile(name, "out/file"), name)
	}
}

func TestRunFailsWhenItsPathStopsLeadingToItsFork(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	// The first job never gets its signal to continue, so only a kill ends it in time.
	require.Equal(t, "137 failed_precondition\nfailed_precondition", f.runScript(jobFunctions+`
		start_job covered 'touch $SCRATCH/continued' main --at a/b/job
		nsenter --mount --target $(cat /proc/$(cat covered.pid)/task/*/children) mount -t tmpfs other $PWD/a
		expect_status 125 wait $(cat covered.pid); test ! -e continued
		jq -r '"\(.exit_code) \(.error.code)"' covered.json; grep -q 'stopped leading to the fork' covered.json
		expect_status 125 tine run main --name unmounted --at d --json -- \
			sh -c 'echo early >early; umount --lazy $PWD' | jq -r .error.code`))
	require.Equal(t, "early", f.readSavedFile("unmounted", "early"))
}

func TestDrainAndUnmountLeaveARunningJob(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "2\nbusy\n1", f.runScript(jobFunctions+`
		script='source=$PWD; echo early >early; cd /; touch $SCRATCH/$TINE_WORKSPACE.started
			until [ -e $SCRATCH/continue ] || ((SECONDS > 120)); do sleep 0.05; done; echo late >$source/late'
		tine run main --name build -- bash -c "$script" & build=$!
		tine run main --name temporary --rm -- bash -c "$script" & temporary=$!
		wait_until test -e build.started -a -e temporary.started
		tine host upgrade >&2
		tine host drain --unmount --json | jq .mount_count
		expect_status 6 tine unmount build --checkpoint --json | jq -r .error.code
		tine log temporary --json | jq '.checkpoints | length'
		touch continue; wait $build; wait $temporary`))
	require.Equal(t, "late", f.readSavedFile("build", "late"))
	require.Equal(t, "build main", f.listWorkspaces(""))
}
