package lowerfs

import (
	"fmt"
	"os"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// commitVersion returns a snapshot that differs from head in the file "top/version" only.
func commitVersion(t *testing.T, packs *snapshottest.Packs, head tree.Entry, version int) tree.Entry {
	edits := snapshottest.Files{"top/version": snapshottest.NewFile(fmt.Sprint(version))}.GetEdits()
	return buildSnapshot(t, packs, edits, &head)
}

func (m *mount) attachSnapshot(root tree.Entry) string {
	lower, err := m.Attach(root, 0, 0)
	require.NoError(m.t, err)
	return lower
}

// evictUnusedInodes does to the filesystem mounted at path what memory pressure does.
func evictUnusedInodes(t *testing.T, path string) {
	filesystem, err := unix.Fspick(unix.AT_FDCWD, path, unix.FSPICK_CLOEXEC)
	require.NoError(t, err)
	defer fd.Close(filesystem)
	require.NoError(t, unix.FsconfigReconfigure(filesystem))
}

func TestSharedDirectoryCostsOneLookupInTheNextSnapshot(t *testing.T) {
	m, source, first := startWithFiles(t, generateFiles(20, "top/kept/a", "top/kept/b/c"), Config{})
	firstFork := m.fork(first)
	expected := readFiles(t, firstFork+"/top/kept")
	waitUntil(t, "no task runs", func() bool { return len(m.populator.slots) == 0 })
	secondFork := m.fork(commitVersion(t, &source.Packs, first, 2))

	startCount := testutil.ToFloat64(m.metrics.lookups)
	require.Equal(t, expected, readFiles(t, secondFork+"/top/kept"))
	require.Equal(t, 2.0, testutil.ToFloat64(m.metrics.lookups)-startCount, "top and top/kept")
	require.Equal(t, getStatus(t, firstFork+"/top/kept").Ino, getStatus(t, secondFork+"/top/kept").Ino)

	runShell(t, secondFork, "echo edit > top/kept/a/00001; mv top/kept/b top/moved; rm top/kept/a/00002")
	require.Equal(t, expected, readFiles(t, firstFork+"/top/kept"))
	require.NoFileExists(t, firstFork+"/top/kept/../version")
	require.FileExists(t, secondFork+"/top/kept/../version")
}

func TestSharedDirectoryOutlivesTheCollectionOfItsLatestParent(t *testing.T) {
	files := generateFiles(3, "top/kept/seen", "top/kept/unseen")
	m, source, base := startWithFiles(t, files, Config{})
	collected := commitVersion(t, &source.Packs, base, 1)
	fork := m.fork(commitVersion(t, &source.Packs, collected, 2))
	held, err := fd.OpenDirectory(unix.AT_FDCWD, fork+"/top/kept/seen")
	require.NoError(t, err)
	defer fd.Close(held)
	lower := m.attachSnapshot(collected)
	require.DirExists(t, lower+"/top/kept")
	require.NoError(t, m.Detach(lower))
	source.Delete(collected.Ref.Locator.Pack)
	m.restart()
	m.sweepRetained()

	// An exclusive creation revalidates the lower dentry, whose parent is now in the collected snapshot.
	require.ErrorIs(t, os.Mkdir(fork+"/top/kept", 0o755), unix.EEXIST)
	for path, file := range files {
		require.Equal(t, file.Data, readFile(t, fork+"/"+path))
	}
	require.Zero(t, testutil.ToFloat64(m.metrics.errors))
}

func TestSharedDirectoryIsPopulatedAndFreedAfterItsFirstSnapshot(t *testing.T) {
	m, source, first := startWithFiles(t, generateFiles(50, "top/kept"), Config{})
	firstLower := m.attachSnapshot(first)
	secondLower := m.attachSnapshot(commitVersion(t, &source.Packs, first, 2))
	require.DirExists(t, firstLower+"/top/kept")
	require.DirExists(t, secondLower+"/top/kept")
	require.NoError(t, m.Detach(firstLower))

	runShell(t, "/", fmt.Sprintf("cat %[1]s/00001 %[1]s/00002", secondLower+"/top/kept"))
	waitUntil(t, "the other files are stored", func() bool { return testutil.ToFloat64(m.metrics.storedFiles) >= 48 })
	waitUntil(t, "no task holds a directory open", func() bool { return len(m.populator.slots) == 0 })
	require.NoError(t, m.Detach(secondLower))
	waitUntil(t, "every inode and edge is freed", func() bool {
		m.sweepRetained()
		return m.countInodes() == 0
	})
}

func TestSharedDirectoryIsPopulatedBelowADetachedParent(t *testing.T) {
	m, source, first := startWithFiles(t, generateFiles(50, "top/kept"), Config{})
	fork := m.fork(first)
	held, err := fd.OpenDirectory(unix.AT_FDCWD, fork+"/top/kept")
	require.NoError(t, err)
	defer fd.Close(held)
	secondLower := m.attachSnapshot(commitVersion(t, &source.Packs, first, 2))
	require.DirExists(t, secondLower+"/top/kept")
	require.NoError(t, m.Detach(secondLower))

	runShell(t, "/", fmt.Sprintf("cat %[1]s/00001 %[1]s/00002", fork+"/top/kept"))
	waitUntil(t, "the other files are stored", func() bool { return testutil.ToFloat64(m.metrics.storedFiles) >= 48 })
}

func TestPopulationCausesNoSecondLookupOfADirectory(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(50, "d"), Config{})
	lower := m.attachSnapshot(root)
	runShell(t, "/", fmt.Sprintf("cat %[1]s/00001 %[1]s/00002", lower+"/d"))
	waitUntil(t, "no task runs", func() bool { return len(m.populator.slots) == 0 })
	startCount := m.countRequests()
	runShell(t, "/", "cat "+lower+"/d/00003")
	require.Equal(t, startCount, m.countRequests())
}

func TestSharedDirectoryExcludesHardLinks(t *testing.T) {
	directory := t.TempDir()
	runShell(t, directory, "mkdir -p top/kept/deep; echo text > top/name; ln top/name top/kept/deep/name")
	scan, err := localdir.NewScan(directory, caller.Identity{}, func(string, bool) bool { return false })
	require.NoError(t, err)
	defer scan.Close()
	packs := &snapshottest.Packs{}
	first := buildSnapshot(t, packs, scan.Root, nil)
	m := startMount(t, packs, Config{})
	getHandle := func(path string) []byte {
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
		require.NoError(t, err)
		return handle.Bytes()
	}
	lowers := []string{m.attachSnapshot(first), m.attachSnapshot(commitVersion(t, packs, first, 2))}
	for _, lower := range lowers {
		require.Equal(t, getHandle(lower+"/top/name"), getHandle(lower+"/top/kept/deep/name"))
	}
	require.NotEqual(t, getHandle(lowers[0]+"/top/name"), getHandle(lowers[1]+"/top/name"))
}

func TestSharedDirectoryMovesDuringEvictionsAndRestarts(t *testing.T) {
	const snapshotCount, roundCount = 4, 15
	files := generateFiles(4, "top/a/x", "top/a/y", "top/b", "other")
	m, source, base := startWithFiles(t, files, Config{})
	var jobs errgroup.Group
	var forks []string
	rounds := make(chan struct{})
	for version := range snapshotCount {
		fork := m.fork(commitVersion(t, &source.Packs, base, version))
		forks = append(forks, fork)
		jobs.Go(func() (err error) {
			for range rounds {
				if err == nil {
					err = checkFork(fork, files, version)
				}
			}
			return err
		})
	}
	for round := range roundCount {
		for _, fork := range forks {
			rounds <- struct{}{}
			evictUnusedInodes(t, fork)
			lower := m.attachSnapshot(base)
			getStatus(t, lower+"/top/a/x")
			require.NoError(t, m.Detach(lower))
		}
		evictUnusedInodes(t, m.connection.MountPoint)
		if round%5 == 2 && m.connection.CanResend {
			m.restart()
		}
	}
	close(rounds)
	require.NoError(t, jobs.Wait())
}

// checkFork returns an error unless fork has files and the given version, and revalidates a shared directory.
func checkFork(fork string, files snapshottest.Files, version int) error {
	expected := map[string]string{"top/a/../version": fmt.Sprint(version)}
	for path, file := range files {
		expected[path] = file.Data
	}
	for path, content := range expected {
		data, err := os.ReadFile(fork + "/" + path)
		if err != nil {
			return err
		}
		if string(data) != content {
			return fmt.Errorf("%s of version %d has content %q, expected %q", path, version, data, content)
		}
		if err := os.Mkdir(fork+"/top/a", 0o755); !os.IsExist(err) {
			return fmt.Errorf("mkdir top/a in version %d, expected EEXIST: %w", version, err)
		}
	}
	return nil
}
