package layer

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var modelSeedCount = flag.Uint64("model-seeds", 6, "number of seeds for the model tests")

const modelRoundCount = 40

// mutator applies random operations to a small name space, so that they collide. Many fail, which is harmless.
type mutator struct {
	root     string
	random   *rand.Rand
	files    []*os.File
	mappings [][]byte
}

func createModelFiles() map[string]string {
	files := map[string]string{}
	for _, path := range []string{"a/a/a", "a/a/b/c", "a/b", "a/c/a", "b/a", "b/b/a/a", "b/b/b", "c"} {
		files[path] = "base " + path
	}
	return files
}

func (m *mutator) choosePath() string {
	path := m.root
	for range 1 + m.random.IntN(4) {
		path += "/" + string(rune('a'+m.random.IntN(3)))
		if info, err := os.Lstat(path); err != nil || !info.IsDir() {
			break
		}
	}
	return path
}

func (m *mutator) mutate() {
	path := m.choosePath()
	other := m.choosePath()
	data := fmt.Appendf(nil, "%08d", m.random.IntN(1e8))
	const writeFlags = os.O_RDWR | os.O_CREATE | unix.O_NOFOLLOW | unix.O_NONBLOCK
	switch operation := m.random.IntN(24); {
	case operation < 5:
		if file, err := os.OpenFile(path, writeFlags, 0o644); err == nil {
			m.writeFile(file, data)
		}
	case operation < 9:
		_ = os.Mkdir(path, 0o755)
	case operation < 13:
		_ = unix.Rename(path, other)
	case operation == 13:
		_ = unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE)
	case operation == 14:
		_ = os.Remove(path)
	case operation == 15 && strings.Count(path[len(m.root):], "/") > 1:
		_ = os.RemoveAll(path)
	case operation == 16:
		_ = os.Link(path, other)
	case operation == 17:
		_ = os.Symlink(string(data), path)
	case operation == 18:
		_ = unix.Mknod(path, unix.S_IFSOCK|0o600, 0)
	case operation == 19:
		_ = os.Chmod(path, os.FileMode(m.random.IntN(0o1000)))
	case operation == 20:
		_ = os.Chtimes(path, time.Time{}, time.Unix(m.random.Int64N(1e9), m.random.Int64N(1e9)))
	case operation == 21 && len(m.files) > 0:
		_, _ = m.files[m.random.IntN(len(m.files))].WriteAt(data, 0)
	case operation == 22 && len(m.mappings) > 0:
		copy(m.mappings[m.random.IntN(len(m.mappings))], data)
	case operation == 23 && m.random.IntN(4) == 0:
		m.closeFiles()
	}
}

// writeFile writes data and restores the mtime, and then keeps the file open, keeps it mapped, or closes it.
func (m *mutator) writeFile(file *os.File, data []byte) {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat)
	_, _ = file.WriteAt(data, 0)
	_ = unix.UtimesNano(fd.GetPath(int(file.Fd())), []unix.Timespec{stat.Atim, stat.Mtim})
	switch m.random.IntN(8) {
	case 0:
		m.files = append(m.files, file)
		return
	case 1:
		if memory, err := unix.Mmap(int(file.Fd()), 0, len(data), unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
			m.mappings = append(m.mappings, memory)
		}
	}
	_ = file.Close()
}

func (m *mutator) closeFiles() {
	for _, file := range m.files {
		_ = file.Close()
	}
	for _, memory := range m.mappings {
		_ = unix.Munmap(memory)
	}
	m.files = nil
	m.mappings = nil
}

// startModel runs each seed on one of the kernel variants: current, with no notification, and with coarse ctimes.
func startModel(t *testing.T, seed uint64) (*fixture, *mutator) {
	f := newMemoryFixture(t, createModelFiles())
	f.startManager()
	switch seed % 6 {
	case 4:
		f.disableNotification()
		require.NoError(f, f.manager.enableStaging())
	case 5:
		f.manager.features.clock.Resolution = time.Nanosecond
	}
	f.createLayer(CreateOptions{})
	mutator := &mutator{root: f.root, random: rand.New(rand.NewPCG(seed, 0))}
	t.Cleanup(mutator.closeFiles)
	return f, mutator
}

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { run(t, seed) })
	}
}

func TestCheckpointsEqualMountUnderRandomOperations(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f, mutator := startModel(t, seed)
		ctx := context.Background()
		for range modelRoundCount {
			for range 1 + mutator.random.IntN(12) {
				mutator.mutate()
			}
			switch mutator.random.IntN(20) {
			case 0:
				f.layer.Reset()
			case 1:
				mutator.closeFiles()
				f.unmount()
				require.NoError(t, f.mount(false))
			case 2:
				require.NoError(t, f.layer.SetReadOnly(ctx))
				require.NoError(t, f.layer.SetWritable(ctx))
			case 3, 4, 5:
				f.takeCapture(CaptureOptions{}) // A checkpoint that fails.
			case 6, 7, 8:
				f.takeCapture(CaptureOptions{NeverFreeze: true}).Commit()
			default:
				f.verifyCheckpoint()
			}
		}
		f.reopenLayer()
		require.True(t, f.verifyCheckpoint().IsRelativeToBase)
	})
}

// Scans that race with renames see impossible trees. None may leave a trace once the writer stops.
func TestCheckpointsConvergeAfterConcurrentOperations(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f, mutator := startModel(t, seed)
		for range 8 {
			done := make(chan struct{})
			go func() {
				defer close(done)
				for range 300 {
					mutator.mutate()
				}
			}()
			for index := 0; !isClosed(done); index++ {
				if index%8 == 7 {
					f.saveCheckpoint()
				} else {
					f.takeCapture(CaptureOptions{NeverFreeze: true})
				}
			}
			f.verifyCheckpoint()
		}
	})
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestChangedSinceCoversRandomOperations(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f, mutator := startModel(t, seed*6)
		tokens := []string{""}
		states := []snapshottest.Files{f.readHead()}
		for range modelRoundCount {
			for range 1 + mutator.random.IntN(4) {
				mutator.mutate()
			}
			if mutator.random.IntN(4) == 0 {
				f.saveCheckpoint()
			}
			since := max(len(tokens)-1-mutator.random.IntN(3), 0)
			paths, token, isKnown, err := f.layer.ChangedSince(context.Background(), tokens[since])
			require.NoError(t, err)
			require.True(t, isKnown)
			before := states[since]
			after := f.readSnapshot(f.importDirectory(f.root))
			for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)) {
				isFile := func(file snapshottest.File) bool {
					return file.Type == tree.File || file.Type == tree.Symlink
				}
				if before[path] != after[path] && (isFile(before[path]) || isFile(after[path])) {
					require.True(t, slices.ContainsFunc(paths, func(reported string) bool {
						return reported == path || strings.HasSuffix(reported, "/") && strings.HasPrefix(path, reported)
					}), "%q is not covered by %q", path, paths)
				}
			}
			tokens = append(tokens, token)
			states = append(states, after)
		}
	})
}
