package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRemovalThatCannotDeleteItsRecordLeavesAUsableMount(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	for _, command := range []string{"discard", "unmount"} {
		t.Run(command, func(t *testing.T) {
			h := first.withTest(t)
			path := h.runTine("fork", "main", "--name", command).Path
			record := filepath.Join(h.node.DataDirectory, "mounts", h.getMountID(path)+".json")
			h.runScript("", "chattr +i "+record)
			failure := h.tryTine(command, command)
			h.runScript("", "chattr -i "+record)
			require.NotZero(t, failure.exitStatus)

			require.Equal(t, "writable", h.runTine("status", command).State)
			h.runScript(path, "echo work > file; tine checkpoint")
			h.runTine(command, command)
			require.Equal(t, "work\n", h.runScript(second.runTine("mount", command).Path, "cat file"))
		})
	}
}

func (h host) getMountID(path string) string {
	return h.runScript(path, "findmnt -no SOURCE . | tail -1 | cut -d: -f2 | tr -d '\n'")
}

func TestControlSocketInsideAReadOnlyMountIsRejected(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.newDirectory()
	h.requireError("invalid_argument", "inside a read-only mount",
		"mount", "main", path, "--read-only", "--control-socket", path+"/socket")
	h.runTine("mount", "main", path, "--read-only", "--control-socket", path+".socket")
	h.requireError("invalid_argument", "read-only filesystem", "fork", "main", "--control-socket", path+"/socket")
}

func TestTakeoverThatFailsLocallyFencesNobody(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "touch taken")
	held := first.runTine("fork", "main", "--name", "job")
	path := second.newDirectory()
	outside := second.newDirectory()
	second.runScript(outside, "touch file")
	for _, socket := range []string{
		outside + "/file", outside + "/missing/socket", path + "/taken", path + "/missing/socket",
		path + "/" + strings.Repeat("s", 120),
	} {
		require.NotZero(t, second.tryTine("mount", "job", path, "--force", "--control-socket", socket).exitStatus,
			socket)
		first.runScript(held.Path, "date +%N >> file; tine checkpoint")
	}
	second.runTine("mount", "job", path, "--force", "--control-socket", path+"/socket")
	first.waitForState("job", "fenced")
}

func TestPathOfADetachedMountFailsEveryAccess(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo snapshot > file")
	for _, stopsCleanly := range []bool{false, true} {
		t.Run(fmt.Sprint("clean stop ", stopsCleanly), func(t *testing.T) {
			h := first.withTest(t)
			path := h.runTine("fork", "main").Path
			_, stop := h.startShell(path)
			if stopsCleanly {
				h.stopDaemon()
			} else {
				h.killDaemonAndWatchdog()
			}
			require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
			h.killWorker()
			_, err := os.ReadFile(path + "/file")
			require.ErrorIs(t, err, unix.ENOTCONN)
			require.ErrorIs(t, os.WriteFile(path+"/outside", nil, 0o600), unix.ENOTCONN)

			stop()
			h.waitForState(path, "writable")
			require.Equal(t, "snapshot\n", h.runScript(path, "cat file; touch inside"))
			h.runTine("unmount", path, "--checkpoint")
			_, err = os.Lstat(path)
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestStoppedDaemonLeavesNoBareDirectoryForAnIdleMount(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo snapshot > file")
	path := h.runTine("fork", "main").Path
	h.stopDaemon()
	_, err := os.ReadFile(path + "/file")
	require.ErrorIs(t, err, unix.ENOTCONN)
	require.ErrorIs(t, os.WriteFile(path+"/outside", nil, 0o600), unix.ENOTCONN)

	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState(path, "writable")
	require.Equal(t, "snapshot\n", h.runScript(path, "cat file"))
	h.runTine("unmount", path)
	require.NoDirExists(t, path)
}

func TestRemovalOfAMissingMountLeavesTheMountAroundIt(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir build")
	path := h.runTine("fork", "main", h.newDirectory(), "--name", "job").Path
	h.runScript(path, "echo work > file")
	h.requireError("already_exists", "inside the mount", "fork", "main", path+"/inner")
	for _, command := range []string{"discard", "unmount --checkpoint"} {
		for _, selector := range []string{"./inner", "build"} {
			script := fmt.Sprintf("(tine --json %s %s || true) | jq -r .error.code", command, selector)
			require.Equal(t, "not_found\n", h.runScript(path, script), script)
		}
	}
	require.Equal(t, []change{{"file", "added"}}, h.runTine("status", "job").Changes)

	h.runScript(filepath.Dir(path), "tine unmount --checkpoint "+filepath.Base(path))
	h.runTine("discard", h.runTine("mount", "job").Path+"/build")
}

// inNewNamespace runs commands in a private copy of the mount namespace.
func (h host) inNewNamespace() host {
	h.prefix = []string{"unshare", "--mount", "--propagation", "private"}
	return h
}

func (h host) waitForUnmountedLayers(count float64) {
	h.Helper()
	h.waitUntil("the unmounted layers", func() bool { return h.sumMetric("tine_host_unmounted_layers") == count })
}

// A new mount namespace has a copy of every test's mounts, so the tests from here on do not run in parallel.
func TestUnrelatedMountNamespaceDelaysNoUnmount(t *testing.T) {
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	// The daemon keeps a directory that it did not create, and with it the other namespace's copy of the mount.
	path := first.newDirectory()
	first.runTine("fork", "main", path, "--name", "job")
	first.runScript(path, "echo work > file")
	run, stop := first.inNewNamespace().startShell("/")

	first.runTine("unmount", "job", "--checkpoint")
	require.Empty(t, first.listLocalStates())
	require.Equal(t, "work\n", second.runScript(second.runTine("mount", "job").Path, "cat file"))
	require.Contains(t, run("touch "+path+"/late 2>&1; true"), "Read-only file system")
	first.killWorker()
	first.waitForUnmountedLayers(1)
	first.runTine("fork", "main", path)

	stop()
	first.waitForUnmountedLayers(0)
	require.Equal(t, []string{"writable"}, first.listLocalStates())
}

func TestWriteThroughAMappingAfterAnUnmountCanBeRescued(t *testing.T) {
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `printf '\xde\xc0\xef\xbe0\n' > lock.mdb`)
	path := h.newDirectory()
	h.runTine("fork", "main", path, "--name", "job")
	run, stop := h.inNewNamespace().startShell("/")
	// The daemon cannot see this use of the copy, which is by a process of another namespace.
	file, err := os.OpenFile("/proc/"+run("echo $$")+"/root"+path+"/lock.mdb", os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 5, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	mapping[4] = '1'

	h.runTine("unmount", "job", "--checkpoint")
	mapping[4] = '2'
	require.NoError(t, unix.Munmap(mapping))
	stop()
	h.waitForState("job", "fenced")
	h.killWorker()
	h.waitForState("job", "fenced")
	h.runTine("rescue", "job", "--name", "rescued")
	h.runTine("discard", "job")
	require.Equal(t, "1\n", h.runScript(h.runTine("mount", "job").Path, "tail -c +5 lock.mdb"))
	require.Equal(t, "2\n", h.runScript(h.runTine("mount", "rescued").Path, "tail -c +5 lock.mdb"))
}

func TestUnrelatedMountNamespaceKeepsNoMountFromReturning(t *testing.T) {
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main").Path
	h.runScript(path, "echo work > file")
	run, stop := h.inNewNamespace().startShell("/")
	defer stop()

	h.killDaemonAndWatchdog()
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState(path, "writable")
	require.Equal(t, "work\n", h.runScript(path, "cat file"))
	require.Contains(t, run("touch "+path+"/outside 2>&1; true"), "Transport endpoint is not connected")
}

func TestRejectedUnmountFailsNoWrite(t *testing.T) {
	first, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	path := first.runTine("fork", "main", "--name", "job", "--owner", jobOwner).Path
	for name, job := range map[string]host{
		"same namespace": first, "copied namespace": first.inNewNamespace(), "container": first.inContainer(path),
	} {
		t.Run(name, func(t *testing.T) {
			h := first.withTest(t)
			run, stop := job.withTest(t).startShell(path)
			defer stop()
			errorPath := h.newDirectory() + "/errors"
			h.runScript("", "install -m 666 /dev/null "+errorPath)
			run(`umask 0; exec 3>> log; while sleep 0.001; do echo >&3; : >> log; done 2> ` + errorPath + ` & echo`)
			for range 5 {
				h.requireError("busy", "", "unmount", "job", "--checkpoint")
			}
			run("kill $!; wait; echo")
			require.Empty(t, h.runScript("", "cat "+errorPath))
		})
	}
	first.runTine("unmount", "job", "--checkpoint")
}
