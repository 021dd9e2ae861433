package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// exhaustDescriptors leaves the worker no free descriptor until restoreLimit.
func (h host) exhaustDescriptors() (restoreLimit func()) {
	workerPID := h.getWorkerPID()
	var limit unix.Rlimit
	require.NoError(h, unix.Prlimit(workerPID, unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(h, unix.Prlimit(workerPID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	return func() { require.NoError(h, unix.Prlimit(workerPID, unix.RLIMIT_NOFILE, &limit, nil)) }
}

// hasWorkerDescriptor calls isSelected with the path of each entry of /proc/PID/directory of the worker.
func (h host) hasWorkerDescriptor(directory string, isSelected func(path string) bool) bool {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/%s/*", h.getWorkerPID(), directory))
	require.NoError(h, err)
	return slices.ContainsFunc(paths, isSelected)
}

func TestGitWorksDuringADescriptorShortage(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.newDirectory()
	h.runScript(source, "git init -q; echo 1 >file; git add .; git -c user.name=a -c user.email=a@b commit -qm1")
	h.runTine("import", "--git", source, "main")
	path := h.runTine("fork", "main").Path
	isIntercepting := func() bool {
		return h.hasWorkerDescriptor("fdinfo", func(path string) bool {
			text, _ := os.ReadFile(path) // The descriptor may have been closed.
			return strings.Contains(string(text), fmt.Sprintf(" mask:%x ", unix.FAN_OPEN_PERM))
		})
	}
	h.waitUntil("the interception of git", isIntercepting)
	require.Equal(t, " M file\n", h.runScript(path, "echo 2 >file; git status --short"))
	restoreLimit := h.exhaustDescriptors()
	status := h.runScript(path, "touch new; git status --short 2>/dev/null || echo failed")
	restoreLimit()
	require.Equal(t, " M file\n?? new\n", status)
	h.waitUntil("the interception of git after the shortage", isIntercepting)
	require.Equal(t, " D file\n?? new\n", h.runScript(path, "rm file; git status --short"))
}

func TestControlSocketReturnsAfterADescriptorShortageInAnUnmount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	socket := filepath.Join(h.newDirectory(), "socket")
	path := h.runTine("fork", "main", "--name", "job", "--control-socket", socket).Path
	_, stop := h.startShell(path)
	defer stop()
	step := h.pauseAt("unmount-before-abort")
	waitForReply := h.startTine("unmount", "job")
	step.waitUntilReached()
	restoreLimit := h.exhaustDescriptors()
	step.resume()
	failure := waitForReply().Error
	restoreLimit()
	require.Contains(t, failure.Message, "too many open files")
	h.waitUntil("the control socket", func() bool { return h.withSocket(socket).tryTine("checkpoint").exitStatus == 0 })
}

func TestForkFailsIfItCannotBeHiddenFromAJob(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	_, kill := h.startRun("job", 0, "--at", h.newDirectory())
	defer kill()
	step := h.pauseAt("mount-before-hiding")
	waitForReply := h.startTine("fork", "main", h.newDirectory(), "--name", "later")
	step.waitUntilReached()
	restoreLimit := h.exhaustDescriptors()
	step.resume()
	failure := waitForReply().Error
	restoreLimit()
	require.Contains(t, failure.Message, "from the running jobs")
}

func TestCheckpointReportsADiscardDuringItsCheckOfTheMountPoint(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.newDirectory()
	mountPoint, err := os.Stat(path)
	require.NoError(t, err)
	h.runTine("fork", "main", path, "--name", "job")
	step := h.pauseAt("check-directory-beneath")
	waitForCheckpoint := h.startTine("checkpoint", "job")
	step.waitUntilReached()
	waitForDiscard := h.startTine("discard", "job")
	h.waitUntil("the close of the mount point", func() bool {
		return !h.hasWorkerDescriptor("fd", func(path string) bool {
			opened, err := os.Stat(path)
			return err == nil && os.SameFile(opened, mountPoint)
		})
	})
	step.resume()
	require.Equal(t, "not_found", waitForCheckpoint().Error.Code)
	require.Zero(t, waitForDiscard().Error)
}
