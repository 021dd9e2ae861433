package job

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// testKillTimeout passes on synctest's clock, which stands still while a test is blocked in a system call.
const testKillTimeout = 20 * scanInterval

// startTermination calls terminateChildren. waitForResult stops the clock until the child pid has exited.
func startTermination(t *testing.T, pid int) (waitForResult func() error) {
	result := make(chan error, 1)
	go func() { result <- terminateChildren(testKillTimeout, nil) }()
	synctest.Wait()
	return func() error {
		err := fd.Retry(func() error {
			return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)
		})
		if err != nil {
			require.ErrorIs(t, err, unix.ECHILD, "only terminateChildren may have reaped it")
		}
		return <-result
	}
}

// It reaps every child of the test binary, so it is not parallel.
func TestWorkerWhoseParentForwardsSIGTERMHasTheWholeKillTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, output, err := os.Pipe()
		require.NoError(t, err)
		defer func() { require.NoError(t, input.Close()) }()
		// The exec restores the default action of SIGTERM.
		const worker = `trap 'is_ended=1' TERM; echo started; until [ "$is_ended" ]; do sleep 0.05; done
			exec sh -c 'echo saving; until [ -e continue ]; do sleep 0.05; done; echo saved'`
		supervisor := exec.Command("bash", "-c", `trap 'is_ended=1' TERM; bash -c "$0" &
			until [ "$is_ended" ]; do sleep 0.05; done; kill $!; wait`, worker)
		supervisor.Dir = t.TempDir()
		supervisor.Stdout = output
		require.NoError(t, supervisor.Start())
		require.NoError(t, output.Close())
		reader := bufio.NewReader(input)
		_, err = reader.ReadString('\n')
		require.NoError(t, err)

		waitForResult := startTermination(t, supervisor.Process.Pid)
		_, err = reader.ReadString('\n')
		require.NoError(t, err)
		time.Sleep(testKillTimeout * 3 / 4)
		synctest.Wait()
		require.NoError(t, os.WriteFile(supervisor.Dir+"/continue", nil, 0o644))
		lastLine, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, waitForResult())
		require.Equal(t, "saved\n", string(lastLine), "a second SIGTERM has ended the worker")
	})
}
