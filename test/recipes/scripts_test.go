package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCIJobWaitsForItsCommitAndLeavesNothing(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "second", f.runScript(`
		cd repository; echo second > src/file; git commit -qam Second
		expect_status 7 $ROOT/examples/ci-job.sh $(git rev-parse HEAD) \
			sh -c 'cat src/file; echo output > built; exit 7' 2> ../log &
		wait_until grep -qs 'waiting for main@git:' ../log
		tine import --git . main >&2
		wait $!`))
	f.runScript(`
		$ROOT/examples/ci-job.sh $(git -C repository rev-parse HEAD) sh -c "touch $PWD/started; exec sleep 600" &
		wait_until test -e started
		kill -TERM $!
		expect_status 143 wait $!`)
	require.Equal(t, "main", f.listWorkspaces(""))
	require.Empty(t, f.listWorkspaces("--local"))
}

func TestRollbackUndoesOnlyAFailedCommand(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "kept\nfile\n M src/file", f.runScript(`
		tine fork main job --name job >&2; cd job/src
		$ROOT/examples/rollback.sh sh -c 'echo kept > file'
		expect_status 9 $ROOT/examples/rollback.sh \
			sh -c 'echo broken > file; touch added; git add .; git commit -qm Broken; exit 9'
		cat file; ls; git status --porcelain`))
	require.Equal(t, "broken", f.readSavedFile("job@2", "src/file"))
}

func TestCommandsInAMountNeedNoWorkspaceName(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(`tine fork main job --name job; cd job; echo edited > src/file; git commit -qam Edit; tine checkpoint`)
	require.Regexp(
		t, `^modified  src/file\nmodified  \.git \(changed paths: \d+; --json lists them\)$`,
		f.runScript(`cd job/src; tine diff`),
	)
	require.Equal(
		t, f.runScript(`tine diff job@0 job@1; tine log job`), f.runScript(`cd job; tine diff @0 @1; tine log`),
	)
	require.Equal(
		t, "original\nedited",
		f.runScript(`tine restore job @0 >&2; cd job; cat src/file; tine restore @1 >&2; cat src/file`),
	)
	require.Contains(t, f.runScript(`expect_status 1 tine log 2>&1`), "no workspace was named")
	require.Contains(t, f.runScript(`cd job; expect_status 6 tine unmount --checkpoint 2>&1`), "working directory")
}

// attemptScript fails with the smallest change in attempt 1, and succeeds with a smaller change in attempt 2 than in 3.
const attemptScript = `'echo attempt $ATTEMPT > src/file; for i in $(seq $ATTEMPT); do echo new > src/new$i; done
	test $ATTEMPT != 1'`

func TestBestOfNAdoptsTheSmallestSuccessfulAttempt(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "attempt 2\nunsaved\nfile\nnew1\nnew2", f.runScript(`
		tine fork main job --name job >&2; cd job; echo unsaved > notes
		expect_status 1 $ROOT/examples/best-of-n.sh 2 sh -c 'rm notes; false'
		$ROOT/examples/best-of-n.sh 3 sh -c `+attemptScript+` >&2
		cat src/file notes; ls src`))
	require.Equal(t, "job", f.listWorkspaces("--local"))
}

func TestOrchestratorsAdoptTheSameWinner(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]string{
		"go":   "go -C $ROOT run ./examples/orchestrator",
		"curl": "$ROOT/examples/orchestrator/orchestrator.sh",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSmallFixture(t)
			require.Equal(t, "attempt 2\n M src/file\n?? src/new1\n?? src/new2", f.runScript(`
				path=$(`+program+` $PWD/repository task sh -c `+attemptScript+`)
				cd $path; cat src/file; git status --porcelain`))
			require.Equal(t, "main task", f.listWorkspaces(""))
			require.Contains(t, f.runScript(`expect_status 1 `+program+` $PWD/repository task true 2>&1`), "already")
		})
	}
}

func TestJSONOverHTTPFollowsItsManualPage(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	const call = `call_host() { curl -s --unix-socket $TINE_SOCKET --json "$2" "${@:3}" ` +
		`http://tine/tine.v1.HostService/$1; }; `
	require.Equal(t, `["0","main@1",""]`, f.runScript(call+`
		call_host Fork '{"ref": "main", "name": "job", "mount_options": {"autosave": "60s", "max_bytes": 1000000000}}' |
			jq -c '.mount.checkpoint | [.sequence, .forked_from, .message]'`))
	require.Equal(t, "400 unsaved_changes", f.runScript(call+`
		touch $(call_host GetStatus '{"mount": "job"}' | jq -r .mount.path)/new
		call_host Unmount '{"mount": "job"}' -o /dev/null -w '%{http_code} %header{tine-error-code}'`))

	require.Contains(
		t, f.runScript(call+`call_host Delete '{"selecter": "task=old", "older_than": "0.001s"}'`),
		`unknown field \"selecter\"`,
	)
	require.Equal(t, "job main", f.listWorkspaces(""))
}
