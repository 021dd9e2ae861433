package layer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/fd"
)

func init() {
	// splice-input PATH reports its thread, and then the result of one splice from its input to that file.
	childPrograms["splice-input"] = func(arguments []string) error {
		file, err := unix.Open(arguments[0], unix.O_WRONLY|unix.O_CREAT, 0o644)
		runtime.LockOSThread()
		fmt.Println(unix.Gettid())
		fmt.Println(unix.Splice(0, nil, file, nil, 4096, 0))
		return err
	}
}

func waitForBlockedCall(t testing.TB, threadID any, number int) {
	require.Eventually(t, func() bool {
		call, err := os.ReadFile(fmt.Sprint("/proc/", threadID, "/syscall"))
		return err == nil && strings.HasPrefix(string(call), fmt.Sprint(number, " "))
	}, conditionTimeout, time.Millisecond)
}

// startSplice returns once the child waits for its input, which it writes to the file log.
func (f *fixture) startSplice(prefix ...string) *process {
	program, err := os.Executable()
	require.NoError(f, err)
	command := exec.Command("env", append(prefix, program, f.getPath("log"))...)
	command.Env = append(os.Environ(), childVariable+"=splice-input")
	logger := startProcess(f, command)
	waitForBlockedCall(f, logger.readLine(), unix.SYS_SPLICE)
	return logger
}

func TestFreezeDoesNotWaitForSpliceFromEmptyPipe(t *testing.T) {
	for name, prefix := range map[string][]string{"plain": nil, "traced": {"strace", "-f", "-o", "/dev/null"}} {
		t.Run(name, func(t *testing.T) {
			f := startMemoryFixture(t, nil)
			logger := f.startSplice(prefix...)
			timer := time.AfterFunc(conditionTimeout, func() { _, _ = io.WriteString(logger.input, "timeout") })
			f.freezeVolume()()
			require.True(t, timer.Stop(), "the freeze waited for the splice")
			_, err := io.WriteString(logger.input, "line")
			require.NoError(t, err)
			require.Equal(t, "4 <nil>", logger.readLine())
			require.Equal(t, "line", f.readFile("log"))
		})
	}
}

func TestFreezeDoesNotStartBehindStalledWrite(t *testing.T) {
	const setAPI, register, apiVersion, missingMode = 0xc018aa3f, 0xc020aa00, 0xaa, 1 // From linux/userfaultfd.h.
	f := startMemoryFixture(t, nil)
	file := f.openFile("copy", os.O_WRONLY|os.O_CREATE)
	// A fault in buffer waits until faults is closed, as one in a mapped file of the snapshot waits for the store.
	buffer, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	faults, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	require.Zero(t, errno)
	endStall := sync.OnceFunc(func() { fd.Close(int(faults)) })
	defer endStall()
	sendRequest := func(request uintptr, words [4]uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, faults, request, uintptr(unsafe.Pointer(&words)))
		require.Zero(t, errno)
	}
	sendRequest(setAPI, [4]uint64{apiVersion})
	sendRequest(register, [4]uint64{uint64(uintptr(unsafe.Pointer(&buffer[0]))), uint64(len(buffer)), missingMode})
	threadID := make(chan int)
	written := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- unix.Gettid()
		_, err := file.Write(buffer)
		written <- errors.Join(err, unix.Munmap(buffer))
	}()
	waitForBlockedCall(t, <-threadID, unix.SYS_WRITE)

	defer time.AfterFunc(4*conditionTimeout, endStall).Stop()
	resume, err := f.layer.startPause(t.Context(), true)
	if err == nil {
		resume()
	}
	require.ErrorIs(t, err, errcode.Unavailable)
	f.writeFile("other", "data")
	endStall()
	require.NoError(t, <-written)
	f.freezeVolume()()
}
