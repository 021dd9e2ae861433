package supervisor

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/procstat"
)

func TestJobsSurviveWorkerKillsUnderLoad(t *testing.T) {
	const roundCount, jobCount = 8, 4
	h := startHost(t)
	require.False(t, h.waitForWorker(0).isResumed)
	for round := range roundCount {
		var jobs errgroup.Group
		var finishedCount atomic.Int32
		forks := []string{h.fork(), h.fork(), h.fork()}
		for job := range jobCount {
			jobs.Go(func() error {
				defer finishedCount.Add(1)
				paths := slices.Clone(h.paths)
				if job%2 == 1 {
					slices.Reverse(paths)
				}
				return h.checkFiles(forks[job%len(forks)], paths)
			})
		}
		if round == 0 {
			h.replaceWorker(syscall.SIGSTOP)
		}
		// The delay grows, so the jobs finish however slow the machine is.
		for delay := time.Duration(0); delay == 0 || finishedCount.Load() < jobCount; delay += time.Millisecond {
			time.Sleep(delay)
			require.True(t, h.replaceWorker(syscall.SIGKILL).isResumed)
		}
		require.NoError(t, jobs.Wait())
	}
}

// killBlockedWorker stops the supervisor until the thread of blockWorkerInMount waits uninterruptibly. A thread that
// handled the signal only after the resend would find its request queued, withdraw it and exit.
func (h *host) killBlockedWorker(pid int) {
	require.NoError(h.t, h.supervisor.Process.Signal(syscall.SIGSTOP))
	defer func() { require.NoError(h.t, h.supervisor.Process.Signal(syscall.SIGCONT)) }()
	waitUntil(h.t, "the supervisor stops", func() bool {
		return strings.Trim(readThreadStates(h.supervisor.Process.Pid), "T") == ""
	})
	require.NoError(h.t, syscall.Kill(pid, syscall.SIGKILL))
	waitUntil(h.t, "only the blocked thread is left", func() bool {
		return strings.Trim(readThreadStates(pid), "Z") == "D"
	})
}

// readThreadStates returns the letter of each thread's state.
func readThreadStates(pid int) (states string) {
	paths, _ := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*") // The pattern is well formed.
	for _, path := range paths {
		if thread, err := procstat.ReadThread(path); err == nil {
			states += string(thread.State)
		}
	}
	return states
}

func TestWorkerBlockedInItsOwnMountIsReplaced(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			h := startHost(t)
			fork := h.fork()
			pid := h.waitForWorker(0).pid
			h.blockWorkerInMount(fork)
			if signal == syscall.SIGKILL {
				h.killBlockedWorker(pid)
			} else {
				require.NoError(t, syscall.Kill(pid, signal))
			}
			waitUntil(t, "a new worker starts", func() bool {
				recordedPID, err := ReadWorkerPID(h.directory)
				return err == nil && recordedPID != pid
			})
			if signal == syscall.SIGKILL { // A stopped one may still withdraw its request after the resend.
				require.DirExists(t, "/proc/"+strconv.Itoa(pid), "the old worker should still be blocked")
			}
			require.NoError(t, os.Remove(h.getPath(stallFileName)))
			h.waitForWorker(pid)
			require.NoError(t, h.checkFiles(fork, h.paths))
		})
	}
}

func TestDeadlockedWorkerIsReplaced(t *testing.T) {
	h := startHost(t)
	fork := h.fork()
	pid := h.waitForWorker(0).pid
	h.perform("deadlock", "")
	h.waitForWorker(pid)
	require.NoError(t, h.checkFiles(fork, h.paths))
}

func TestMissedHeartbeatsOfBusyWorkerAreTolerated(t *testing.T) {
	const hangTimeout = 2 * time.Second
	measureTolerance := func(samples ...activity) time.Duration {
		var s idleTime
		index := 0
		inspect := func() activity { return samples[min(index, len(samples)-1)] }
		for s.recordCheck(hangTimeout, inspect) == nil {
			index++
		}
		return s.total
	}
	require.Equal(t, 30*time.Second, measureTolerance(busy))
	require.Equal(t, 30*time.Second, measureTolerance(stopped, stopped, stopped, busy), "one sample finds it stopped")
	require.Equal(t, 2100*time.Millisecond, measureTolerance(sleeping))
	require.Equal(t, 200*time.Millisecond, measureTolerance(stopped))
	require.Equal(t, 150*time.Millisecond, measureTolerance(dying))
}

// The worker gets the lowest priority on one CPU with a busy loop, so it runs for a few milliseconds a second.
func TestStarvedWorkerIsKept(t *testing.T) {
	h := startHost(t)
	pid := h.waitForWorker(0).pid
	var allowed, single unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; single.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			single.Set(cpu)
		}
	}
	threads, err := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*")
	require.NoError(t, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(filepath.Base(thread))
		require.NoError(t, unix.SchedSetaffinity(id, &single))
		require.NoError(t, unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
	}
	load := exec.Command("sh", "-c", "while :; do :; done")
	require.NoError(t, load.Start())
	require.NoError(t, unix.SchedSetaffinity(load.Process.Pid, &single))
	time.Sleep(3 * time.Second) // Longer than HangTimeout.
	require.NoError(t, load.Process.Kill())
	require.Error(t, load.Wait())
	require.Equal(t, pid, h.waitForWorker(0).pid)
}

func TestRestartAfterFullCrash(t *testing.T) {
	h := startHost(t)
	oldFork := h.fork()
	pid := h.waitForWorker(0).pid
	h.blockWorkerInMount(oldFork)
	require.NoError(t, h.supervisor.Process.Kill())
	require.Error(t, h.supervisor.Wait())
	waitUntil(t, "the worker dies with the supervisor", func() bool { return isDying(pid) })
	require.NoError(t, os.Remove(h.getPath(stallFileName)))

	h.start()
	require.False(t, h.waitForWorker(pid).isResumed)
	require.ErrorIs(t, h.checkFiles(oldFork, h.paths), unix.ENOTCONN)
	require.NoError(t, h.checkFiles(h.fork(), h.paths))
}

func TestStopLeavesNothingBehind(t *testing.T) {
	h := startHost(t)
	pid := h.waitForWorker(0).pid
	output, err := h.buildCommand().CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "another host daemon uses data directory")
	require.NoError(t, h.checkFiles(h.fork(), h.paths[:5]), "the rejected supervisor disturbed the mount")

	h.stop()
	require.NoDirExists(t, "/proc/"+strconv.Itoa(pid))
	require.NoFileExists(t, h.getPath(WorkerPIDFileName))
	require.NoFileExists(t, h.getPath(socketFileName))
	require.NoError(t, os.Remove(h.getPath("lower")), "still mounted")
}

func TestStartupFailureEndsOnlyNewSupervisor(t *testing.T) {
	h := createHost(t)
	h.writeFile(failFileName, nil)
	output, err := h.buildCommand().CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "start-up failed: worker exited with status 1")

	require.NoError(t, os.Remove(h.getPath(failFileName)))
	h.start()
	fork := h.fork()
	pid := h.waitForWorker(0).pid
	h.writeFile(failFileName, nil)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	seenPIDs := map[int]bool{}
	waitUntil(t, "several workers fail", func() bool {
		recordedPID, _ := ReadWorkerPID(h.directory)
		seenPIDs[recordedPID] = true
		return len(seenPIDs) > 3
	})
	require.NoError(t, os.Remove(h.getPath(failFileName)))
	require.NoError(t, h.checkFiles(fork, h.paths))
}

func TestSystemdIsNotified(t *testing.T) {
	h := createHost(t)
	socket, err := net.ListenPacket("unixgram", h.getPath("notify"))
	require.NoError(t, err)
	h.start("NOTIFY_SOCKET=" + h.getPath("notify"))
	buffer := make([]byte, 100)
	length, _, err := socket.ReadFrom(buffer)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(buffer[:length]))
	require.NoError(t, socket.Close())
}

// BenchmarkPause reports how long an uncached read takes when it starts right after a signal to the worker.
func BenchmarkPause(b *testing.B) {
	for _, name := range []string{"kill", "stop", "kill-blocked"} {
		b.Run(name, func(b *testing.B) {
			h := startHost(b)
			var pauses []float64
			for b.Loop() {
				fork := h.fork()
				pid := h.replaceWorker(syscall.SIGKILL).pid
				signal := syscall.SIGKILL
				switch name {
				case "stop":
					signal = syscall.SIGSTOP
				case "kill-blocked":
					h.blockWorkerInMount(fork)
				}
				require.NoError(b, syscall.Kill(pid, signal))
				start := time.Now()
				require.NoError(b, os.RemoveAll(h.getPath(stallFileName)))
				require.NoError(b, h.checkFiles(fork, h.paths[1:2]))
				pauses = append(pauses, time.Since(start).Seconds()*1000)
				h.waitForWorker(pid)
				require.NoError(b, os.RemoveAll(h.getPath(stallFileName+".reached")))
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2], "median-ms")
			b.ReportMetric(pauses[len(pauses)-1], "worst-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
