package job

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// It reaps every child of the test binary, so it is not parallel.
func TestLeftoverBelowAWrapperGetsSIGTERM(t *testing.T) {
	synctest.Test(t, checkLeftoverBelowAWrapper)
}

func checkLeftoverBelowAWrapper(t *testing.T) {
	directory := t.TempDir()
	input, output, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, input.Close()) }()
	const server = `trap 'echo flushed >state; exit' TERM; echo started; while :; do sleep 0.1; done`
	wrapper := exec.Command("bash", "-c", `trap : TERM; timeout --foreground -s KILL 120 bash -c "$0"; true`, server)
	wrapper.Dir = directory
	wrapper.Stdout = output
	require.NoError(t, wrapper.Start())
	require.NoError(t, output.Close())
	_, err = bufio.NewReader(input).ReadString('\n')
	require.NoError(t, err)

	waitForResult := startTermination(t, wrapper.Process.Pid)
	time.Sleep(testKillTimeout * 5 / 4)
	synctest.Wait()
	// timeout exits without its child if a signal comes before its fork has returned, and this process is no subreaper.
	_, err = io.ReadAll(input)
	require.NoError(t, err)
	require.NoError(t, waitForResult())
	require.FileExists(t, directory+"/state")
}

func TestLeftoverEndsItsOwnChildBeforeThatGetsSIGTERM(t *testing.T) {
	directory := t.TempDir()
	input, output, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, input.Close()) }()
	// Only the end of its input lets the child write the file.
	server := exec.Command("bash", "-c", `trap 'is_ended=1' TERM
		{ until [ -e stop ]; do sleep 0.05; done; } | { echo started; cat; echo flushed >state; } &
		until [ "$is_ended" ]; do sleep 0.05; done; touch stop; wait`)
	server.Dir = directory
	server.Stdout = output
	require.NoError(t, server.Start())
	require.NoError(t, output.Close())
	_, err = bufio.NewReader(input).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, terminateChildren(2*time.Minute, nil))
	require.FileExists(t, directory+"/state")
}

func TestDirectoryThatCannotBeListedGetsNoStandIn(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o711))
	descriptor, err := fd.OpenDirectory(unix.AT_FDCWD, directory)
	require.NoError(t, err)
	defer fd.Close(descriptor)
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread has another user, and ends with the goroutine.
		err := unix.Setfsuid(5000)
		if err == nil {
			_, err = replaceDirectory(fd.GetPath(descriptor))
		}
		result <- err
	}()
	require.ErrorContains(t, <-result, "may search it but not list it")
}

func TestRecordedPathCannotCoverTheTargetOfAHiddenSymlink(t *testing.T) {
	t.Parallel()
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for _, path := range []string{"home", "disk/local/lib", "project"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, path), 0o755))
	}
	require.NoError(t, os.WriteFile(root+"/project/settings", nil, 0o644))
	for name, target := range map[string]string{
		".local": "../disk/local", ".parent": "..", ".file": "../project/settings", "visible": "../project",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(root, "home", name)))
	}
	for path, isRejected := range map[string]bool{
		"disk": true, "disk/local": true, "disk/local/lib": true, "disk/other": false, "project": false,
	} {
		j := Job{
			Arguments: []string{"true"}, Directory: filepath.Join(root, path), MountPath: "/mounts/job",
			Environment: []string{"HOME=" + root + "/home"},
		}
		require.Equal(t, isRejected, j.CheckInheritedDirectory() != nil, path)
	}
}
