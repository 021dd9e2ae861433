package prefetch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// The test tree has groupCount large directories of packagesPerGroup small packages each, and one large package.
// Its files do not compress, so their stored size is their size.
const (
	groupCount       = 40
	packagesPerGroup = 10
	fileBytes        = 4000
	smallFileCount   = 20
	largeFileCount   = 400
	packageBytes     = smallFileCount * fileBytes
	treeBytes        = groupCount*packagesPerGroup*packageBytes + largeFileCount*fileBytes
)

// listFiles returns the paths of fileCount files in path order, ten to a subdirectory of directory.
func listFiles(directory string, fileCount int) (paths []string) {
	for index := range fileCount {
		paths = append(paths, fmt.Sprintf("%s/directory%02d/file%d", directory, index/10, index%10))
	}
	return paths
}

func listSmallPackage(index int) []string {
	return listFiles(fmt.Sprintf("group%02d/package%d", index/packagesPerGroup, index%packagesPerGroup), smallFileCount)
}

// listScatteredPackages returns the files of packageCount small packages, of which no two in a row are neighbours.
func listScatteredPackages(packageCount int) (paths []string) {
	for index := range packageCount {
		paths = append(paths, listSmallPackage(index*37%(groupCount*packagesPerGroup))...)
	}
	return paths
}

func importTestTree(t *testing.T) (*snapshottest.Packs, tree.Entry) {
	packs := &snapshottest.Packs{}
	contents := snapshottest.Files{}
	random := rand.NewChaCha8([32]byte{})
	paths := append(listScatteredPackages(groupCount*packagesPerGroup), listFiles("large", largeFileCount)...)
	for _, path := range paths {
		data := make([]byte, fileBytes)
		_, _ = random.Read(data)
		contents[path] = snapshottest.NewFile(string(data))
	}
	return packs, buildSnapshot(t, packs, contents.GetChange(), nil).Root
}

func TestRoundTripsAndBytesOnColdHost(t *testing.T) {
	packs, root := importTestTree(t)
	for name, job := range map[string]func(*host){
		"a small package costs one round trip": func(h *host) {
			require.InDelta(h.t, 1, h.readFiles(listSmallPackage(123)...), 0.01)
			require.Less(h.t, h.waitForFetchedBytes(), int64(3*packageBytes))
		},
		"a large package costs at most three round trips": func(h *host) {
			require.LessOrEqual(h.t, h.readFiles(listFiles("large", largeFileCount)...), 3.0)
		},
		"a walk of the metadata fetches little data": func(h *host) {
			require.Less(h.t, h.walkTree("", false), 10.0)
			require.Less(h.t, h.waitForFetchedBytes(), int64(treeBytes/5))
		},
		"reads long after a listing do not make a walk of the metadata fetch data": func(h *host) {
			for group := range groupCount {
				h.walkTree(fmt.Sprintf("group%02d", group), false)
				for index := 0; group == 5 && index < packagesPerGroup; index++ {
					h.readFiles(listSmallPackage(index)...)
				}
			}
			require.Less(h.t, h.waitForFetchedBytes(), int64(treeBytes/5))
		},
		"a walk of scattered directories, without their parent, fetches the nodes between them": func(h *host) {
			roundTrips := 0.0
			for group := range groupCount {
				roundTrips += h.walkTree(fmt.Sprintf("group%02d", group*7%groupCount), false)
			}
			require.Less(h.t, roundTrips, 13.0)
			require.Less(h.t, h.waitForFetchedBytes(), int64(treeBytes/5))
		},
		"a long walk of the metadata does not make a few reads fetch much data": func(h *host) {
			for range 3 {
				h.walkTree("", false)
			}
			walkedBytes := h.source.getFetchedBytes()
			for _, group := range []string{"group20", "group21", "group22"} {
				h.walkTree(group, true)
			}
			require.Less(h.t, h.waitForFetchedBytes()-walkedBytes, int64(treeBytes/4))
		},
		"a crawl costs fewer round trips than there are large directories": func(h *host) {
			require.Less(h.t, h.walkTree("", true), float64(groupCount/4))
		},
		"a lone job with an ordinary working set does not widen": func(h *host) {
			h.readFiles(listScatteredPackages(20)...)
			require.Less(h.t, h.waitForFetchedBytes(), int64(2*20*packageBytes))
		},
		"a lone job with a large working set widens early": func(h *host) {
			require.Less(h.t, h.readFiles(listScatteredPackages(groupCount*packagesPerGroup)...), 45.0)
		},
		"several ordinary jobs do not count as a large one": func(h *host) {
			h.mountSnapshot(root)
			h.mountSnapshot(root)
			h.readFiles(listScatteredPackages(42)...)
			require.Less(h.t, h.waitForFetchedBytes(), int64(treeBytes/3))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnColdHost(t, packs, root, func(h *host) {
				h.waitForFetchedBytes() // The large directories arrive while the fork is mounted.
				job(h)
			})
		})
	}
}

func TestNextCommitFetchesOnlyItsPack(t *testing.T) {
	packs, root := importTestTree(t)
	paths := listSmallPackage(7)
	next := buildSnapshot(t, packs, snapshottest.Files{paths[3]: snapshottest.NewFile("edited")}.GetEdits(), &root)
	runOnColdHost(t, packs, root, func(h *host) {
		h.walkTree("", true)
		fetchedBytes := h.waitForFetchedBytes()
		warmedBytes := h.warmedBytes.Load()
		h.mountSnapshot(next.Root)
		require.Equal(t, warmedBytes, h.warmedBytes.Load())
		require.InDelta(t, 1, h.readFiles(append(listScatteredPackages(10), paths...)...), 0.01)
		require.Equal(t, next.GetUploadedBytes(), h.waitForFetchedBytes()-fetchedBytes)
	})
}

func TestFirstMountsOfSmallSnapshotWarmBoundedSamples(t *testing.T) {
	const sampleBytes, sampledMountCount = 4 << 20, 8
	packs, root := importTestTree(t)
	runOnColdHost(t, packs, root, func(h *host) {
		fetchedBytes := h.waitForFetchedBytes()
		require.InDelta(t, sampleBytes, h.warmedBytes.Load(), sampleBytes/2)
		require.Less(t, fetchedBytes, int64(sampleBytes/4), "the sample is loaded by its owners, not by this host")
		for range sampledMountCount - 1 {
			h.mountSnapshot(root)
			h.waitForFetchedBytes()
		}
		warmedBytes := h.warmedBytes.Load()
		require.Greater(t, warmedBytes, int64(3*sampleBytes))
		h.mountSnapshot(root)
		h.waitForFetchedBytes()
		require.Equal(t, warmedBytes, h.warmedBytes.Load())
	})
}
