package capture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// steppedContext calls onStep at each check for cancellation, which a capture makes after each stat and each read.
type steppedContext struct {
	context.Context
	mutex  sync.Mutex
	step   int
	onStep func(step int)
}

func (c *steppedContext) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.step++
	c.onStep(c.step)
	return nil
}

// newUnpausedTracker returns a tracker whose pauses miss every writer, whose open files are written directly, and
// its upper directory.
func newUnpausedTracker(t *testing.T, writers *gate.Gate) (*Tracker, string) {
	directory, err := os.MkdirTemp("/dev/shm", "tine-capture-") // On a disk, each try would wait for writeback.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	root, err := os.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, root.Close()) })
	upper := filepath.Join(root.Name(), overlay.UpperDirectory)
	require.NoError(t, os.Mkdir(upper, 0o700))
	return NewTracker(Config{
		Root: int(root.Fd()), Gate: writers, SpoolDirectory: root.Name(), ReserveSpace: func(int64) {},
		StartPause:  func(context.Context, Pause) (func(), error) { return func() {}, nil },
		SpoolMemory: semaphore.NewWeighted(0), MaxNameCount: 100,
		PrepareSearch: prepareFakeSearch(func() Access { return DirectAccess }),
		ObserveScan:   func(bool, int64) {}, ObservePause: func(time.Duration) {},
	}), upper
}

// prepareFakeSearch returns a Config.PrepareSearch whose searches give the result of getAccess for every path.
func prepareFakeSearch(getAccess func() Access) func([]string) func() []Access {
	return func(paths []string) func() []Access {
		return func() []Access { return slices.Repeat([]Access{getAccess()}, len(paths)) }
	}
}

// storeWithSameSignature acts as a store to a dirty page, or as the end of a page fault or of a direct write.
func storeWithSameSignature(t *testing.T, tracker *Tracker, file *os.File, offset int64, value byte) {
	before, err := tracker.aliases.readSignature(int(file.Fd()))
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value}, offset)
	var stat unix.Stat_t
	require.NoError(t, errors.Join(err, os.Chtimes(file.Name(), time.Time{}, before.modTime.Time()),
		unix.Fstat(int(file.Fd()), &stat)))
	tracker.aliases.mutex.Lock()
	defer tracker.aliases.mutex.Unlock()
	tracker.aliases.byInode[before.inode] = alias{stat.Ctim.Nano(), before.changeTime}
}

// readCapturedBytes returns the byte at offset of each file that is not empty, or snapshot.ErrChanged.
func readCapturedBytes(captured *Capture, offset int64) (map[string]byte, error) {
	values := map[string]byte{}
	for _, file := range captured.files {
		if file.node.size == 0 {
			continue
		}
		content, err := captured.openFile(file)
		if err != nil {
			return nil, err
		}
		var value [1]byte
		_, err = content.ReadAt(value[:], offset)
		if err := errors.Join(err, content.Close()); err != nil {
			return nil, err
		}
		values[file.path] = value[0]
	}
	return values, nil
}

// createOpenFiles creates files of size zeros, which stay open for writing.
func createOpenFiles(t *testing.T, directory string, size int64, names ...string) (files []*os.File) {
	for _, name := range names {
		file, err := os.Create(filepath.Join(directory, name))
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() }) // The writer may have closed it.
		_, err = file.Write([]byte{0})
		require.NoError(t, errors.Join(err, file.Truncate(size)))
		files = append(files, file)
	}
	return files
}

type storeTest struct {
	size, offset       int64
	hasRetry, isClosed bool
	options            Options
}

// verifyCapture stores to the files in order at storeStep of a capture, and reports whether that step was reached.
func (test storeTest) verifyCapture(t *testing.T, writers *gate.Gate, order []string, storeStep int) (isStored bool) {
	tracker, upper := newUnpausedTracker(t, writers)
	files := createOpenFiles(t, upper, test.size, order...)
	ctx := &steppedContext{Context: t.Context(), onStep: func(step int) {
		if step == 1 && test.hasRetry {
			require.NoError(t, os.WriteFile(filepath.Join(upper, "new"), nil, 0o600))
		}
		if step != storeStep {
			return
		}
		isStored = true
		for _, file := range files {
			storeWithSameSignature(t, tracker, file, test.offset, 1)
			if test.isClosed {
				require.NoError(t, file.Close())
			}
		}
	}}
	captured, err := tracker.Capture(ctx, test.options)
	require.NoError(t, err)
	values, err := readCapturedBytes(captured, test.offset)
	captured.Close()
	if errors.Is(err, snapshot.ErrChanged) && test.size > smallChangeBytes && !test.options.CopyAll {
		return isStored
	}
	require.NoError(t, err)
	require.Len(t, values, 2)
	require.GreaterOrEqual(t, values[order[0]], values[order[1]], "stores at step %d", storeStep)
	return isStored
}

// A writer changes two open files in order, at each step of a capture in turn. No capture may have only the second.
func TestCaptureIsPointInTimeUnderStoresThatKeepTheSignature(t *testing.T) {
	var writers gate.Gate
	for name, test := range map[string]storeTest{
		"one try":          {size: 1},
		"retry":            {size: 1, hasRetry: true},
		"closed":           {size: 1, hasRetry: true, isClosed: true},
		"hole":             {size: 2 * chunkBytes, offset: chunkBytes, hasRetry: true},
		"large":            {size: smallChangeBytes + 1, hasRetry: true},
		"large with hole":  {size: smallChangeBytes + 1, offset: chunkBytes},
		"large and copied": {size: smallChangeBytes + 1, hasRetry: true, options: Options{CopyAll: true}},
	} {
		for _, order := range [][]string{{"a", "b"}, {"b", "a"}} {
			t.Run(fmt.Sprint(name, "/", strings.Join(order, "")), func(t *testing.T) {
				for storeStep, isStored := 1, true; isStored; storeStep++ {
					isStored = test.verifyCapture(t, &writers, order, storeStep)
				}
			})
		}
	}
}
