package lowerfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/lowerfstest"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestEqualFilesAtTwoPathsAreIndependent(t *testing.T) {
	same := snapshottest.NewFile("same")
	m, _, root := startWithFiles(t, snapshottest.Files{"a/f": same, "b/f": same}, Config{})
	fork := m.fork(root)
	require.NotEqual(t, getStatus(t, fork+"/a/f").Ino, getStatus(t, fork+"/b/f").Ino)
	require.NoError(t, os.WriteFile(fork+"/a/f", []byte("changed"), 0o644))
	require.Equal(t, "same", readFile(t, fork+"/b/f"))
}

func TestSnapshotsShareUnchangedFiles(t *testing.T) {
	m, source, first := startWithFiles(
		t, snapshottest.Files{"a/f": snapshottest.NewFile("kept"), "b/f": snapshottest.NewFile("old")}, Config{},
	)
	second := buildSnapshot(t, &source.Packs, snapshottest.Files{"b/f": snapshottest.NewFile("new")}.GetEdits(), &first)
	firstFork := m.fork(first)
	secondFork := m.fork(second)
	require.Equal(t, "keptold", readFile(t, firstFork+"/a/f")+readFile(t, firstFork+"/b/f"))
	require.Equal(t, "keptnew", readFile(t, secondFork+"/a/f")+readFile(t, secondFork+"/b/f"))
	require.Equal(t, 3.0, testutil.ToFloat64(m.metrics.reads))
}

func TestSnapshotNeverUsesAnotherOnesLocators(t *testing.T) {
	files := generateFiles(3, "d")
	m, source, first := startWithFiles(t, files, Config{})
	second := buildSnapshot(t, &source.Packs, files.GetChange(), nil)
	require.Equal(t, tree.HashRoot(first), tree.HashRoot(second))
	firstFork := m.fork(first)
	require.FileExists(t, firstFork+"/d/00001")
	entry, err := m.reader.ResolvePath(t.Context(), first, "d/00001")
	require.NoError(t, err)
	source.Delete(entry.Ref.Locator.Pack)
	require.Equal(t, files["d/00001"].Data, readFile(t, m.fork(second)+"/d/00001"))
}

func TestDetachFreesInodesAndKeepsNumbers(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(50, "a", "b/c"), Config{})
	lower, err := m.Attach(root, 0, 0)
	require.NoError(t, err)
	again, err := m.Attach(root, 0, 0)
	require.NoError(t, err)
	require.Equal(t, lower, again)
	fork, unmount := lowerfstest.MountOverlay(t, lower)
	readFiles(t, fork)
	number := getStatus(t, lower+"/b/c/00007").Ino
	unmount()
	waitUntil(t, "no task holds a directory open", func() bool { return len(m.populator.slots) == 0 })

	require.NoError(t, m.Detach(lower))
	require.Equal(t, 100+3+2, m.countInodes(), "files, directories, root and holder")
	require.NoError(t, m.Detach(lower))
	require.NoDirExists(t, lower)
	waitUntil(t, "the kernel forgets every inode", func() bool { return m.countInodes() == 0 })
	require.ErrorIs(t, m.Detach(lower), errcode.NotFound)

	_, err = m.Attach(root, 0, 0)
	require.NoError(t, err)
	require.Equal(t, number, getStatus(t, lower+"/b/c/00007").Ino)
}

func TestIdleSnapshotsStayCached(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(1, "d"), Config{MaxIdleSnapshots: 1})
	useSnapshot := func(uid uint32) (requestCount float64) {
		start := m.countRequests()
		lower, err := m.Attach(root, uid, 0)
		require.NoError(t, err)
		require.Equal(t, uid, getStatus(t, lower+"/d/00000").Uid)
		require.NoError(t, m.Detach(lower))
		return m.countRequests() - start
	}
	require.Positive(t, useSnapshot(1))
	require.Zero(t, useSnapshot(1))
	require.Positive(t, useSnapshot(2))
	require.Positive(t, useSnapshot(1))
}

func TestConcurrentAttachAndDetach(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(1, "d"), Config{})
	var group errgroup.Group
	for index := range uint32(4) {
		group.Go(func() error {
			for range 200 {
				lower, err := m.Attach(root, index%2, 0)
				if err == nil {
					_, err = os.Lstat(lower + "/d/00000")
				}
				if err == nil {
					err = m.Detach(lower)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	waitUntil(t, "the kernel forgets every inode", func() bool {
		m.sweepRetained() // A root that is attached again before its FORGET has edges, which only a sweep frees.
		return m.countInodes() == 0
	})
}

func TestDetachDuringAListingFreesInodes(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(maxTaskEntries, "d"), Config{Observer: listingObserver{}})
	for range 50 {
		lower := m.attachSnapshot(root)
		_, err := os.ReadDir(lower)
		require.NoError(t, err)
		for m.countInodes() <= 3 && len(m.populator.slots) > 0 { // The listing adds to holder, root and d.
			runtime.Gosched()
		}
		require.NoError(t, m.Detach(lower))
		waitUntil(t, "the kernel forgets every inode", func() bool { return m.countInodes() == 0 })
	}
}

// listingObserver makes the populator list the subdirectories of a listed directory, after the job's listing has ended.
type listingObserver struct{ nopObserver }

func (listingObserver) ObserveListingEnd(*Directory) bool { return true }

func TestUserReachesSnapshotOnlyThroughOverlay(t *testing.T) {
	const uid = 12345
	m, _, root := startWithFiles(
		t, snapshottest.Files{"private": {Type: tree.File, Mode: 0o600, Data: "text"}}, Config{},
	)
	lower, err := m.Attach(root, uid, uid)
	require.NoError(t, err)
	fork, _ := lowerfstest.MountOverlay(t, lower)
	parent := filepath.Dir(m.connection.MountPoint)
	require.NoError(t, os.Chmod(parent, 0o755))
	require.NoError(t, os.Chmod(filepath.Dir(parent), 0o755))
	runAs := func(uid uint32, arguments ...string) string {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = []string{"LC_ALL=C"}
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		output, _ := command.CombinedOutput() // The output shows any failure.
		return string(output)
	}
	require.Equal(t, "text", runAs(uid, "cat", fork+"/private"))
	require.Contains(t, runAs(uid+1, "cat", fork+"/private"), "Permission denied")
	require.Equal(t, "lower\nlower-empty\n", runAs(uid, "ls", parent))
	require.Contains(t, runAs(uid, "ls", m.connection.MountPoint), "Permission denied")
	require.Contains(t, runAs(uid, "cat", lower+"/private"), "Permission denied")
}

func TestResumedConnectionServesBeforeAttach(t *testing.T) {
	files := generateFiles(20, "seen", "unseen/deep")
	m, source, root := startWithFiles(t, files, Config{})
	lower, err := m.Attach(root, 0, 0)
	require.NoError(t, err)
	fork, _ := lowerfstest.MountOverlay(t, lower)
	require.FileExists(t, fork+"/seen/00001")

	source.gate.Lock()
	var job errgroup.Group
	job.Go(func() error {
		_, err := os.Lstat(fork + "/unseen/deep/00003")
		return err
	})
	waitUntil(t, "the job waits for the store", func() bool { return source.blockedCount.Load() == 1 })
	m.restart()
	source.gate.Unlock()
	require.NoError(t, job.Wait(), "a request in flight at the restart failed")
	actual := readFiles(t, fork)
	for path, file := range files {
		require.Equal(t, file, actual[path])
	}

	again, err := m.Attach(root, 0, 0)
	require.NoError(t, err)
	require.Equal(t, lower, again)
}
