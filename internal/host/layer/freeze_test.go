package layer

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/capture"
)

func (f *fixture) freezeVolume() (resume func()) {
	resume, err := f.layer.startPause(f.Context(), capture.Pause{IsFreezing: true})
	require.NoError(f, err)
	return resume
}

// A pending signal, a ptrace stop and the cgroup freezer all shorten a read of /dev/urandom, and dd does not repeat it.
func TestPauseShortensNoRead(t *testing.T) {
	const blockBytes, blockCount = 4 << 20, 4
	f := startMemoryFixture(t, nil)
	deadline := time.Now().Add(4 * conditionTimeout)
	for pauseCount := 0; pauseCount < 3; {
		require.True(t, time.Now().Before(deadline), "only %d captures paused dd", pauseCount)
		command := exec.Command("sh", "-c", `dd if=/dev/urandom of="$0" bs=$1 count=$2; exit`, f.getPath("image"),
			fmt.Sprint(blockBytes), fmt.Sprint(blockCount))
		result := make(chan error, 1)
		go func() { result <- command.Run() }()
		for len(result) == 0 {
			// With each of its steps delayed, the capture finds no gap between two writes.
			ctx := stallingContext{t.Context(), func() { time.Sleep(5 * time.Millisecond) }}
			captured, err := f.layer.Capture(ctx, CaptureOptions{})
			require.NoError(t, err)
			captured.Close()
			if captured.WasPaused {
				pauseCount++
			}
		}
		require.NoError(t, <-result)
		require.Equal(t, fmt.Sprintln(blockBytes*blockCount), f.runShell("stat -c %s image"))
	}
}

// LeakSanitizer attaches to its own process, and an interrupt restarts a copy-up. So no pause may trace a writer.
func TestPauseTracesNoWriter(t *testing.T) {
	f := startMemoryFixture(t, nil)
	writer := f.startCounter(newChildCommand("write-counters", "pwrite", f.root, "0s"))
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", writer.command.Process.Pid))
	require.NoError(t, err)
	ctx := stallingContext{t.Context(), func() {
		for _, path := range paths {
			if status, err := os.ReadFile(path); !strings.Contains(string(status), "TracerPid:\t0\n") {
				t.Errorf("%s shows a tracer, or cannot be read: %v", path, err)
			}
		}
	}}
	for wasPaused := false; !wasPaused; {
		writer.readProgress()
		captured, err := f.layer.Capture(ctx, CaptureOptions{})
		require.NoError(t, err)
		captured.Close()
		wasPaused = captured.WasPaused
	}
}

func TestBusyLayersOfOneVolumeAreSavedConcurrently(t *testing.T) {
	methods := []string{"pwrite", "pwrite", "mapping", "mapping"}
	for index, f := range startMemoryFixture(t, nil).addLayers(len(methods), CreateOptions{}) {
		t.Run(fmt.Sprint("layer=", index), func(t *testing.T) {
			t.Parallel()
			f.TB = t
			f.verifyCountersWithPause(f.startCounter(newChildCommand("write-counters", methods[index], f.root, "0s")))
		})
	}
}

func TestReadOnlySwitchEndsFreeze(t *testing.T) {
	f := startMemoryFixture(t, nil)
	neighbour := f.addLayers(1, CreateOptions{})[0]
	file := neighbour.openFile("log", os.O_WRONLY|os.O_CREATE)
	startTime := time.Now()
	defer f.freezeVolume()()
	require.NoError(t, neighbour.layer.SetReadOnly(t.Context()))
	require.Less(t, time.Since(startTime), 10*time.Second, "the switch waited for the freeze's timeout")
	_, err := file.WriteString("data")
	require.ErrorIs(t, err, unix.EPERM)
}

// listChildren returns the children of the process parentPID whose first argument is name.
func listChildren(parentPID int, name string) (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	for _, path := range paths {
		// The process may have exited.
		status, _ := os.ReadFile(path + "/status")
		if !strings.Contains(string(status), fmt.Sprintf("PPid:\t%d\n", parentPID)) {
			continue
		}
		if arguments, _ := os.ReadFile(path + "/cmdline"); strings.HasPrefix(string(arguments), name+"\x00") {
			pid, _ := strconv.Atoi(filepath.Base(path)) // It is a number.
			pids = append(pids, pid)
		}
	}
	return pids
}

// findFreezeHelper returns the pid of the helper among the children of the process parentPID.
func findFreezeHelper(t *testing.T, parentPID int) int {
	pids := listChildren(parentPID, "layer-freezer")
	require.NotEmpty(t, pids, "no helper is running")
	return pids[0]
}

func TestVolumeIsThawedAfterHelperIsKilled(t *testing.T) {
	f := startMemoryFixture(t, nil)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	defer f.freezeVolume()()
	require.NoError(t, unix.Kill(findFreezeHelper(t, os.Getpid()), unix.SIGKILL))
	_, err := file.WriteString("data")
	require.NoError(t, err)
}

func TestVolumeIsThawedAfterHelperIsStopped(t *testing.T) {
	f := startMemoryFixture(t, nil)
	resume := f.freezeVolume()
	pid := findFreezeHelper(t, os.Getpid())
	require.NoError(t, unix.Kill(pid, unix.SIGSTOP))
	timer := time.AfterFunc(conditionTimeout, func() { _ = unix.Kill(pid, unix.SIGCONT) }) // The test then fails.
	resume()
	require.True(t, timer.Stop(), "the freeze outlasted its last user")
	f.writeFile("file", "data")
}

func TestNextManagerThawsVolumeAfterWorkerAndHelperAreKilled(t *testing.T) {
	for _, kind := range []string{"shared image", "own image", "device"} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t, nil)
			var options CreateOptions
			switch kind {
			case "own image":
				options.MaxBytes = 16 << 20
			case "device":
				f.config.Directory = createHostDisk(t, "256M").path
			}
			f.start(options)
			f.stopManager()
			worker := startProcess(t, newChildCommand("pause-layer", f.config.Directory, f.id))
			require.Equal(t, "<nil>", worker.readLine())
			pid := worker.command.Process.Pid
			require.NoError(t, errors.Join(unix.Kill(pid, unix.SIGSTOP),
				unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WSTOPPED, nil)))
			require.NoError(t, unix.Kill(findFreezeHelper(t, pid), unix.SIGKILL))
			worker.kill()
			f.reopenLayer()
			f.writeFile("file", "data")
			f.verifyCheckpoint()
		})
	}
}
