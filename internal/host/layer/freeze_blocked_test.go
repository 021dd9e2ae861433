package layer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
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

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/linux/fd"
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

// startStalledWrite returns once a write to the layer is blocked. It stays so until endWrite, or a long timeout.
func (f *fixture) startStalledWrite() (endWrite func()) { return f.startStalledWriteTo("copy") }

func (f *fixture) startStalledWriteTo(name string) (endWrite func()) {
	const setAPI, register, apiVersion, missingMode = 0xc018aa3f, 0xc020aa00, 0xaa, 1 // From linux/userfaultfd.h.
	t := f.TB
	file := f.openFile(name, os.O_WRONLY|os.O_CREATE)
	// A fault in buffer waits until faults is closed, as one in a mapped file of the snapshot waits for the store.
	buffer, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	faults, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	require.Zero(t, errno)
	endStall := sync.OnceFunc(func() { fd.Close(int(faults)) })
	t.Cleanup(endStall)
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
		// With a pending signal the kernel repeats the fault without sleeping, and /proc shows no system call.
		var allSignals, previousMask unix.Sigset_t
		for index := range allSignals.Val {
			allSignals.Val[index] = ^allSignals.Val[index]
		}
		maskErr := unix.PthreadSigmask(unix.SIG_BLOCK, &allSignals, &previousMask)
		threadID <- unix.Gettid()
		_, err := file.Write(buffer)
		maskErr = errors.Join(maskErr, unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil))
		written <- errors.Join(err, maskErr, unix.Munmap(buffer))
	}()
	waitForBlockedCall(t, <-threadID, unix.SYS_WRITE)
	timer := time.AfterFunc(4*conditionTimeout, endStall)
	return func() {
		timer.Stop()
		endStall()
		require.NoError(t, <-written)
	}
}

func TestFreezeDoesNotStartBehindStalledWrite(t *testing.T) {
	f := startMemoryFixture(t, nil)
	endWrite := f.startStalledWrite()
	f.requireFreezeRejected()
	endWrite()
	f.freezeVolume()()
}

func TestStalledWritePreventsOnlyTheFreezeOfItsOwnVolume(t *testing.T) {
	fixtures := startMemoryFixture(t, nil).addLayers(2, CreateOptions{MaxBytes: 16 << 20})
	defer fixtures[0].startStalledWrite()()
	fixtures[1].freezeVolume()()
	fixtures[0].requireFreezeRejected()
}

// submitRingSplice makes a worker of io_uring splice from input to output. The calling thread must stay.
func submitRingSplice(t *testing.T, input, output *os.File) {
	const spliceOpcode, entriesOffset, noOffset = 30, 0x10000000, math.MaxUint64
	var parameters [30]uint32 // struct io_uring_params
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	require.Zero(t, errno)
	queues, queueErr := unix.Mmap(int(ring), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	entry, entryErr := unix.Mmap(int(ring), entriesOffset, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, errors.Join(queueErr, entryErr))
	t.Cleanup(func() {
		require.NoError(t, errors.Join(unix.Munmap(queues), unix.Munmap(entry), unix.Close(int(ring))))
	})
	order := binary.NativeEndian
	entry[0] = spliceOpcode
	order.PutUint32(entry[4:], uint32(output.Fd()))
	order.PutUint64(entry[8:], noOffset)
	order.PutUint64(entry[16:], noOffset)
	order.PutUint32(entry[24:], 4096)
	order.PutUint32(entry[44:], uint32(input.Fd()))
	order.PutUint32(queues[parameters[11]:], 1)
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 0, 0, 0, 0)
	require.Zero(t, errno)
}

func TestFreezeDoesNotStartBehindRingSplice(t *testing.T) {
	f := startMemoryFixture(t, nil)
	input, producer, err := os.Pipe()
	require.NoError(t, err)
	closePipe := sync.OnceFunc(func() { _ = errors.Join(producer.Close(), input.Close()) }) // Neither has data.
	defer closePipe()
	runtime.LockOSThread() // The worker ends with this thread, at the end of the test.
	submitRingSplice(t, input, f.openFile("log", os.O_WRONLY|os.O_CREATE))
	require.Eventually(t, func() bool {
		return exec.Command("sh", "-c", "grep -qs pipe_wait /proc/$PPID/task/*/stack").Run() == nil
	}, conditionTimeout, 10*time.Millisecond)

	defer time.AfterFunc(4*conditionTimeout, closePipe).Stop()
	f.requireFreezeRejected()
}

// requireFreezeRejected also checks that the attempt leaves the volume writable.
func (f *fixture) requireFreezeRejected() {
	resume, err := f.layer.startPause(f.Context(), capture.Pause{IsFreezing: true})
	if err == nil {
		resume()
	}
	require.ErrorIs(f, err, errcode.Unavailable)
	f.writeFile("other", "data")
}
