package lowerfs

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// requireNoCacheMiss requires a run of scenario with no request for what it has cached. The kernel can evict a clean
// page at any time, so a run that has one is repeated.
func requireNoCacheMiss(t *testing.T, scenario func(t *testing.T) (missCount float64)) {
	const maxRunCount = 5
	var missCounts []float64
	for range maxRunCount {
		missCount := scenario(t)
		if missCount == 0 {
			return
		}
		missCounts = append(missCounts, missCount)
	}
	t.Errorf("every run missed the page cache; requests by run: %v", missCounts)
}

func TestPreloadFillsOnlyWhatItIsGiven(t *testing.T) { requireNoCacheMiss(t, preloadAndRead) }

func preloadAndRead(t *testing.T) (missCount float64) {
	files := generateFiles(400, "d", "e")
	files["d/large"] = snapshottest.NewFile(strings.Repeat("large", object.MaxChunkSize/2))
	observer := &recordingObserver{}
	m, _, root := startWithFiles(t, files, Config{Observer: observer, ObserveAccess: func(access Access) {
		observer.record("access of kind %d", access.Kind)
	}})
	lower := m.attachSnapshot(root)
	accesses := []PathAccess{{Kind: AccessList, Path: "d"}, {Kind: AccessMissing, Path: "d/missing"}}
	for path, file := range files {
		if strings.HasPrefix(path, "d/") && !strings.HasSuffix(path, "0") {
			accesses = append(accesses, PathAccess{Kind: AccessRead, Path: path, Length: int64(len(file.Data))})
		}
	}
	const readCount = 361
	accesses = append(accesses, PathAccess{Kind: AccessLookup, Path: "d/00010"},
		PathAccess{Kind: AccessLookup, Path: "d/removed"}, PathAccess{Kind: AccessLookup, Path: "removed/file"})
	m.Preload(lower, slices.Values(accesses))
	require.Empty(t, observer.takeEvents())
	require.Equal(t, 3+readCount+1, m.countInodes(), "the holder, the root, d and the files")
	requestCount := m.countRequests()
	require.Less(t, requestCount, 60.0, "a kernel that lists one page at a time sends about 40")

	fork := m.fork(root)
	for _, access := range accesses[2:][:readCount] {
		require.Equal(t, files[access.Path].Data, readFile(t, fork+"/"+access.Path))
	}
	entries, err := os.ReadDir(fork + "/d")
	require.NoError(t, err)
	require.Len(t, entries, 401)
	require.FileExists(t, fork+"/d/00010")
	require.NoFileExists(t, fork+"/d/missing")
	return m.countRequests() - requestCount
}

func TestRecentlyStoredFileIsNotStoredAgain(t *testing.T) {
	files := generateFiles(10, "d")
	m, _, root := startWithFiles(t, files, Config{})
	accesses := []PathAccess{
		{Kind: AccessRead, Path: "d/00005", Length: 1}, {Kind: AccessRead, Path: "d/00000", Length: 1},
	}
	m.Preload(m.attachSnapshot(root), slices.Values(accesses[:1]))
	m.readAndSettle(t, m.fork(root), files, "d/00000", "d/00001")
	m.Preload(m.attachSnapshot(root), slices.Values(accesses))
	require.EqualValues(t, 8, testutil.ToFloat64(m.metrics.storedFiles), "all but the two that the job has read")
}

func TestListingGivesFilesInodesOnlyWhileJobUsesThem(t *testing.T) {
	requireNoCacheMiss(t, listAndStat)
}

func listAndStat(t *testing.T) (missCount float64) {
	const fileCount = 20
	m, _, root := startWithFiles(t, generateFiles(fileCount, "a", "b"), Config{})
	fork := m.fork(root)
	listDirectory := func(name string) []os.DirEntry {
		entries, err := os.ReadDir(fork + "/" + name)
		require.NoError(t, err)
		require.Len(t, entries, fileCount)
		return entries
	}
	statEntries := func(name string) {
		for _, entry := range listDirectory(name) {
			require.True(t, entry.Type().IsRegular())
			require.FileExists(t, fork+"/"+name+"/"+entry.Name())
			m.waitForPopulator()
		}
	}
	listDirectory("a")
	require.Equal(t, 3, m.countInodes(), "the holder, the root and a")
	// The kernel has cached the listing of a, and the batch must get past that.
	statEntries("a")
	lookupCount := testutil.ToFloat64(m.metrics.lookups)
	require.Less(t, lookupCount, 10.0)
	statEntries("b")
	require.Equal(t, lookupCount+1, testutil.ToFloat64(m.metrics.lookups), "only b itself")

	requestCount := m.countRequests()
	listDirectory("a")
	return m.countRequests() - requestCount // The batch must have left the cached listing.
}

func TestJobThatSeeksToBatchOffsetGetsEndOfDirectory(t *testing.T) {
	m, _, root := startWithFiles(t, generateFiles(5, "d"), Config{})
	directory, err := os.Open(m.attachSnapshot(root) + "/d")
	require.NoError(t, err)
	defer func() { _ = directory.Close() }()
	for _, test := range []struct{ offset, expectedCount int64 }{{minBatchOffset + 3, 0}, {0, 5}} {
		_, err = directory.Seek(test.offset, io.SeekStart)
		require.NoError(t, err)
		names, err := directory.Readdirnames(0)
		require.NoError(t, err)
		require.Len(t, names, int(test.expectedCount))
	}
}

func TestPopulationIsReportedWithItsEntries(t *testing.T) {
	var mutex sync.Mutex
	names := map[AccessKind][]string{}
	files := generateFiles(5, "read", "stat")
	m, _, root := startWithFiles(t, files, Config{ObserveAccess: func(access Access) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range access.Entries {
			names[access.Kind] = append(names[access.Kind], access.Directory.GetPath()+"/"+entry.Name)
		}
	}})
	fork := m.fork(root)
	for _, name := range []string{"00000", "00001", "00002"} {
		require.FileExists(t, fork+"/stat/"+name)
		m.readAndSettle(t, fork, files, "read/"+name)
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, map[AccessKind][]string{
		AccessFiles: {"read/00000", "read/00001", "read/00002", "read/00003", "read/00004"},
		AccessNames: {"stat/00000", "stat/00001", "stat/00002", "stat/00003", "stat/00004"},
	}, names)
}

// make lists the directory of each prerequisite, and looks up one name in it.
func TestSearchForOneNameTakesOnlyTheListings(t *testing.T) {
	const directoryCount = 100
	var directories []string
	for index := range directoryCount {
		directories = append(directories, fmt.Sprintf("p/d%03d", index))
	}
	files := generateFiles(5, directories...)
	random := rand.NewChaCha8([32]byte{})
	// Only listings of large directories count as a crawl.
	for _, name := range []string{"large0", "large1", "large2", "large3"} {
		for index := range 2 {
			data := make([]byte, object.MaxChunkSize)
			_, _ = random.Read(data)
			files[fmt.Sprint(name, "/", index)] = snapshottest.NewFile(string(data))
		}
	}
	m, _, root := startWithFiles(t, files, Config{})
	fork := m.fork(root)
	for _, directory := range slices.Concat([]string{"large0", "large1", "large2", "large3"}, directories) {
		_, err := os.ReadDir(fork + "/" + directory)
		require.NoError(t, err)
		_, _ = os.Stat(fork + "/" + directory + "/00003") // The large directories do not have it.
		m.waitForPopulator()
	}
	require.Less(t, testutil.ToFloat64(m.metrics.lookups), directoryCount/2.0)
	require.Less(t, m.countInodes(), 2*directoryCount+10)
}
