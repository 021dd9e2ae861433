package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRenameOfAnAncestorOfItsPathSendsNoWriteOfAJobElsewhere(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "renamed-ancestor-bares-job-path", "the job wrote outside its fork") {
		return
	}
	// The stop of `tine run` stands for the interval between two of its checks.
	require.Empty(t, newSmallFixture(t).runScript(jobFunctions+`
		start_job job 'touch $SCRATCH/a/b/job/output; touch $SCRATCH/written' main --at a/b/job
		runner=$(cat job.pid); kill -STOP $runner; wait_until grep -q stopped /proc/$runner/status
		mv a c || true; mkdir -p a/b/job; touch job.continue; wait_until test -e written
		kill -CONT $runner; wait $runner || true; ls -A a/b/job`), "the job wrote outside its fork")
}

// Other tests' namespaces would receive this test's mounts, so it does not run in parallel.
func TestWorkspaceIsHiddenFromARunningJobWhileItIsMounted(t *testing.T) {
	if knownbug.ExpectFailure(t, "new-mount-briefly-visible-to-job", "the job saw another workspace") {
		return
	}
	failpointDirectory := t.TempDir()
	t.Setenv("TINE_FAILPOINT_DIR", failpointDirectory)
	f := newSmallFixture(t)
	f.runScript(`mkdir shared; mount --bind shared shared; mount --make-shared shared`)
	defer f.runScript(`umount --lazy shared; rm -r shared`)
	require.Empty(t, f.runScript(jobFunctions+`step=`+failpointDirectory+`/mount-before-hiding
		start_job job 'ls -A $SCRATCH/shared/later' main --at workspace
		touch $step.pause; tine fork main shared/later >&2 & fork=$!
		wait_until test -e $step.reached; finish_job job
		rm $step.pause; wait $fork; tine unmount shared/later >&2`), "the job saw another workspace")
}
