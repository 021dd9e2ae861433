package layer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestCheckpointIsPointInTimeUnderEveryWriter(t *testing.T) { verifyEveryWriter(t, true) }

func TestCheckpointIsPointInTimeWithoutNotification(t *testing.T) { verifyEveryWriter(t, false) }

func verifyEveryWriter(t *testing.T, hasNotification bool) {
	for method := range counterMethods {
		t.Run(method, func(t *testing.T) {
			f := newMemoryFixture(t, nil)
			f.startManager()
			if !hasNotification {
				f.disableNotification()
			}
			f.createLayer(CreateOptions{})
			command := newChildCommand("write-counters", method, f.root, "0s")
			command.Dir = f.root
			f.verifyCountersWithPause(f.startCounter(command))
		})
	}
}

func TestWriterInContainerIsPaused(t *testing.T) {
	f := startMemoryFixture(t, nil)
	program, err := os.Executable()
	require.NoError(t, err)
	command := newChildCommand("write-counters")
	command.Path = "/bin/sh"
	command.Args = []string{"sh", "-c", `mount --bind "$1" "$2" && umount "$1" && exec "$0" mapping "$2" 0s`,
		program, f.root, createDirectory(t)}
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Cloneflags: syscall.CLONE_NEWPID}
	f.verifyCountersWithPause(f.startCounter(command))
}

func TestShortLivedWritersArePaused(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("first", "0")
	f.writeFile("second", "0")
	command := exec.Command("sh", "-c", `for n in $(seq 1000000); do for name in first second; do
		/bin/echo -n $n > new; mv new $name; done; done`)
	command.Dir = f.root
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	startProcess(t, command)
	for range concurrentCheckpointCount {
		previous := f.readFile("second")
		require.Eventually(t, func() bool { return f.readFile("second") != previous }, conditionTimeout,
			time.Millisecond)
		f.saveCheckpoint()
		var first, second int
		_, err := fmt.Sscan(f.readHead()["first"].Data+" "+f.readHead()["second"].Data, &first, &second)
		require.NoError(t, err)
		require.Contains(t, []int{0, 1}, first-second)
	}
}

// startDebuggedCounter starts a writer that no other tracer can attach to.
func (f *fixture) startDebuggedCounter() counterWriter {
	program, err := os.Executable()
	require.NoError(f, err)
	command := exec.Command("strace", "-f", "-o", "/dev/null", "-e", "trace=none", program, "mapping", f.root, "0s")
	command.Env = append(os.Environ(), childVariable+"=write-counters")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	return f.startCounter(command)
}

func TestWriterUnderDebuggerIsFrozen(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.verifyCountersWithPause(f.startDebuggedCounter())
}

func init() {
	// pause-layer is a worker that opens a layer, pauses its writers, and waits to be killed.
	// It locks the paths that follow its two arguments, or else freezes.
	childPrograms["pause-layer"] = func(arguments []string) error {
		config := newTestConfig(arguments[0])
		config.holdTimeout = longHoldTimeout
		manager, err := NewManager(context.Background(), config)
		if err != nil {
			return err
		}
		layer, err := manager.Open(context.Background(), arguments[1])
		if err != nil {
			return err
		}
		pause := capture.Pause{LockedPaths: arguments[2:], IsFreezing: len(arguments) == 2}
		_, err = layer.startPause(context.Background(), pause)
		fmt.Println(err)
		_, err = io.Copy(io.Discard, os.Stdin)
		return err
	}
}

// waitUntilStopped returns once a counter has kept its value for 100 ms. It opens no file, which would wait.
func waitUntilStopped(t *testing.T, counter *os.File) {
	previous := make([]byte, counterDigits)
	require.Eventually(t, func() bool {
		current := make([]byte, counterDigits)
		_, err := counter.ReadAt(current, 0)
		defer copy(previous, current)
		return err == nil && bytes.Equal(current, previous)
	}, conditionTimeout, 100*time.Millisecond)
}

func TestWritersResumeAfterWorkerDiesInPause(t *testing.T) {
	for _, isDebugged := range []bool{false, true} {
		t.Run(fmt.Sprint("debugged=", isDebugged), func(t *testing.T) {
			f := startMemoryFixture(t, nil)
			var writer counterWriter
			if isDebugged {
				writer = f.startDebuggedCounter()
			} else {
				writer = f.startCounter(newChildCommand("write-counters", "epoll", f.root, "0s"))
			}
			counter := f.openFile(getCounterName(0), os.O_RDONLY)
			require.NoError(t, f.layer.Sync(7))
			f.stopManager()
			worker := startProcess(t, newChildCommand("pause-layer", f.config.Directory, f.id))
			require.Equal(t, "<nil>", worker.readLine())
			written := make(chan error, 1)
			go func() { written <- os.WriteFile(f.getPath("held"), []byte("data"), 0o644) }()
			waitUntilStopped(t, counter)
			require.Empty(t, written)

			worker.kill()
			require.Eventually(t, func() bool { return len(written) > 0 }, conditionTimeout, time.Millisecond)
			require.NoError(t, <-written)
			writer.readProgress()
			f.reopenLayer()
			require.True(t, f.layer.IsMounted())
			require.EqualValues(t, 7, f.layer.SyncedAttempt())
			f.verifyCounters(writer)
		})
	}
}

// A test for writers takes a lease, which fails an open with O_NONBLOCK such as that of truncate(1).
func TestNonblockingOpenSucceedsDuringScans(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("file", "data")
	startWriter(t, func(int64) error {
		file, err := unix.Open(f.getPath("file"), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Close(file)
	})
	for range 3000 {
		f.takeCapture(CaptureOptions{NeverFreeze: true}).Close()
	}
}

func init() {
	// append-lines PATH FLAGS writes consecutive numbers without a gap, and reports the first.
	childPrograms["append-lines"] = func(arguments []string) error {
		flags := map[string]int{"append": os.O_APPEND}[arguments[1]]
		file, err := os.OpenFile(arguments[0], os.O_WRONLY|flags, 0)
		if err == nil {
			_, err = file.Seek(0, io.SeekEnd)
		}
		for number := 0; err == nil; number++ {
			_, err = fmt.Fprintf(file, "%09d\n", number)
			if number == 0 {
				fmt.Println()
			}
		}
		return err
	}
}

func TestLargeGrowingFileIsSavedWithoutCopy(t *testing.T) {
	prefix := bytes.Repeat(fillBlock, 200)
	for _, mode := range []string{"append", "sequential"} {
		t.Run(mode, func(t *testing.T) {
			f := startMemoryFixture(t, nil)
			f.writeFile("log", string(prefix))
			writer := startProcess(t, newChildCommand("append-lines", f.getPath("log"), mode))
			writer.readLine()
			for _, options := range []CaptureOptions{{}, {CopyAll: true}, {}} {
				before, err := os.Stat(f.getPath("log"))
				require.NoError(t, errors.Join(err, f.publishCapture(f.takeCapture(options))))
				saved := f.readHead()["log"].Data
				require.GreaterOrEqual(t, int64(len(saved)), before.Size())
				require.Equal(t, fmt.Sprintf("%09d\n", (len(saved)-len(prefix))/10-1), saved[len(saved)-10:])
				require.True(t, saved == f.readFile("log")[:len(saved)])
			}
		})
	}
}

func TestLargeOpenFileIsVerifiedAndThenTrusted(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("log", string(bytes.Repeat(fillBlock, 200)))
	log := f.openFile("log", os.O_WRONLY|os.O_APPEND)
	captured := f.takeCapture(CaptureOptions{})
	// The rotation of a log by truncation gives the same size and other bytes.
	require.NoError(t, errors.Join(log.Truncate(0), log.Truncate(200*int64(len(fillBlock)))))
	require.ErrorIs(t, f.publishCapture(captured), snapshot.ErrChanged)
	f.verifyCheckpoint()
	f.requireNoChange()
	f.mapFile("log", 1)[0] = 'x'
	f.verifyCheckpoint()
}
