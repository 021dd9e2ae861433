package layer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const concurrentCheckpointCount = 15

// startWriter calls write with 1, 2, ... until the test ends, and returns the last value that was written.
func startWriter(t testing.TB, write func(value int64) error) *atomic.Int64 {
	var lastValue atomic.Int64
	stop, done := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for err == nil && !isClosed(stop) {
			if err = write(lastValue.Load() + 1); err == nil {
				lastValue.Add(1)
			}
		}
		done <- err
	}()
	t.Cleanup(func() {
		close(stop)
		require.NoError(t, <-done)
	})
	return &lastValue
}

// waitForProgress returns a value of the writer that is newer than the call.
func waitForProgress(t testing.TB, lastValue *atomic.Int64) int64 {
	start := lastValue.Load()
	require.Eventually(t, func() bool { return lastValue.Load() > start }, conditionTimeout, time.Millisecond)
	return lastValue.Load()
}

// The writer gives each file the next value in turn, by rename. At any instant the values never rise with the index,
// and span at most 1. A scan that is not atomic sees later files ahead of earlier ones.
func TestCheckpointIsPointInTimeUnderRenames(t *testing.T) {
	// A file is also validated when it is copied. A symlink is not, so it tests the scans alone.
	for name, create := range map[string]func(data, path string) error{
		"files":    func(data, path string) error { return os.WriteFile(path, []byte(data), 0o644) },
		"symlinks": os.Symlink,
	} {
		t.Run(name, func(t *testing.T) { checkRenamesAreAtomic(t, create) })
	}
}

func checkRenamesAreAtomic(t *testing.T, create func(data, path string) error) {
	const fileCount = 40
	f := startMemoryFixture(t, nil)
	getName := func(index int) string { return fmt.Sprintf("%02d/file", index) }
	for index := range fileCount {
		f.writeFile(getName(index), "0")
	}
	lastValue := startWriter(t, func(value int64) (err error) {
		for index := 0; index < fileCount && err == nil; index++ {
			err = errors.Join(create(fmt.Sprint(value), f.getPath("temporary")),
				os.Rename(f.getPath("temporary"), f.getPath(getName(index))))
		}
		return err
	})
	for range concurrentCheckpointCount {
		completed := waitForProgress(t, lastValue)
		f.saveCheckpoint()
		head := f.readHead()
		values := make([]int64, fileCount)
		for index := range values {
			var err error
			values[index], err = strconv.ParseInt(head[getName(index)].Data, 10, 64)
			require.NoError(t, err)
			require.True(t, values[index] >= completed && values[index] <= values[max(index-1, 0)] && values[index] >= values[0]-1,
				"values %v after %d was complete", values, completed)
		}
	}
}

func TestCheckpointIsPointInTimeUnderMappedStores(t *testing.T) {
	const size = 2 << 20
	f := startMemoryFixture(t, map[string]string{"first": strings.Repeat("\x00", size), "second": strings.Repeat("\x00", size)})
	// A page fault that waits for the thaw would stop this process's garbage collector, so a child does the stores.
	writer := startProcess(t, newChildCommand("store-counters", f.getPath("first"), f.getPath("second")))
	for range concurrentCheckpointCount {
		_, err := io.WriteString(writer.input, "\n")
		require.NoError(t, err)
		completed, err := strconv.ParseUint(writer.readLine(), 10, 64)
		require.NoError(t, err)
		f.saveCheckpoint()
		head := f.readHead()
		first := binary.NativeEndian.Uint64([]byte(head["first"].Data))
		second := binary.NativeEndian.Uint64([]byte(head["second"].Data[size-8:]))
		require.True(t, second >= completed && (first == second || first == second+1), "first %d, second %d, completed %d", first, second, completed)
	}
}

func init() {
	// store-counters stores 1, 2, ... at the start of one file and then at the end of another.
	// It answers each line of input with the last complete value.
	childPrograms["store-counters"] = func(paths []string) error {
		var counters [2]*atomic.Uint64
		for index, path := range paths {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				return err
			}
			size, err := file.Seek(0, io.SeekEnd)
			memory, mapErr := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_WRITE, unix.MAP_SHARED)
			if err = errors.Join(err, mapErr, file.Close()); err != nil {
				return err
			}
			counters[index] = (*atomic.Uint64)(unsafe.Pointer(&memory[index*(len(memory)-8)]))
		}
		go func() {
			for {
				counters[1].Store(counters[0].Add(1))
			}
		}()
		for input := bufio.NewScanner(os.Stdin); input.Scan(); {
			fmt.Println(counters[1].Load())
		}
		return nil
	}
}

func newChildCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", arguments...)
	command.Env = append(os.Environ(), childVariable+"="+name)
	return command
}

func TestSQLiteIsConsistentInEveryCheckpoint(t *testing.T) {
	f := startMemoryFixture(t, nil)
	database := startProcess(t, exec.Command("sqlite3", "-bail", f.getPath("db")))
	runQuery := func(query string) error {
		if _, err := io.WriteString(database.input, query+"\n"); err != nil || !database.output.Scan() {
			return errors.Join(errors.New("sqlite3 ended"), err)
		}
		return nil
	}
	require.NoError(t, runQuery(`pragma journal_mode=wal; pragma synchronous=off; create table t(id integer primary key, data); create index i on t(data);`))
	require.NoError(t, runQuery(`pragma wal_autocheckpoint=20;`))
	lastValue := startWriter(t, func(value int64) error {
		return runQuery(fmt.Sprintf(`begin; insert into t values(%d, randomblob(500)); delete from t where id = %[1]d - 500; commit; select 1;`, value))
	})
	for range concurrentCheckpointCount {
		completed := waitForProgress(t, lastValue)
		f.saveCheckpoint()
		directory := t.TempDir()
		for name, file := range f.readHead() {
			if name != "" {
				writeFile(t, filepath.Join(directory, name), file.Data)
			}
		}
		output, err := exec.Command("sqlite3", filepath.Join(directory, "db"),
			fmt.Sprintf(`pragma integrity_check; select max(id) >= %d, count(*) = min(max(id), 500) from t;`, completed)).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "ok\n1|1\n", string(output))
	}
}

// openLargeFile makes the next capture need a freeze.
func (f *fixture) openLargeFile() {
	require.NoError(f, f.openFile("large", os.O_WRONLY|os.O_CREATE).Truncate(8<<20))
}

// stallingContext calls stall in each check for cancellation, which gives a test control inside a capture.
type stallingContext struct {
	context.Context
	stall func()
}

func (c stallingContext) Err() error {
	c.stall()
	return nil
}

func TestWritesBetweenTwoNamesOfOneScanAreSavedTogether(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell(`ln -s old first; ln -s old second`)
	// The scan checks its context after each name, so this runs when it has seen first and not second.
	writeBoth := sync.OnceFunc(func() { f.runShell(`ln -sfn new first; ln -sfn new second`) })
	captured, err := f.layer.Capture(stallingContext{context.Background(), writeBoth}, CaptureOptions{})
	require.NoError(t, err)
	require.NoError(t, f.publishCapture(captured))
	f.requireHeadEqualsMount()
}

func TestCaptureFailsIfAnotherProcessThaws(t *testing.T) {
	f := newMemoryFixture(t, nil)
	var frozenPath atomic.Pointer[string]
	var reports []bool
	f.config.ReportFreeze = func(path string, frozen bool) error {
		reports = append(reports, frozen)
		frozenPath.Store(&path)
		return nil
	}
	f.start(CreateOptions{})
	f.openLargeFile()
	_, err := f.layer.Capture(stallingContext{context.Background(), func() {
		if path := frozenPath.Load(); path != nil {
			require.NoError(t, Thaw(context.Background(), *path))
		}
	}}, CaptureOptions{})
	require.ErrorIs(t, err, errcode.Unavailable)
	require.Equal(t, []bool{true, false}, reports)
	require.True(t, f.verifyCheckpoint().WasFrozen)
}

func TestNoFreezeHappensUnannounced(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.config.ReportFreeze = func(string, bool) error { return io.ErrClosedPipe }
	f.start(CreateOptions{})
	f.openLargeFile()
	require.NotNil(t, f.takeCapture(CaptureOptions{NeverFreeze: true}).Change)
	_, err := f.layer.Capture(context.Background(), CaptureOptions{})
	require.ErrorIs(t, err, io.ErrClosedPipe)
	f.writeFile("file", "not blocked")
}
