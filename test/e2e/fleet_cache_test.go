package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/server"
)

// trunkScript makes 200 packages of 100 KB, and a chunked file that no layout covers.
const (
	trunkScript = `mkdir -p src/{0..9}/{0..19} assets; head -c 12000000 /dev/urandom > assets/large
		for package in src/*/*; do head -c 100000 /dev/urandom | split -b 20000 - $package/; done`
	trunkBytes = 32e6
)

type hostGroup []host

func startHostGroup(t *testing.T, options devcluster.Options) (hosts hostGroup) {
	options.ServerCount = 1
	first, _ := startHosts(t, options)
	for _, node := range first.cluster.ListNodes(devcluster.RoleHost) {
		hosts = append(hosts, host{T: t, cluster: first.cluster, node: node})
	}
	hosts.waitUntilConnected()
	return hosts
}

func (g hostGroup) waitUntilConnected() {
	g.waitForMetric("tine_peer_owners ", float64(len(g)))
	g.waitForMetric("tine_peer_owners_down", 0)
	g.waitForMetric("tine_peer_owners_joining", 0)
}

func (g hostGroup) wipeCaches() {
	for _, h := range g {
		require.NoError(h, h.cluster.WipeCache(h.Context(), h.node.Name))
		require.NoError(h, h.cluster.DetachMounts(h.Context(), h.node.Name))
	}
}

func (g hostGroup) start() {
	for _, h := range g {
		require.NoError(h, h.cluster.Start(h.Context(), h.node.Name))
	}
}

func (g hostGroup) sumMetric(prefix string) (sum float64) {
	for _, h := range g {
		sum += h.sumMetric(prefix)
	}
	return sum
}

func (g hostGroup) waitForMetric(prefix string, expected float64) {
	for _, h := range g {
		h.waitUntil(fmt.Sprint(prefix, " = ", expected), func() bool { return h.sumMetric(prefix) == expected })
	}
}

// waitForTwoCopies returns once the owners together hold byteCount resident bytes twice.
func (g hostGroup) waitForTwoCopies(byteCount float64) {
	g[0].waitUntil("two copies", func() bool {
		return g.sumMetric("tine_peer_resident_bytes") >= 2*byteCount &&
			g.sumMetric("tine_peer_resident_missing_bytes") == 0
	})
}

// runStorm runs three jobs on each host at once. Each forks main, and compares a third of it with source.
func (g hostGroup) runStorm(source string) {
	script := "pids=()\n"
	for _, h := range g {
		for _, paths := range []string{"src/[0-4]", "src/[5-9]", "assets"} {
			script += fmt.Sprintf(`(cd "$(TINE_SOCKET=%s tine fork main --json | tee /dev/stderr | jq -r .path)"
				for path in %s; do diff -r $path %s/$path; done) & pids+=($!)`+"\n", h.node.Socket, paths, source)
		}
	}
	g[0].runScript("", script+`for pid in "${pids[@]}"; do wait $pid; done`)
}

// requireNoPackReads checks that run makes the hosts read nothing from the store but its marker.
// running are the hosts that run does not start.
func (g hostGroup) requireNoPackReads(running hostGroup, run func()) {
	before := running.sumMetric("tine_store_read_bytes_total")
	run()
	require.Less(g[0], g.sumMetric("tine_store_read_bytes_total")-before, 1024.0)
}

func TestFreshStormReadsNoPackFromTheStore(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{HostCount: 4})
	source := hosts[0].importScript("main", trunkScript)
	hosts.requireNoPackReads(hosts, func() { hosts.runStorm(source) })
	require.Less(t, hosts[0].sumMetric("tine_peer_written_bytes_total"),
		1.01*hosts[0].sumMetric("tine_store_write_bytes_total"))
}

func TestJoiningStormReadsNoPackFromTheStore(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{HostCount: 4})
	hosts[2:].wipeCaches()
	source := hosts[0].importScript("main", trunkScript)
	hosts.requireNoPackReads(hosts[:2], func() {
		hosts[2:].start()
		hosts.runStorm(source)
		hosts.waitUntilConnected()
		hosts.waitForTwoCopies(trunkBytes)
	})
}

func TestWipedStormReadsEachStoredByteAboutOnce(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{HostCount: 4})
	source := hosts[0].importScript("main", trunkScript)
	storedBytes := hosts[0].sumMetric("tine_store_write_bytes_total")
	hosts.wipeCaches()
	hosts.start()
	// Hosts that disagree on a loader can read one pack twice, which is a quarter of this snapshot.
	// The simulated storm of internal/host/read/peer covers that case.
	hosts.waitUntilConnected()
	hosts.runStorm(source)
	hosts.waitForTwoCopies(trunkBytes)
	t.Logf("%v GETs for %.3f times the stored bytes", hosts.sumMetric("tine_store_read_requests_total"),
		hosts.sumMetric("tine_store_read_bytes_total")/storedBytes)
	require.LessOrEqual(t, hosts.sumMetric("tine_store_read_bytes_total"), 1.1*storedBytes)
}

func TestEveryHostCopiesAnImportWithoutAForkAlsoAfterAllCachesAreLost(t *testing.T) {
	t.Parallel()
	const byteCount = 2_000_000
	hosts := startHostGroup(t, devcluster.Options{HostCount: 3})
	waitForWholeCopies := func() {
		for _, h := range hosts {
			h.waitUntil("a whole copy", func() bool { return h.sumMetric("tine_cache_bytes") >= byteCount })
		}
	}
	first := hosts[0]
	first.importScript("main", fmt.Sprintf("head -c %d /dev/urandom | split -b 20000", byteCount))
	waitForWholeCopies()

	path := filepath.Join(first.cluster.ListNodes(devcluster.RoleServer)[0].DataDirectory, server.HintFileName)
	first.waitUntil("the server to save the resident packs", func() bool {
		const entrySize = 41
		var saved controlv1.SavedHints
		encoded, _ := os.ReadFile(path) // It may not exist yet.
		require.NoError(t, proto.Unmarshal(encoded, &saved))
		packCount := 0
		for _, hint := range saved.GetHints() {
			if strings.HasPrefix(hint.GetKey(), "packs/") {
				packCount += len(hint.GetValue()) / entrySize
			}
		}
		return float64(packCount*len(hosts)) == hosts.sumMetric("tine_peer_resident_packs")
	})
	hosts.wipeCaches()
	hosts.start()
	waitForWholeCopies()
}

func TestImportSucceedsWhileOtherOwnersArePaused(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{HostCount: 4})
	first := hosts[0]
	source := hosts[0].newDirectory()
	first.runScript(source, trunkScript)
	for _, h := range hosts[1:] {
		require.NoError(t, h.cluster.Pause(t.Context(), h.node.Name))
	}
	first.runTine("import", source, "main")
	first.runScript("", "diff -r "+source+" "+first.runTine("fork", "main").Path)
	for _, h := range hosts[1:] {
		require.NoError(t, h.cluster.Resume(h.node.Name))
	}
	hosts.waitForTwoCopies(trunkBytes)
}

func TestResidentTrunkOutlastsTheStoreAndLostCaches(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{HostCount: 4, Store: devcluster.StoreGarage})
	first := hosts[0]
	source := first.importScript("main", trunkScript)
	hosts.wipeCaches()
	hosts.start()
	hosts.waitUntilConnected() // Otherwise the forks could be counted by different coordinators.
	for range residency.ForkCount {
		first.runTine("discard", first.runTine("fork", "main").Workspace)
	}
	hosts.waitForTwoCopies(trunkBytes)

	// No fork follows this checkpoint while the store is up.
	first.runScript(source, "head -c 3000000 /dev/urandom > added")
	mount := first.runTine("mount", "main")
	first.runScript(mount.Path, "cp -a "+source+"/added .")
	first.runTine("unmount", mount.Path, "--checkpoint")
	hosts.waitForTwoCopies(trunkBytes + 3e6)

	for _, node := range first.cluster.ListNodes(devcluster.RoleStore) {
		require.NoError(t, first.cluster.Kill(t.Context(), node.Name))
	}
	for index := range 3 {
		hosts[index : index+1].wipeCaches()
		hosts[index : index+1].start()
		hosts.waitUntilConnected()
		hosts.waitForTwoCopies(trunkBytes + 3e6)
	}
	first.runScript("", "diff -r "+source+" "+first.runTine("fork", "main").Path)
}
