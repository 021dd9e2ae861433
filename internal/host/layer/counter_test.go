package layer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	counterCount  = 40
	counterDigits = 8
)

func getCounterName(index int) string { return fmt.Sprintf("%02d/file", index) }

// storeFunc replaces the value of one counter.
type storeFunc func(value []byte) error

// counterMethods are the ways in which the child "write-counters" writes. Each gets the file open for writing.
var counterMethods = map[string]func(file *os.File) (storeFunc, error){
	"pwrite": func(file *os.File) (storeFunc, error) {
		return func(value []byte) error {
			_, err := file.WriteAt(value, 0)
			return err
		}, nil
	},
	"direct": func(file *os.File) (storeFunc, error) {
		block, mapErr := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		direct, openErr := os.OpenFile(file.Name(), os.O_WRONLY|unix.O_DIRECT, 0)
		return func(value []byte) error {
			copy(block, fmt.Sprintf("%-4096s", value))
			return getError(direct.WriteAt(block, 0))
		}, errors.Join(mapErr, openErr)
	},
	"mapping": func(file *os.File) (storeFunc, error) {
		memory, err := unix.Mmap(int(file.Fd()), 0, counterDigits, unix.PROT_WRITE, unix.MAP_SHARED)
		return func(value []byte) error {
			(*atomic.Uint64)(unsafe.Pointer(&memory[0])).Store(binary.NativeEndian.Uint64(value))
			return nil
		}, errors.Join(err, file.Close())
	},
	"rename": func(file *os.File) (storeFunc, error) {
		return func(value []byte) error {
			return errors.Join(os.WriteFile(file.Name()+"~", value, 0o644), os.Rename(file.Name()+"~", file.Name()))
		}, file.Close()
	},
	// A file is also validated when it is copied. A symlink is not, so it tests the scans alone.
	"symlink": func(file *os.File) (storeFunc, error) {
		return func(value []byte) error {
			return errors.Join(os.Symlink(string(value), file.Name()+"~"), os.Rename(file.Name()+"~", file.Name()))
		}, file.Close()
	},
	// Any stop fails epoll_wait with EINTR.
	"epoll": func(file *os.File) (storeFunc, error) {
		poller, err := unix.EpollCreate1(0)
		return func(value []byte) error {
			timeout := unix.NsecToTimespec(20_000)
			var event unix.EpollEvent
			_, writeErr := file.WriteAt(value, 0)
			_, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(poller), uintptr(unsafe.Pointer(&event)), 1,
				uintptr(unsafe.Pointer(&timeout)), 0, 0)
			if errno != 0 {
				return os.NewSyscallError("epoll_pwait2", errno)
			}
			return writeErr
		}, err
	},
	"io_uring": newRingStore,
}

// newRingStore writes through an io_uring of one entry, whose kernel worker does the write.
func newRingStore(file *os.File) (storeFunc, error) {
	const writeOpcode, getEvents, entriesOffset = 23, 1, 0x10000000
	var parameters [30]uint32 // struct io_uring_params
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	queues, queueErr := unix.Mmap(int(ring), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	entry, entryErr := unix.Mmap(int(ring), entriesOffset, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	getWord := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&queues[offset])) }
	submissionTail := parameters[11]
	completionHead := parameters[20]
	completions := parameters[25]
	return func(value []byte) error {
		entry[0] = writeOpcode
		binary.NativeEndian.PutUint32(entry[4:], uint32(file.Fd()))
		binary.NativeEndian.PutUint64(entry[16:], uint64(uintptr(unsafe.Pointer(&value[0]))))
		binary.NativeEndian.PutUint32(entry[24:], counterDigits)
		count := getWord(submissionTail).Add(1)
		for submitCount := uintptr(1); getWord(parameters[21]).Load() != count; submitCount = 0 {
			if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, submitCount, 1, getEvents, 0,
				0); errno != 0 {
				return os.NewSyscallError("io_uring_enter", errno)
			}
		}
		result := int32(getWord(completions + (count-1)%parameters[1]*16 + 8).Load())
		getWord(completionHead).Add(1)
		runtime.KeepAlive(value)
		if result != counterDigits {
			return fmt.Errorf("io_uring write: result %d", result)
		}
		return nil
	}, errors.Join(queueErr, entryErr)
}

func init() {
	// write-counters METHOD DIRECTORY INTERVAL gives each counter the next value in turn, and exits on any error.
	// It replies to each line of input with the next complete value and the longest store since the previous line.
	childPrograms["write-counters"] = func(arguments []string) error {
		interval, err := time.ParseDuration(arguments[2])
		var stores []storeFunc
		for index := 0; index < counterCount && err == nil; index++ {
			path := filepath.Join(arguments[1], getCounterName(index))
			err = errors.Join(os.Mkdir(filepath.Dir(path), 0o755),
				os.WriteFile(path, make([]byte, counterDigits), 0o644))
			file, openErr := os.OpenFile(path, os.O_RDWR, 0)
			store, methodErr := counterMethods[arguments[0]](file)
			stores = append(stores, store)
			err = errors.Join(err, openErr, methodErr)
		}
		requests := make(chan struct{})
		go func() {
			for input := bufio.NewScanner(os.Stdin); input.Scan(); {
				requests <- struct{}{}
			}
			os.Exit(0)
		}()
		runtime.LockOSThread()
		var signals unix.Sigset_t
		signals.Val[0] = 1 << (unix.SIGURG - 1) // Go's preemption would give EINTR too.
		err = errors.Join(err, unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil))
		var longest time.Duration
		previous := time.Now()
		for value := 1; err == nil; value++ {
			text := fmt.Appendf(nil, "%0*d", counterDigits, value%1e8)
			for _, store := range stores {
				time.Sleep(interval)
				err = errors.Join(err, store(text))
				longest = max(longest, time.Since(previous)-interval)
				previous = time.Now()
			}
			if !isClosed(requests) {
				continue
			}
			fmt.Println(value, int64(longest))
			longest = 0
		}
		return err
	}
}

// counterWriter is a running "write-counters".
type counterWriter struct{ *process }

func (f *fixture) startCounter(command *exec.Cmd) counterWriter {
	writer := counterWriter{startProcess(f, command)}
	writer.readProgress()
	return writer
}

func (w counterWriter) readProgress() (completed int, longestStore time.Duration) {
	_, err := io.WriteString(w.input, "\n")
	require.NoError(w.t, err)
	_, err = fmt.Sscan(w.readLine(), &completed, (*int64)(&longestStore))
	require.NoError(w.t, err)
	return completed, longestStore
}

// verifyCounters checks checkpoints of a running writer. At any instant the values never rise with the index, and
// span at most 1. A capture that is not atomic sees later counters ahead of earlier ones.
func (f *fixture) verifyCounters(writer counterWriter) (pauseCount int) {
	for range concurrentCheckpointCount {
		completed, _ := writer.readProgress()
		if f.saveCheckpoint().WasPaused {
			pauseCount++
		}
		head := f.readHead()
		var values []int
		for index := range counterCount {
			value, err := strconv.Atoi(strings.TrimSpace(head[getCounterName(index)].Data))
			require.NoError(f, err)
			values = append(values, value)
			require.True(f, value >= completed && value <= values[max(index-1, 0)] && value >= values[0]-1,
				"values %v after %d was complete", values, completed)
		}
	}
	writer.readProgress()
	return pauseCount
}

// verifyCountersWithPause repeats verifyCounters until a capture has paused the writer. A writer that gets no CPU
// during a capture needs no pause.
func (f *fixture) verifyCountersWithPause(writer counterWriter) {
	deadline := time.Now().Add(conditionTimeout)
	for f.verifyCounters(writer) == 0 {
		require.True(f, time.Now().Before(deadline), "no capture paused the writer within %v", conditionTimeout)
	}
}
