package recipes_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// createVirtualEnvironment installs the project in the current directory for editing, and one package from a wheel.
const createVirtualEnvironment = `
	/usr/bin/python3 -m venv .venv; echo 'ANSWER = 1' >src/project.py
	echo $PWD/src >$(echo .venv/lib/python3*/site-packages)/project.pth
	.venv/bin/python - <<-'END'
		import zipfile
		with zipfile.ZipFile("extra-1-py3-none-any.whl", "w") as wheel:
		    wheel.writestr("extra.py", "")
		    wheel.writestr("extra-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: extra\nVersion: 1\n")
		    wheel.writestr("extra-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
		    wheel.writestr("extra-1.dist-info/RECORD", "")
	END
	.venv/bin/pip install -q --no-index extra-1-py3-none-any.whl
`

// requireAsInPlace runs setup in a directory and then attempt there, and again in a mount and in a fork of it.
// Both attempts must print expected, and the second must leave the mount as it was.
func (f fixture) requireAsInPlace(expected, setup, attempt string) {
	f.t.Helper()
	attempt = "attempt=$(cat <<'ATTEMPT'\n" + attempt + "\nATTEMPT\n)\n"
	require.Equal(f.t, expected,
		f.runScript(attempt+"git clone -q repository plain; cd plain; {\n"+setup+"\n} >&2; bash -ec \"$attempt\""))
	require.Equal(f.t, expected, f.runScript(attempt+"tine fork main parent --name parent >&2; cd parent; {\n"+setup+`
		} >&2; tine run $(tine checkpoint --quiet) --rm -- bash -ec "$attempt"`))
	require.Equal(f.t, "[]", f.runScript(`tine status parent --json | jq -c .changes`))
}

func TestAttemptUsesItsOwnVirtualEnvironment(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.requireAsInPlace("SyntaxError\nModuleNotFoundError", createVirtualEnvironment, `
		.venv/bin/python -c 'import project, extra'
		echo 'def broken(' >src/project.py; .venv/bin/python -c 'import project' 2>&1 | grep -o SyntaxError
		.venv/bin/pip uninstall -q -y extra; .venv/bin/python -c 'import extra' 2>&1 | grep -o ModuleNotFoundError`)
	f.runScript(`cd parent; .venv/bin/python -B -c 'import project, extra'`)
}

func TestAttemptBuildsItsOwnCMakeDirectory(t *testing.T) {
	t.Parallel()
	newSmallFixture(t).requireAsInPlace("0\n2", `
		printf 'cmake_minimum_required(VERSION 3.13)\nproject(p C)\n' >CMakeLists.txt
		echo 'add_executable(program src/main.c)' >>CMakeLists.txt
		echo 'int main(void) { return 1; }' >src/main.c; cmake -B build; cmake --build build`, `
		cmake --build build | grep -c Building || true
		echo 'int main(void) { return 2; }' >src/main.c; cmake --build build >&2; build/program || echo $?`)
}

// The parent's build changes no file, so it has no checkpoint of its own.
func TestAttemptHitsGoBuildCache(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	f.runScript(`cd repository; printf 'module example.com/cached\ngo 1.21\n' >go.mod
		echo 'package cached' >src/cached.go
		git add .; git commit -qm Go; tine import --git . main`)
	const build = `GOENV=off GOFLAGS= GOCACHE=$(dirname $PWD)/cache go build -v ./... 2>&1 | wc -l`
	f.requireAsInPlace("0", "test $("+build+") = 1",
		"GOENV=off GOFLAGS= GOCACHE="+f.ScratchDirectory+"/cache go build -v ./... 2>&1 | wc -l")
}

func TestImportRecordsItsPathOnlyIfAFileMentionsIt(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "null", f.runScript(`tine import repository plain --json | jq .mount_path`))
	require.Equal(t, "2\nANSWER = 1", f.runScript(`cd repository; {`+createVirtualEnvironment+`} >&2
		tine import . built >&2
		tine run built --rm -- sh -c 'echo ANSWER = 22 / 11 >src/project.py
			.venv/bin/python -c "import project; print(int(project.ANSWER))"'
		cat src/project.py`))
}

func TestJobCannotReachItsAncestors(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "child\nchild\n1 1\nhidden", f.runScript(`
		{ tine fork main grandparent --name grandparent; echo 1 >grandparent/one; tine checkpoint grandparent
		  tine fork grandparent parent --name parent; echo 2 >parent/two; tine checkpoint parent; ln -s parent link
		} >&2
		SCRATCH=$PWD tine run parent --name child -- bash -euc '
			test $PWD = $SCRATCH/parent; echo 3 >three
			for selector in . $SCRATCH/link/src; do tine status $selector --json | jq -r .workspace; done
			echo $(tine checkpoint --json | jq .sequence) $(tine import . copy --json | jq .sequence)
			tine export main exported >&2
			test -z "$(ls -A ../grandparent)"; touch ../grandparent/file 2>/dev/null || echo hidden'
		test "$(tine log child --json | jq -r '.checkpoints[0].mount_path')" = $PWD/parent
		test "$(tine status parent --json | jq -c '[.sequence, .changes]')" = '[1,[]]'`))
	require.Equal(t, "3", f.readSavedFile("copy", "three"))
	require.Equal(t, "original", f.readSavedFile("child", "exported/src/file"))
}

func TestJobKeepsItsPathAndNoOtherMountBusy(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "edited\n2", f.runScript(`
		{ tine fork main other --name other; tine fork main parent --name parent; echo edited >parent/src/file
		tine checkpoint parent; } >&2
		SCRATCH=$PWD tine run parent --rm -- sh -ec 'touch $SCRATCH/started
			until [ -e $SCRATCH/unmounted ]; do sleep 0.05; done
			cat $SCRATCH/parent/src/file; grep -c " overlay tine:" /proc/self/mountinfo' &
		wait_until test -e started
		{ tine host upgrade; tine unmount other; tine unmount parent; } >&2
		touch unmounted; wait $!`))
	// The directory of a path that is gone exists only while a job uses it.
	require.Equal(t, f.ScratchDirectory+"/parent\nedited", f.runScript(`test ! -e parent
		tine run parent --rm -- sh -c 'pwd -P; cat src/file'; test ! -e parent`))
}

func TestAtChoosesThePath(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, f.ScratchDirectory+"/a/b\n"+f.ScratchDirectory+"/a/b", f.runScript(`
		tine run main --at a/b --name first -- sh -c 'pwd -P | tee made-at'; test ! -e a
		tine run first --rm --default-at /unused -- sh -c 'test $(pwd -P) = $(cat made-at) && echo $PWD'`))
	require.Contains(t, f.runScript(`tine run first --rm --no-namespace -- pwd`), "/mounts/")
	require.Contains(t, f.runScript(`expect_status 125 tine run main --rm --at / -- true 2>&1`),
		"other than the root directory")
	require.Contains(t, f.runScript(`touch file; expect_status 125 tine run main --rm --at file -- true 2>&1`),
		"cannot show the fork at")
	f.runScript(`expect_status 127 tine run first --rm -- missing-command
		expect_status 126 tine run first --rm -- ./made-at
		expect_status 7 tine run first --rm --owner 4242:4242 -- \
			sh -c 'test $(id -u):$(id -G) = 4242:4242 && touch new && exit 7'
		test "$(echo inherited | tine run first --rm -- sh -c 'cat <&3' 3<&0)" = inherited`)
	require.Empty(t, f.listWorkspaces("--local"))

	// The files of a checkpoint never replace the system's unless the caller says so.
	require.Contains(t, f.runScript(`tine fork main system --name system --at /usr/bin >&2; touch system/new
		tine run $(tine checkpoint system --quiet) --rm -- sh -c pwd`), "/mounts/")
}

func TestRunInsideAJob(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	require.Equal(t, "attempt 2\n"+f.ScratchDirectory+"/outer", f.runScript(`
		export ATTEMPT_SCRIPT=`+attemptScript+`
		tine run main --at outer --rm -- bash -ec '
			$ROOT/examples/best-of-n.sh 3 sh -c "pwd -P >made-at; $ATTEMPT_SCRIPT" >&2; cat src/file made-at'`))
}

func TestRunWithoutRoot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devcluster.Options{ServerCount: 1, HostCount: 1,
		HostArguments: []string{"--operator-group=4242"}})
	const asUser = `as_user() { setpriv --reuid 4242 --regid 4242 --clear-groups "$@"; }; cd home; `
	f.runScript(`install -d -o 4242 home`)
	require.Equal(t, "4242\nCapEff:\t0000000000000000\nCapAmb:\t0000000000000000\nchild\nparent", f.runScript(asUser+`
		as_user sh -ec 'tine fork main parent --name parent; echo parent >parent/file; tine checkpoint parent' >&2
		as_user env PARENT=$PWD/parent tine run parent --name child -- sh -ec '
			id -u; grep -E "^Cap(Eff|Amb)" /proc/self/status; echo child >$PARENT/file; touch ../sibling
			tine status --json | jq -r .workspace'
		test -e sibling; cat parent/file`))

	// The user may create none of these paths.
	for _, path := range []string{"/tine-test-workspace/job", filepath.Join(f.ScratchDirectory, "repository/missing")} {
		require.Equal(t, path+"\nchild\noriginal",
			f.runScript(asUser+`as_user tine run child --rm --at `+path+` -- sh -ec '
			pwd -P; cat $PWD/file `+f.ScratchDirectory+`/repository/src/file; unshare --user true'`))
		require.NoDirExists(t, path)
	}

	// Mount events do not reach this namespace.
	require.Equal(t, "child", f.runScript(`unshare --mount setpriv --reuid 4242 --regid 4242 --clear-groups \
		tine run child --rm -- cat file`))

	// A process in a chroot cannot create a user namespace.
	message := f.runScript(`mkdir root
		expect_status 125 unshare --mount sh -ec '
			mount --rbind / root; exec chroot --userspec 4242:4242 root tine run child --rm -- true' 2>&1`)
	require.Contains(t, message, "unprivileged user namespaces")
	require.Contains(t, message, "--no-namespace")
	require.Equal(t, "parent", f.listWorkspaces("--local"))
}

func TestAPIReportsThePathForAContainer(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	parentPath := f.runScript(`tine fork main parent --name parent >&2; touch parent/new
		tine checkpoint parent --json | jq -r .mount_path
		tine unmount parent >&2`)
	require.Equal(t, f.ScratchDirectory+"/parent", parentPath)

	host := client.New(client.Config{Socket: f.ListNodes(devcluster.RoleHost)[0].Socket})
	forked, err := host.Fork(t.Context(), &tinev1.ForkRequest{Ref: "parent"})
	require.NoError(t, err)
	require.Equal(t, parentPath, forked.GetMount().GetCheckpoint().GetMountPath())
	require.Equal(t, forked.GetMount().GetPath(), forked.GetMount().GetJobPath())

	require.Equal(t, parentPath+"\n/workspace", f.runScript(`for ref in parent main; do
		curl -s --unix-socket $TINE_SOCKET http://tine/tine.v1.HostService/Fork \
			--json '{"ref": "'$ref'", "mount_options": {"job_path": "/workspace", "inherit_job_path": true}}' |
			jq -r .mount.job_path
		done`))
	require.NoDirExists(t, parentPath)
}
