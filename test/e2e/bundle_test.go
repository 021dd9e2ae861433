package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// holdsPacks reports whether path ends in the store key of a pack or of a bundle's object.
func holdsPacks(path string) bool {
	return strings.Contains(path, "/packs/") || strings.Contains(path, "/bundles/")
}

func TestBundledCheckpointNeedsNoPutOfItsHostAndIsReadWithoutServers(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{Store: devcluster.StoreMinIO})
	first.importScript("main", "echo base > file")
	path := first.runTine("fork", "main", "--name", "job").Path
	var expected string
	// The host learns of bundles with a renewal, and sends a PUT whenever the servers do not reply in time.
	first.waitUntil("a checkpoint with no PUT", func() bool {
		putCount := first.sumMetric("tine_store_write_requests_total")
		expected = first.runScript(path, "mkdir -p new; head -c 200K /dev/urandom > new/file; cksum new/file")
		first.runTine("checkpoint", "job")
		first.waitUntil("a stored head", func() bool { return !first.runTine("status", "job").Staged })
		return first.sumMetric("tine_store_write_requests_total") == putCount
	})
	var bundleCount float64
	for _, node := range first.cluster.ListNodes(devcluster.RoleServer) {
		server := first
		server.node = node
		bundleCount += server.sumMetric("tine_staging_bundles_total")
	}
	require.Positive(t, bundleCount)

	require.NoError(t, first.cluster.Kill(t.Context(), first.node.Name))
	path = second.runTine("fork", "job").Path
	second.applyToRole(devcluster.RoleServer, second.cluster.Kill)
	require.Equal(t, expected, second.runScript(path, "cksum new/file"))
}

func TestEditInALargeDirectoryUploadsItsChangeAndIsReadOnAnotherHost(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{Store: devcluster.StoreMinIO})
	first.importScript("main", "mkdir wide; for index in $(seq 120); do echo $index > wide/file$index; done")
	path := first.runTine("fork", "main", "--name", "job").Path
	// The full node takes over 4,000 bytes. A host stores deltas once a renewal has told it of bundles.
	first.waitUntil("a checkpoint with a delta", func() bool {
		first.runScript(path, "echo edited >> wide/file7")
		return first.runTine("checkpoint", "job").UploadedBytes < 1500
	})
	const list = "cksum wide/*"
	require.Equal(t, first.runScript(path, list), second.runScript(second.runTine("fork", "job").Path, list))
	second.runTine("verify", "job")
}
