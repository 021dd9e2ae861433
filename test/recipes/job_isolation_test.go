package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRenameOfAnAncestorOfItsPathSendsNoWriteOfAJobElsewhere(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Empty(t, f.runScript(jobFunctions+`mkdir -p a/b/c/d
		start_job job 'echo late >$SCRATCH/a/b/c/d/job/output' main --at a/b/c/d/job
		for ancestor in a a/b a/b/c a/b/c/d; do expect_status 1 mv $ancestor renamed; done
		finish_job job; ls -A a/b/c/d; mv a/b/c c; mv a renamed`))
	require.Equal(t, "late", f.readSavedFile("job", "output"))
}

// newSharedFixture returns a fixture whose directory "shared" propagates mounts, and the directory of its failpoints.
// Other tests' namespaces would receive those mounts, so its test does not run in parallel.
func newSharedFixture(t *testing.T) (f fixture, failpointDirectory string) {
	failpointDirectory = t.TempDir()
	t.Setenv("TINE_FAILPOINT_DIR", failpointDirectory)
	f = newFixture(t, devcluster.Options{
		ServerCount: 1, HostCount: 1, HostArguments: []string{"--operator-group=4242"},
	})
	f.runScript(`install -d -m 777 shared; mount --bind shared shared; mount --make-shared shared`)
	return f, failpointDirectory
}

const removeSharedScript = `umount --lazy shared; rm -r shared`

func TestWorkspaceIsHiddenFromARunningJobWhileItIsMounted(t *testing.T) {
	f, failpointDirectory := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	require.Empty(t, f.runScript(jobFunctions+`step=`+failpointDirectory+`/overlay-attached
		start_job job 'ls -A $SCRATCH/shared/later' main --at workspace --rm
		touch $step.pause; tine fork main shared/later >&2 & fork=$!
		wait_until test -e $step.reached; test -e shared/later/src; finish_job job
		rm $step.pause; wait $fork; tine unmount shared/later >&2`), "the job saw another workspace")
}

func TestLaterWorkspaceIsHiddenFromANamespaceThatAJobCreates(t *testing.T) {
	f, _ := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	for _, uid := range []string{"0", "4242"} {
		// The shell stays in the job's own namespace. The rejected unmount attaches the overlay a second time.
		require.Equal(t, "original", f.runScript(`cd shared
			setpriv --reuid `+uid+` --regid `+uid+` --clear-groups bash -eu <<'END'`+shellFunctions+`
			mkdir $UID; cd $UID`+jobFunctions+`
			echo 'cd $SCRATCH; touch nested; until [ -e mounted ] || ((SECONDS > 120)); do sleep 0.05; done
				ls -A later; tine fork main own >&2; cat own/src/file; tine unmount ./own >&2' >script
			start_job job$UID 'unshare --map-current-user --mount --propagation slave bash -e $SCRATCH/script; exit' \
				main --at workspace
			touch job$UID.continue; wait_until test -e nested
			tine fork main later --exclude cache >&2; touch later/cache
			expect_status 6 tine unmount ./later --checkpoint >&2
			touch mounted; finish_job job$UID; test -e later/src/file; tine discard ./later >&2`+"\nEND"))
	}
}

func TestWorkspaceThatIsMountedAboveTheJobPathDuringItsStartIsHidden(t *testing.T) {
	f, failpointDirectory := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	// The job's user may not create its path, so the parent's directory stays empty.
	require.Equal(t, "src\noriginal", f.runScript(`mkdir shared/parent; install -d -m 777 steps
		step=steps/job-before-directory; touch $step.pause
		TINE_FAILPOINT_DIR=$PWD/steps setpriv --reuid 4242 --regid 4242 --clear-groups \
			tine run main --rm --at shared/parent/src -- sh -ec 'ls -A ..; cat $PWD/src/file' & job=$!
		wait_until test -e $step.reached
		attached=`+failpointDirectory+`/overlay-attached; touch $attached.pause
		tine fork main shared/parent --exclude cache >&2 & fork=$!
		wait_until test -e $attached.reached; rm $step.pause; wait $job; rm $attached.pause; wait $fork`))

	// Root's job has unmounted its copy of the overlay, so the host's unmount removes the cover in its place.
	require.Equal(t, "src\noriginal", f.runScript(`step=steps/job-before-directory; rm $step.reached; touch $step.pause
		TINE_FAILPOINT_DIR=$PWD/steps \
			tine run main --rm --at shared/parent/src -- sh -ec 'ls -A ..; cat $PWD/src/file' & job=$!
		wait_until test -e $step.reached
		touch shared/parent/cache; expect_status 6 tine unmount shared/parent --checkpoint >&2
		rm $step.pause; wait $job; tine discard shared/parent >&2`))
}

func TestRunThatCannotStartLeavesItsRequestIDUnused(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "ran", f.runScript(`touch path
		run_job() { tine run main --name job --request-id id --at path -- echo ran; }
		expect_status 125 run_job; rm path; run_job; expect_status 125 run_job`))
}

func TestLaterWorkspaceIsHiddenFromEveryProcessOfAJob(t *testing.T) {
	f, failpointDirectory := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	f.runScript(`echo 'cd $SCRATCH; touch $1.ready; until [ -e $1.list ] || ((SECONDS > 120)); do sleep 0.05; done
		ls -A $2 >$1.partial; mv $1.partial $1.names' >list`)
	const listNames = `
		list_names() { touch $1.list; wait_until test -e $1.names; cat $1.names; }
	`
	for name, script := range map[string]string{
		"a process that outlives a killed runner and helper": `
			start_job killed 'setsid --fork --wait bash $SCRATCH/list killed shared/later' \
				main --at workspace --no-isolation
			touch killed.continue; wait_until test -e killed.ready
			kill -STOP $!; wait_until grep -q '^State:.T' /proc/$!/status
			kill -9 $(pgrep -P $!) $!; wait || true
			tine fork main shared/later >&2; list_names killed; tine discard killed >&2`,
		"a command that has left the job's namespace": `
			start_job nested 'slave="unshare --mount --propagation slave"
				exec $slave --fork $slave bash $SCRATCH/list nested shared/later' main --at workspace --rm
			touch nested.continue; wait_until test -e nested.ready
			tine fork main shared/first >&2; tine unmount shared/first >&2
			tine fork main shared/later >&2; list_names nested; finish_job nested`,
		"an alias in the runner's namespace": `
			mkdir shared/jobs private
			unshare --mount --propagation slave bash -ec 'mount --bind shared/jobs private
				tine run main --rm --at workspace -- bash $SCRATCH/list private private/other' & job=$!
			wait_until test -e private.ready; tine fork main shared/later >&2; tine fork main shared/jobs/other >&2
			list_names private; wait $job; tine unmount shared/jobs/other >&2`,
		"a runner that has the /proc of another PID namespace": `
			unshare --pid --fork tine run main --rm --at workspace -- bash $SCRATCH/list inner shared/later & job=$!
			wait_until test -e inner.ready; tine fork main shared/later >&2; list_names inner; wait $job`,
		"an alias of the job's path": `
			mkdir alias; mount --bind shared alias
			start_job aliased 'bash $SCRATCH/list aliased alias/later' main --at shared/later --rm
			touch aliased.continue; tine fork main shared/later >&2
			list_names aliased; finish_job aliased; umount --lazy alias`,
	} {
		require.Empty(t, f.runScript(jobFunctions+listNames+script+"; tine unmount shared/later >&2"), name)
	}

	// The daemon waits 5 s for a job's own stalled mount. Its own delay must not count.
	require.Empty(t, f.runScript(jobFunctions+`step=`+failpointDirectory+`/mount-before-cover
		start_job job '! cat $SCRATCH/shared/later/src/file' main --at workspace --rm
		touch $step.pause; tine fork main shared/later >&2 & fork=$!
		wait_until test -e $step.reached; sleep 6; finish_job job
		rm $step.pause; wait $fork; tine unmount shared/later >&2`), "a slow daemon left the workspace visible")
}

func TestJobInsideTheCoverOfAWorkspaceDoesNotKeepItBusy(t *testing.T) {
	f, _ := newSharedFixture(t)
	defer f.runScript(removeSharedScript)
	f.runScript(jobFunctions + `tine fork main shared/other
		tine run main --rm --at workspace -- bash -c 'cd $SCRATCH/shared/other; touch $SCRATCH/entered
			until [ -e $SCRATCH/unmounted ] || ((SECONDS > 120)); do sleep 0.05; done' & job=$!
		wait_until test -e entered; tine unmount shared/other; touch unmounted; wait $job`)
}

func TestJobPathIsCreatedInThePrivateTemporaryDirectoryOfItsCaller(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "original", f.runScript(`mkdir -m 1777 private
		unshare --mount bash -ec 'mount -t tmpfs private private
			tine run main --rm --at private/checkout -- sh -ec "touch ../temporary; cat src/file"'`))
}
