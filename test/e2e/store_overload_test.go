package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestCheckpointsWaitForAPausedStoreAndAreUploadedOnce(t *testing.T) {
	t.Parallel()
	const checkpointCount = 24
	first, second := startHosts(t, devcluster.Options{
		ServerCount: 1, Store: devcluster.StoreLimited, ServerArguments: []string{noStaging},
	})
	hosts := hostGroup{first, second}
	first.importScript("main", "true")
	for index := range checkpointCount {
		h := hosts[index%2]
		h.runScript(h.runTine("fork", "main", "--name", fmt.Sprint("job", index)).Path,
			"head -c 200K /dev/urandom > new")
	}
	const putMetric = `tine_store_attempts_total{operation="put"}`
	putCount := hosts.sumMetric(putMetric)

	require.NoError(t, first.cluster.Pause(t.Context(), "store0"))
	var waits []func() reply
	for index := range checkpointCount {
		waits = append(waits, hosts[index%2].startTine("checkpoint", fmt.Sprint("job", index)))
	}
	time.Sleep(20 * time.Second) // This is the fault's length.
	require.NoError(t, first.cluster.Resume("store0"))
	for _, wait := range waits {
		require.EqualValues(t, 1, wait().Sequence)
	}
	require.LessOrEqual(t, hosts.sumMetric(putMetric)-putCount, 1.1*checkpointCount)
}

func TestUncachedReadFailsAfterOneTimeoutInAStoreOutage(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*devclustertest.Cluster) error{
		"paused": func(cluster *devclustertest.Cluster) error { return cluster.Pause(t.Context(), "store0") },
		"killed": func(cluster *devclustertest.Cluster) error { return cluster.Kill(t.Context(), "store0") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreLimited})
			hosts := hostGroup{first, second}
			// The owners would load an import's packs as they start. They leave those of one job's checkpoint alone.
			first.importScript("main", "true")
			first.runScript(first.runTine("fork", "main", "--name", "job").Path, "head -c 40M /dev/urandom > large")
			require.False(t, first.runTine("checkpoint", "job").Staged)
			hosts.wipeCaches()
			hosts.start()
			file, err := os.Open(filepath.Join(second.runTine("fork", "job").Path, "large"))
			require.NoError(t, err)
			defer func() { require.NoError(t, file.Close()) }()

			require.NoError(t, stop(first.cluster))
			// These lie in different stripes, so both hosts own some of them.
			const readCount = 6
			failures := make(chan error)
			start := time.Now()
			for index := range int64(readCount) {
				go func() {
					_, err := file.ReadAt(make([]byte, 4096), (index+1)*(5<<20))
					failures <- err
				}()
			}
			for range readCount {
				require.ErrorIs(t, <-failures, syscall.EIO)
			}
			t.Logf("the last read failed after %v", time.Since(start))
			require.Less(t, time.Since(start), 45*time.Second, "a read waited for a second timeout of 25 s")
		})
	}
}

func TestCheckpointOfAFewMegabytesDoesNotWaitForLargeNeighbours(t *testing.T) {
	t.Parallel()
	const neighbourCount = 5
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.newDirectory()
	h.runScript(source, "head -c 16M /dev/urandom > large")
	h.importScript("main", "true")
	// The file compresses to a pack that the failpoint lets pass.
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "head -c 6M < <(yes) > new")
	upload := h.pauseAt("bulk-pack-before-upload")
	var waits []func() reply
	for index := range neighbourCount {
		waits = append(waits, h.startTine("import", source, fmt.Sprint("import", index)))
	}
	h.waitUntil("the neighbours to hold all memory for bulk builds", func() bool {
		return h.sumMetric("tine_host_waiting_builds") > 0
	})
	require.EqualValues(t, 1, h.runTine("checkpoint", "job").Sequence)
	upload.resume()
	for _, wait := range waits {
		require.NotEmpty(t, wait().Digest)
	}
}
