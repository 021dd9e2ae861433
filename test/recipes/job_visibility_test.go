package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// Other tests' namespaces would receive this test's mounts, so it does not run in parallel.
func TestLaterWorkspaceIsHiddenFromARunningJob(t *testing.T) {
	f := newFixture(t, devcluster.Options{
		ServerCount: 1, HostCount: 1, HostArguments: []string{"--operator-group=4242"},
	})
	f.runScript(`install -d -m 777 shared; mount --bind shared shared; mount --make-shared shared`)
	defer f.runScript(`umount --lazy shared; rm -r shared`)
	for _, uid := range []string{"0", "4242"} {
		require.Equal(t, "hidden\noriginal", f.runScript(`cd shared
			setpriv --reuid `+uid+` --regid `+uid+` --clear-groups bash -eu <<'END'`+shellFunctions+`
			mkdir $UID; cd $UID`+jobFunctions+`
			start_job job$UID 'cd $SCRATCH; test -z "$(ls -A later)" && ! touch later/new && echo hidden
				tine fork main own >&2; cat own/src/file; tine unmount ./own >&2' main --at workspace
			tine fork main later >&2; tine unmount ./later >&2; tine fork main later >&2
			finish_job job$UID; test -e later/src/file; tine unmount ./later >&2`+"\nEND"))
	}
}

func TestCheckpointCannotReplaceTheProgramsOrSettingsOfAJob(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(`mkdir -p home tools/bin; export HOME=$PWD/home PATH=$PWD/home/go/bin:$PWD/tools/bin:$PATH
		unset XDG_CONFIG_HOME
		for path in home home/.ssh home/.config/git home/.local/lib home/go tools/bin tools; do
			ref=$(tine run main --at $path --json -- touch planted | jq -r .workspace)
			expect_status 125 tine run $ref --name rejected -- true 2>&1 | grep "would replace the command's programs"
			tine run $ref --rm --at $path -- test -e $PWD/$path/planted
		done
		cd tools; tine run $ref --rm -- test -e $PWD/planted`)
	require.Empty(t, f.listWorkspaces("--local"))
}

func TestCheckpointCannotReplaceTheLibrariesOfAJob(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(`mkdir -p home modules/package environment/{bin,lib} empty
		touch modules/package/own environment/lib/own
		export HOME=$PWD/home
		while read -r path variable; do
			ref=$(tine run main --at $path --json -- touch planted </dev/null | jq -r .workspace)
			expect_status 125 env "$variable" tine run $ref --name rejected -- true </dev/null 2>&1 |
				grep "would replace the command's programs"
			env "$variable" tine run $ref --rm --at $path -- test -e $PWD/$path/planted </dev/null
		done <<-END
			modules PYTHONPATH=/missing:$PWD/modules
			modules LD_LIBRARY_PATH=$PWD/modules/package
			modules NODE_OPTIONS=--no-warnings --require=$PWD/modules/package/own
			modules/sitecustomize PYTHONPATH=$PWD/modules
			environment/lib/python PATH=$PWD/environment/bin:$PATH
		END
		tine run main --at empty --name project -- touch planted
		PYTHONPATH=$PWD/empty:relative: PROJECT_PATH=$PWD/empty tine run project --rm -- test -e $PWD/empty/planted`)
	require.Empty(t, f.listWorkspaces("--local"))
}

func TestImportThroughASymlinkRecordsThatPath(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "edited\nedited\noriginal", f.runScript(`ln -s . link; cd link/repository; echo $PWD >made-at
		for source in $PWD .; do
			tine import $source built >&2
			tine run built --rm -- sh -c 'echo edited >src/file; cat $(cat made-at)/src/file'; tine delete built >&2
		done; cat src/file`))
}

func TestDotDotFollowsTheSymlinkBeforeIt(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(`mkdir -p old/logs; ln -s old/logs link; tine fork main job --name current; echo current >job/file
		for prefix in link/.. $PWD/link/..; do
			tine fork main $prefix/job --control-socket $prefix/socket; echo old >old/job/file; test -S old/socket
			tine import $prefix/job copy; tine discard $prefix/job
			test $(tine run main --rm --at $prefix/at -- pwd) = $PWD/old/at
		done`)
	require.Equal(t, "old", f.readSavedFile("copy", "file"))
	require.Equal(t, "current", f.listWorkspaces("--local"))
}

func TestMissingRefSelectsNoOtherMount(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "1", f.runScript(`{ tine fork main --name src; tine fork main other; } >&2; cd other
		expect_status 1 tine restore src missing
		curl -s --unix-socket $TINE_SOCKET http://tine/metrics |
			awk '/^tine_host_call_duration_seconds_count.*"Restore"/ {sum += $2} END {print sum}'`))
}

func TestMountPathThatIsNotUTF8IsRejected(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Empty(t, f.runScript(`mkdir $'caf\xe9'; ln -s $'caf\xe9' link
		expect_status 2 tine fork main link/job; expect_status 2 tine fork main --control-socket link/socket
		ls -A link/`))
	require.Equal(t, "main", f.listWorkspaces(""))
}

func TestCheckpointFailsWhileFilesAreBeneathTheMount(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).runScript(`tine fork main job --name job
		run_beneath() { unshare --mount sh -ec "umount --lazy job; $1"; }
		run_beneath 'echo output >job/result'
		for _ in first-worker second-worker; do
			expect_status 1 tine checkpoint job 2>&1 | grep 'beneath the mount at .*, such as "result"'
			tine host upgrade
		done
		run_beneath 'mv job/result .'; mv result job; tine unmount job --checkpoint`)
}
