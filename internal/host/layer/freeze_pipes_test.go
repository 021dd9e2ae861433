package layer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func init() {
	// splice-files reports its thread, and then the result of one splice from descriptor 3 to 4.
	childPrograms["splice-files"] = func([]string) error {
		runtime.LockOSThread()
		fmt.Println(unix.Gettid())
		fmt.Println(unix.Splice(3, nil, 4, nil, 4096, 0))
		return nil
	}
}

// startFileSplice returns once the child waits in its splice.
func startFileSplice(t *testing.T, input, output *os.File) *process {
	command := newChildCommand("splice-files")
	command.ExtraFiles = []*os.File{input, output}
	child := startProcess(t, command)
	waitForBlockedCall(t, child.readLine(), unix.SYS_SPLICE)
	return child
}

// A splice from a socket holds its pipe's lock while it waits, and no signal ends a wait for that lock.
func TestFreezeDoesNotWaitForSpliceFromLockedPipe(t *testing.T) {
	for _, isLoggerFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("loggerFirst=", isLoggerFirst), func(t *testing.T) {
			f := startMemoryFixture(t, nil)
			sockets, socketErr := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			pipeReader, pipeWriter, pipeErr := os.Pipe()
			require.NoError(t, errors.Join(socketErr, pipeErr))
			if runtime.GOARCH == "amd64" { // With a timeout the kernel does not restart an interrupted call by itself.
				timeout := unix.Timeval{Sec: 3600}
				require.NoError(t, unix.SetsockoptTimeval(sockets[1], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout))
			}
			sender := os.NewFile(uintptr(sockets[0]), "sender")
			receiver := os.NewFile(uintptr(sockets[1]), "receiver")
			t.Cleanup(func() {
				require.NoError(t, errors.Join(sender.Close(), receiver.Close()))
				require.NoError(t, errors.Join(pipeReader.Close(), pipeWriter.Close()))
			})
			log := f.openFile("log", os.O_WRONLY|os.O_CREATE)
			var logger *process
			if isLoggerFirst {
				logger = startFileSplice(t, pipeReader, log)
			}
			relay := startFileSplice(t, receiver, pipeWriter)
			if !isLoggerFirst {
				logger = startFileSplice(t, pipeReader, log)
			}

			timer := time.AfterFunc(conditionTimeout, func() { _, _ = io.WriteString(sender, "timeout") })
			f.freezeVolume()()
			require.True(t, timer.Stop(), "the freeze waited for the splice")
			_, err := io.WriteString(sender, "line")
			require.NoError(t, err)
			require.Equal(t, "4 <nil>", relay.readLine())
			require.Equal(t, "4 <nil>", logger.readLine())
			require.Equal(t, "line", f.readFile("log"))
		})
	}
}

func TestFreezeIgnoresWriteToFullFIFO(t *testing.T) {
	f := startMemoryFixture(t, nil)
	require.NoError(t, unix.Mkfifo(f.getPath("queue"), 0o644))
	writer := startProcess(t, exec.Command("sh", "-c", `exec yes 1<> "$0"`, f.getPath("queue")))
	waitForBlockedCall(t, writer.command.Process.Pid, unix.SYS_WRITE)
	f.freezeVolume()()
}

// /proc shows the last system call of a stopped thread as if it had not returned.
func TestFreezeIgnoresStoppedWriter(t *testing.T) {
	f := startMemoryFixture(t, nil)
	command := exec.Command("sh", "-c", `exec > "$0"; while :; do echo; done`, f.getPath("log"))
	pid := startProcess(t, command).command.Process.Pid
	require.Eventually(t, func() bool {
		stopErr := errors.Join(unix.Kill(pid, unix.SIGSTOP),
			unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WSTOPPED, nil))
		call, err := os.ReadFile(fmt.Sprint("/proc/", pid, "/syscall"))
		if stopErr == nil && err == nil && strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITE, " ")) {
			return true
		}
		_ = unix.Kill(pid, unix.SIGCONT) // After a failure the condition stays false.
		return false
	}, conditionTimeout, time.Millisecond)
	f.freezeVolume()()
}
