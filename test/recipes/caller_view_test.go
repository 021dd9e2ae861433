package recipes_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newParentFixture also has the mount "parent", whose checkpoint has an absolute symlink into itself.
func newParentFixture(t *testing.T) fixture {
	f := newSmallFixture(t)
	f.runScript(`tine fork main parent --name parent; mkdir parent/out; echo parent >parent/out/result
		ln -s $PWD/parent/out parent/latest; tine checkpoint parent; touch parent/unsaved`)
	return f
}

func (f fixture) requireUnchangedParent() {
	f.t.Helper()
	require.Equal(f.t, `[1,"unsaved"]`, f.runScript(`tine status parent --json | jq -c '[.sequence, .changes[].path]'`))
}

func TestDiscardedJobCannotReachItsParent(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t)
	require.Equal(t, "not_found not_found not_found not_found not_found", f.runScript(jobFunctions+`
		start_job attempt 'for call in checkpoint "restore main" "discard ." "import . copy" "export main new"; do
			tine $call --json | jq -r .error.code; done | xargs' parent
		tine discard attempt >&2; expect_status 125 finish_job attempt`))
	f.requireUnchangedParent()
}

func TestAbsoluteSymlinkOfAJobLeadsIntoItsOwnFork(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t)
	f.runScript(`tine run parent --name attempt -- sh -ec 'echo attempt >latest/result
		tine import ./latest artifact; tine export main ./latest/vendor; test -e latest/vendor/src/file'`)
	require.Equal(t, "attempt", f.readSavedFile("artifact", "result"))
	f.requireUnchangedParent()
}

func TestPathOfAJobNeverMeansWhatOnlyTheDaemonSees(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t)
	require.Equal(t, "not_found not_found failed_precondition not_found null", f.runScript(`
		mkdir -p above/other private bound; echo host >private/file; tine fork main above/other --name other >&2
		tine run parent --rm -- sh -c 'cd ..; mount -t tmpfs private private; mount --bind repository/src bound
			for call in "discard above/other" "import above/other copy" "import above copy" "import private copy" \
				"import bound copy"; do tine $call --json | jq -r .error.code; done | xargs'`))
	require.Equal(t, "original", f.readSavedFile("copy", "file"))
}

func TestPathFromAConnectionOfAnExitedProcessIsRejected(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t)
	require.Equal(t, "failed_precondition", f.runScript(`cat >client.py <<-'END'
		import http.client, json, os, socket
		connection = http.client.HTTPConnection("tine")
		connection.sock = socket.socket(socket.AF_UNIX)
		if os.fork() == 0:
		    connection.sock.connect(os.environ["TINE_SOCKET"])
		    os._exit(0)
		os.wait()
		connection.request("POST", "/tine.v1.HostService/CreateCheckpoint", json.dumps({"mount": os.getcwd()}),
		                   {"Content-Type": "application/json"})
		print(connection.getresponse().getheader("Tine-Error-Code"))
		END
		tine run parent --rm -- python3 $PWD/client.py`))
	f.requireUnchangedParent()
}

func TestJobImportsItsOwnLinkedWorktree(t *testing.T) {
	t.Parallel()
	f := newParentFixture(t)
	f.runScript(`git -C parent worktree add -q feature; mkdir parent/linked
		ln -s $PWD/parent/feature/.git parent/linked
		tine run $(tine checkpoint parent --quiet) --rm -- sh -ec 'echo job >feature/src/file
			git -C feature commit -qam Job; tine import --git feature feature; tine import --git linked linked'`)
	require.Equal(t, "job", f.readSavedFile("feature", "src/file"))
	require.Equal(t, "job", f.readSavedFile("linked", "src/file"))
}
