package lowerfs

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// readAndSettle reads paths in order, and lets the populator finish after each, so that request counts are exact.
func (m *mount) readAndSettle(t *testing.T, fork string, files snapshottest.Files, paths ...string) {
	for _, path := range paths {
		require.Equal(t, files[path].Data, readFile(t, fork+"/"+path))
		m.waitForPopulator()
	}
}

func (m *mount) waitForPopulator() {
	if len(m.populator.slots) > 0 {
		waitUntil(m.t, "the populator is idle", func() bool { return len(m.populator.slots) == 0 })
	}
}

func TestReadingPackageTakesFewRequests(t *testing.T) {
	files := generateFiles(30, "package/a", "package/a/deep", "package/b", "package/c")
	m, _, root := startWithFiles(t, files, Config{})
	m.readAndSettle(t, m.fork(root), files, slices.Sorted(maps.Keys(files))...)
	require.Less(t, m.countRequests(), 25.0, "120 files take 240 requests without the populator")
}

func TestLargeDirectoryIsPopulatedInSteps(t *testing.T) {
	files := generateFiles(3*maxTaskEntries, "d")
	m, _, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	paths := slices.Sorted(maps.Keys(files))
	m.readAndSettle(t, fork, files, paths[:10]...)
	require.Equal(t, maxTaskEntries-4.0, testutil.ToFloat64(m.metrics.storedFiles))
	m.readAndSettle(t, fork, files, paths[10:]...)
	require.Less(t, testutil.ToFloat64(m.metrics.reads), 10.0)
}

func TestOneFilePerDirectoryPopulatesNothing(t *testing.T) {
	files := generateFiles(10, "p/a", "p/b", "p/c", "p")
	m, _, root := startWithFiles(t, files, Config{})
	m.readAndSettle(t, m.fork(root), files, "p/a/00001", "p/b/00001", "p/c/00001", "p/00001")
	require.Zero(t, testutil.ToFloat64(m.metrics.listings)+testutil.ToFloat64(m.metrics.storedFiles))
}

func TestJobThatSelectsFilesPopulatesNothing(t *testing.T) {
	files := generateFiles(20, "p/a", "p/b", "p/c")
	m, _, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	m.readAndSettle(t, fork, files, "p/a/00003", "p/a/00011", "p/a/00007", "p/b/00015", "p/b/00001", "p/b/00009",
		"p/b/00018", "p/c/00004", "p/c/00005")
	require.Zero(t, testutil.ToFloat64(m.metrics.storedFiles))

	for index := 19; index > 10; index-- {
		m.readAndSettle(t, fork, files, fmt.Sprintf("p/c/%05d", index))
	}
	require.EqualValues(t, 15, testutil.ToFloat64(m.metrics.storedFiles), "three reads in order predict the rest")
}

func TestListingsPopulateOnlyWhileJobReads(t *testing.T) {
	const directoryCount, fileCount = 100, 5
	var directories []string
	for index := range 2 * directoryCount {
		directories = append(directories, fmt.Sprintf("d%03d", index))
	}
	files := generateFiles(fileCount, directories...)
	m, _, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	crawl := func(directories []string, shouldRead bool) {
		for _, directory := range directories {
			entries, err := os.ReadDir(fork + "/" + directory)
			require.NoError(t, err)
			m.waitForPopulator()
			for index := 0; shouldRead && index < len(entries); index++ {
				m.readAndSettle(t, fork, files, directory+"/"+entries[index].Name())
			}
		}
	}
	crawl(directories[:directoryCount], true)
	require.Less(
		t, testutil.ToFloat64(m.metrics.reads), directoryCount/8.0,
		"each directory takes a READ without listing credit",
	)
	storedCount := testutil.ToFloat64(m.metrics.storedFiles)
	crawl(directories[directoryCount:], false)
	require.LessOrEqual(t, testutil.ToFloat64(m.metrics.storedFiles)-storedCount, float64(ListingCredit*fileCount))
}

func TestCreditForReadsStaysInItsSubtree(t *testing.T) {
	var read, listed []string
	for index := range 10 {
		read = append(read, fmt.Sprint("read/d", index))
		listed = append(listed, fmt.Sprint("listed/d", index))
	}
	files := generateFiles(5, slices.Concat(read, listed)...)
	m, _, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	for _, directory := range read {
		entries, err := os.ReadDir(fork + "/" + directory)
		require.NoError(t, err)
		for _, entry := range entries {
			m.readAndSettle(t, fork, files, directory+"/"+entry.Name())
		}
	}
	storedCount := testutil.ToFloat64(m.metrics.storedFiles)
	for _, directory := range listed {
		_, err := os.ReadDir(fork + "/" + directory)
		require.NoError(t, err)
		m.waitForPopulator()
	}
	require.Equal(t, storedCount, testutil.ToFloat64(m.metrics.storedFiles))
}

func TestStatPopulatesDentriesOnly(t *testing.T) {
	files := generateFiles(100, "d")
	m, source, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	for path, file := range files {
		require.EqualValues(t, len(file.Data), getStatus(t, fork+"/"+path).Size)
		m.waitForPopulator()
	}
	require.Less(t, m.countRequests(), 20.0)
	require.EqualValues(t, 2, source.ReadCount.Load(), "only the two directory nodes")
}

// Two snapshots share the inodes, so each one's task can wait for a page that the other's delayed READ has locked.
func TestParallelReadersOfSharedFiles(t *testing.T) {
	var directories []string
	for index := range 60 {
		directories = append(directories, fmt.Sprintf("p%d/d%d", index/6, index))
	}
	files := generateFiles(12, directories...)
	m, source, first := startWithFiles(t, files, Config{})
	second := buildSnapshot(t, &source.Packs, snapshottest.Files{"new": snapshottest.NewFile("new")}.GetEdits(), &first)
	var jobs errgroup.Group
	for index, root := range []tree.Entry{first, second, first, second} {
		fork := m.fork(root)
		paths := slices.Sorted(maps.Keys(files))
		for chunk := range slices.Chunk(paths, 1+index*3) {
			slices.Reverse(chunk)
		}
		jobs.Go(func() error {
			for _, path := range paths {
				if data, err := os.ReadFile(fork + "/" + path); err != nil || string(data) != files[path].Data {
					return fmt.Errorf("%s has %d bytes that differ from the snapshot's: %w", path, len(data), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, jobs.Wait())
	m.waitForPopulator()
}

type recordingObserver struct {
	nopObserver
	mutex  sync.Mutex
	events []string
}

func (o *recordingObserver) ObserveDirectory(directory *Directory, isListing bool) {
	o.record("directory %q listing=%v layout=%v", directory.GetPath(), isListing, directory.Entry.Layout != nil)
}

func (o *recordingObserver) ObserveRead(_ uint32, directory *Directory, file tree.Ref) Population {
	o.record(
		"read %d bytes in %q of root with %d entries",
		file.Size, directory.GetPath(), directory.GetRoot().Entry.Ref.Size,
	)
	return Population{}
}

func (o *recordingObserver) record(format string, arguments ...any) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.events = append(o.events, fmt.Sprintf(format, arguments...))
}

func (o *recordingObserver) takeEvents() (events []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	events = o.events
	o.events = nil
	return events
}

func TestObserverSeesPathsAlsoAfterRestart(t *testing.T) {
	observer := &recordingObserver{}
	m, _, root := startWithFiles(t, generateFiles(1, "a/b", "a/c"), Config{Observer: observer})
	fork := m.fork(root)
	readFile(t, fork+"/a/b/00000")
	_, err := os.ReadDir(fork + "/a")
	require.NoError(t, err)
	require.Equal(t, []string{
		`directory "" listing=false layout=true`,
		`directory "a" listing=false layout=true`,
		`directory "a/b" listing=false layout=true`,
		`read 9 bytes in "a/b" of root with 1 entries`,
		`directory "a" listing=true layout=true`,
	}, observer.takeEvents())

	m.restart()
	_, err = m.Attach(root, 0, 0)
	require.NoError(t, err)
	readFile(t, fork+"/a/c/00000")
	require.Equal(t, []string{
		`directory "a/c" listing=false layout=true`,
		`read 9 bytes in "a/c" of root with 1 entries`,
	}, observer.takeEvents())
}
