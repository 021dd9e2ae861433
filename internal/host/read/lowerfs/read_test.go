package lowerfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func generateRandomText(length int) string {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return string(data)
}

func TestOverlayShowsSnapshot(t *testing.T) {
	files := generateFiles(3000, "large")
	for path, file := range (snapshottest.Files{
		"empty":                  snapshottest.NewFile(""),
		"chunked":                snapshottest.NewFile(generateRandomText(5<<20 + 17)),
		"page":                   snapshottest.NewFile(generateRandomText(4096)),
		"zeros":                  snapshottest.NewFile(string(make([]byte, 600<<10))),
		"a b\n\xff":              snapshottest.NewFile("odd name"),
		".wh.empty":              snapshottest.NewFile("not a whiteout"),
		strings.Repeat("n", 255): snapshottest.NewFile("long name"),
		"modes/none":             {Type: tree.File, Data: "x", ModTime: tree.Timestamp{Seconds: -5, Nanoseconds: 7}},
		"modes/setuid": {
			Type:    tree.File,
			Mode:    0o4755,
			ModTime: tree.Timestamp{Seconds: 1 << 33, Nanoseconds: 999_999_999},
		},
		"modes/directory": {Type: tree.Directory, Mode: 0o1500},
		"loop":            {Type: tree.Symlink, Mode: 0o777, Data: "loop"},
		"long-link":       {Type: tree.Symlink, Mode: 0o777, Data: strings.Repeat("t", tree.MaxSymlinkLength)},
	}) {
		files[path] = file
	}
	m, _, root := startWithFiles(t, files, Config{})
	expected, err := snapshottest.ReadFiles(t.Context(), m.reader, root)
	require.NoError(t, err)
	delete(expected, "")

	actual := readFiles(t, m.fork(root))
	require.Len(t, actual, len(expected))
	for path, file := range expected {
		require.True(t, file == actual[path], "%q differs", path)
	}

	m.waitForPopulator()
	countForkRequests := func() float64 {
		requestCount := m.countRequests()
		require.Len(t, readFiles(t, m.fork(root)), len(expected))
		return m.countRequests() - requestCount
	}
	// Under load the first fork may leave gaps in the caches, which the next one fills.
	counts := []float64{countForkRequests(), countForkRequests(), countForkRequests()}
	require.Contains(t, counts, 0.0, "every later fork missed the kernel's caches")
}

func TestMissingNameIsCached(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(1, "d"), Config{})
	require.NoFileExists(t, m.fork(root)+"/d/missing")
	requestCount := m.countRequests()
	_, err := os.Lstat(m.fork(root) + "/d/missing")
	require.ErrorIs(t, err, unix.ENOENT)
	require.Equal(t, requestCount, m.countRequests())
}

func TestStoreFailureGivesEIOAndIsNotCached(t *testing.T) {
	files := generateFiles(2, "known", "unknown")
	files["known/link"] = snapshottest.File{Type: tree.Symlink, Mode: 0o777, Data: "target"}
	m, source, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	_, err := os.ReadDir(fork + "/known")
	require.NoError(t, err)

	source.isFailing.Store(true)
	_, err = os.ReadFile(fork + "/known/00000")
	require.ErrorIs(t, err, unix.EIO)
	_, err = os.Readlink(fork + "/known/link")
	require.ErrorIs(t, err, unix.EIO)
	_, err = os.Lstat(fork + "/unknown/00000")
	require.ErrorIs(t, err, unix.EIO)
	_, err = os.ReadDir(fork + "/unknown")
	require.ErrorIs(t, err, unix.EIO)

	source.isFailing.Store(false)
	actual := readFiles(t, fork)
	for path, file := range files {
		require.Equal(t, file, actual[path])
	}
}

func TestCorruptPackGivesEIO(t *testing.T) {
	files := snapshottest.Files{
		"a": snapshottest.NewFile(generateRandomText(100)),
		"b": snapshottest.NewFile("b"),
		"c": snapshottest.NewFile("c"),
	}
	m, source, root := startWithFiles(t, files, Config{})
	entry, err := m.reader.Lookup(t.Context(), root.Ref, "a")
	require.NoError(t, err)
	source.GetPack(entry.Ref.Locator.Pack)[entry.Ref.Locator.Offset+50] ^= 1

	fork := m.fork(root)
	require.Equal(
		t, "bc", readFile(t, fork+"/b")+readFile(t, fork+"/c"), "reading two files also populates the corrupt one",
	)
	_, err = os.ReadFile(fork + "/a")
	require.ErrorIs(t, err, unix.EIO)
}

func TestCopyUpKeepsHoles(t *testing.T) {
	const holeBytes = 32 << 20
	content := "start" + string(make([]byte, holeBytes)) + "middle" + string(make([]byte, holeBytes))
	m, _, root := startWithFiles(t, snapshottest.Files{"sparse": snapshottest.NewFile(content)}, Config{})
	path := m.fork(root) + "/sparse"

	file, err := os.Open(path)
	require.NoError(t, err)
	hole, err := file.Seek(0, unix.SEEK_HOLE)
	require.NoError(t, err)
	data, err := file.Seek(hole, unix.SEEK_DATA)
	require.NoError(t, err)
	require.InDelta(t, holeBytes, data-hole, 1<<20)
	_, err = file.Seek(int64(len(content)), unix.SEEK_DATA)
	require.ErrorIs(t, err, unix.ENXIO)
	require.NoError(t, file.Close())

	require.NoError(t, os.Chmod(path, 0o600))
	require.Less(t, getStatus(t, path).Blocks*sectorBytes, int64(4<<20))
	require.True(t, readFile(t, path) == content)
}

func TestSnapshotHasNoExtendedAttributes(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(1, "d"), Config{})
	lower, err := m.Attach(root, 0, 0)
	require.NoError(t, err)
	_, err = unix.Getxattr(lower+"/d", "trusted.overlay.redirect", make([]byte, 256))
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
	require.ErrorIs(t, unix.Mkdir(lower+"/new", 0o755), unix.EROFS)
}

func TestBlockedJobIsKillableAndIgnoresOtherSignals(t *testing.T) {
	m, source, root := startWithFiles(t, generateFiles(1, "killed", "signaled"), Config{})
	fork := m.fork(root)
	require.DirExists(t, fork+"/killed")
	source.gate.Lock()
	openGate := sync.OnceFunc(source.gate.Unlock)
	defer openGate()

	killed := exec.Command("cat", fork+"/killed/00000")
	require.NoError(t, killed.Start())
	signaled := exec.Command("sh", "-c", `trap : USR1; read line < "$0"; echo "$line"`, fork+"/signaled/00000")
	output, err := signaled.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, signaled.Start())
	waitUntil(t, "both jobs wait for the store", func() bool { return source.blockedCount.Load() == 2 })

	require.NoError(t, errors.Join(signaled.Process.Signal(syscall.SIGUSR1), killed.Process.Signal(syscall.SIGTERM)))
	require.ErrorContains(t, killed.Wait(), "terminated")
	openGate()
	text, err := io.ReadAll(output)
	require.NoError(t, errors.Join(err, signaled.Wait()))
	require.Equal(t, "signaled/00000\n", string(text))
}

func TestStalledRequestsDoNotBlockOthers(t *testing.T) {
	const stalledCount = 64
	files := generateFiles(1, "cached")
	for index := range stalledCount {
		files[strconv.Itoa(index)+"/file"] = snapshottest.NewFile("stalled")
	}
	m, source, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	cached, err := m.reader.Lookup(t.Context(), root.Ref, "cached")
	require.NoError(t, err)
	_, err = snapshottest.ReadFiles(t.Context(), m.reader, *cached)
	require.NoError(t, err)

	source.gate.Lock()
	var jobs errgroup.Group
	for index := range stalledCount {
		jobs.Go(func() error {
			_, err := os.ReadFile(fork + "/" + strconv.Itoa(index) + "/file")
			return err
		})
	}
	waitUntil(t, "all jobs wait for the store", func() bool { return source.blockedCount.Load() == stalledCount })
	require.Equal(t, "cached/00000", readFile(t, fork+"/cached/00000"))
	source.gate.Unlock()
	require.NoError(t, jobs.Wait())
}
