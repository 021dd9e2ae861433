package e2e

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server"
)

// scatteredTree has one file in each directory, so that no rule of the prefetcher populates the kernel's caches.
const scatteredTree = `for top in a b c; do for index in $(seq 10 49); do
	mkdir -p $top/$index; echo $top$index > $top/$index/file
done; done`

const (
	readRequestMetric = `tine_fuse_requests_total{operation="read"}`
	// scatteredFileBytes is the size of each file of scatteredTree.
	scatteredFileBytes = 4
)

func (h host) waitForLoadedFiles(reason string, fileCount int) {
	h.Helper()
	h.waitUntil(fmt.Sprintf("%d %s files", fileCount, reason), func() bool {
		loadedBytes := h.sumMetric(fmt.Sprintf("tine_profile_loaded_bytes_total{reason=%q}", reason))
		return int(loadedBytes) >= fileCount*scatteredFileBytes
	})
}

// countReadRequests runs script in directory, and returns the reads that missed the page cache.
func (h host) countReadRequests(directory, script string) int {
	h.Helper()
	before := h.sumMetric(readRequestMetric)
	h.runScript(directory, script)
	return int(h.sumMetric(readRequestMetric) - before)
}

// requireNoCacheMiss requires a run of scenario, which starts its own cluster, with no unexpected read request. The
// kernel can evict a clean page at any time, as under DAMON's proactive reclaim, so a run that has one is repeated
// if the machine has read an evicted page meanwhile.
func requireNoCacheMiss(t *testing.T, scenario func(t *testing.T) (missCount int)) {
	const maxRunCount = 3
	var missCounts []int
	for range maxRunCount {
		counter := readRefaultCounter(t)
		var missCount int
		if !t.Run("run", func(t *testing.T) { missCount = scenario(t) }) || missCount == 0 {
			return
		}
		hasRefault := func() bool { return readRefaultCounter(t) != counter } // The kernel updates it each second.
		require.Eventually(t, hasRefault, waitTimeout, pollInterval, "%d misses with no eviction", missCount)
		missCounts = append(missCounts, missCount)
	}
	t.Errorf("every run missed the page cache; read requests by run: %v", missCounts)
}

// readRefaultCounter returns the line of /proc/vmstat that counts the reads of evicted file pages.
func readRefaultCounter(t *testing.T) string {
	statistics, err := os.ReadFile("/proc/vmstat")
	assert.NoError(t, err)
	return string(regexp.MustCompile(`workingset_refault_file \d+`).Find(statistics))
}

func TestProfileServesAnotherHostAndALaterCommit(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	for _, each := range []host{h, other} {
		each.waitUntil("both hosts to be owners", func() bool {
			return each.sumMetric("tine_peer_owners ") == 2 && each.sumMetric("tine_peer_owners_") == 0
		})
	}
	// A job does not wait for its predictions, so on a busy machine it can overtake them. Each try has a new trunk and
	// a slower job.
	tryCount := 0
	h.waitUntil("a job whose reads were predicted", func() bool {
		tryCount++
		trunk := fmt.Sprint("trunk", tryCount)
		source := h.importScript(trunk, scatteredTree+"; echo "+trunk+" | tee -a a/*/file")
		h.runScript(source, "echo new >> a/30/file; rm -r a/31")
		h.runTine("import", source, trunk)
		h.runScript(h.runTine("fork", trunk+"@1").Path, "cat a/{10..49}/file")

		path := other.runTine("fork", trunk).Path
		other.runScript(path, fmt.Sprintf("cat a/{10..19}/file; sleep %d", tryCount))
		missCount := other.countReadRequests(path, "cat a/[234]?/file")
		require.Empty(t, other.runScript(path, "diff -r a "+source+"/a"))
		const probeCount = 2
		return missCount <= probeCount
	})
	require.Positive(t, other.sumMetric(`tine_profile_loaded_bytes_total{reason="predicted"}`))
}

func TestPrefetchLoadsTheNamedPaths(t *testing.T) {
	t.Parallel()
	requireNoCacheMiss(t, prefetchNamedPaths)
}

func prefetchNamedPaths(t *testing.T) (missCount int) {
	h, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	h.importScript("main", scatteredTree+"; ln -s /etc a/link; ln -s b alias")

	path := other.runTine("fork", "main", "--prefetch", "./a/", "--prefetch", "missing", "--prefetch", "alias/10").Path
	other.waitForLoadedFiles("requested", 40)
	missCount += other.countReadRequests(path, "cat a/*/file")
	require.Equal(t, 1, other.countReadRequests(path, "cat b/10/file"))

	_, err := client.New(client.Config{Socket: other.node.Socket}).Fork(t.Context(), &tinev1.ForkRequest{
		Ref: "main", MountOptions: &tinev1.MountOptions{Prefetch: []string{"b/11/file"}},
	})
	require.NoError(t, err)
	other.waitForLoadedFiles("requested", 41)
	missCount += other.countReadRequests(path, "cat b/11/file")

	other.runScript("", `curl -sf --unix-socket "$TINE_SOCKET" http://tine/tine.v1.HostService/Fork \
		--json '{"ref": "main", "mount_options": {"prefetch": ["."]}}'`)
	other.waitForLoadedFiles("requested", 119) // The job has loaded b/10/file.

	for _, invalid := range []string{"/etc", "a/../.."} {
		other.requireError("invalid_argument", "must be relative", "fork", "main", "--prefetch", invalid)
	}
	return missCount
}

func TestHotSetOutlastsEveryNodeAndFollowsCommits(t *testing.T) {
	t.Parallel()
	requireNoCacheMiss(t, warmRestartedCluster)
}

func warmRestartedCluster(t *testing.T) (missCount int) {
	h := startCluster(t, devcluster.Options{ServerCount: 1, HostCount: 1})[0]
	source := h.importScript("main", scatteredTree)
	require.Empty(t, h.warmTrunk("main"))
	const readAll = "cat a/*/file; ls b; test ! -e b/missing"
	for range limits.FrequentForkCount {
		h.runScript(h.runTine("fork", "main").Path, "cat a/*/file")
	}
	// A missing name counts only once the jobs of two workspaces have missed it, which needs two owners on one host.
	for _, owner := range []string{"1:1", "2:2"} {
		h.runScript(h.runTine("fork", "main", "--owner", owner).Path, readAll)
	}
	serverNode := h.cluster.ListNodes(devcluster.RoleServer)[0]
	h.waitUntil("the server to save the hot set", func() bool {
		path := filepath.Join(serverNode.DataDirectory, server.HintFileName)
		return slices.ContainsFunc(hint.OpenFile(path, slog.Default()).List(""), func(entry hint.Entry) bool {
			return strings.HasSuffix(entry.Key, "/hot") && bytes.Contains(entry.Value, []byte("missing"))
		})
	})

	require.NoError(t, h.cluster.WipeCache(t.Context(), h.node.Name))
	require.NoError(t, h.cluster.Kill(t.Context(), serverNode.Name))
	require.NoError(t, h.cluster.Start(t.Context(), serverNode.Name))
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	readWarmFork := func(arguments ...string) {
		path := h.runTine(append([]string{"fork", "main"}, arguments...)...).Path
		missCount += h.countReadRequests(path, readAll)
		require.Empty(t, h.runScript(path, "diff -r a "+source+"/a"))
	}
	h.runTine("warm", "main", "--owner", "3:3")
	require.Greater(t, h.warmTrunk("")[0].GetLoadedCount(), uint64(40))
	readWarmFork("--owner", "3:3")

	loadedBytes := h.sumMetric(`tine_profile_loaded_bytes_total{reason="hot"}`)
	h.runScript(source, "echo new > a/30/file")
	h.runTine("import", source, "main")
	h.waitUntil("the host to load the commit by itself", func() bool {
		return h.sumMetric(`tine_profile_loaded_bytes_total{reason="hot"}`) > loadedBytes
	})
	require.True(t, h.warmTrunk("main")[0].GetWarm())
	readWarmFork()
	require.Contains(t, h.runScript("", "tine host status"), "main is warm")

	h.asUser("1000").requireError("permission_denied", "", "warm", "main", "--forget")
	h.requireError("not_found", "missing", "warm", "missing")
	h.runTine("warm", "main", "--forget")
	require.Empty(t, h.warmTrunk(""))
	return missCount
}

func (h host) warmTrunk(name string) []*tinev1.TrunkStatus {
	h.Helper()
	operator := client.New(client.Config{Socket: h.node.Socket})
	defer operator.Close()
	response, err := operator.WarmTrunk(h.Context(), &tinev1.WarmTrunkRequest{Name: name})
	require.NoError(h, err)
	return response.GetTrunks()
}
