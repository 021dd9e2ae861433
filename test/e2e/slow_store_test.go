package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func (p *storeProxy) setDelay(delay time.Duration) {
	p.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(delay) // This is the fault.
		return false
	}))
}

func TestHolderThatKeepsSavingOnASlowStoreStarvesNoCall(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"fork", "job", "--no-mount"}, {"mount", "job", "--force"}} {
		t.Run(arguments[0], func(t *testing.T) {
			t.Parallel()
			b := startTwoBuckets(t)
			b.first.importScript("main", "echo base > file")
			path := b.first.runTine("fork", "main", "--name", "job", "--keep-last", "1").Path
			b.hostProxy.setDelay(time.Second)
			b.serverProxy.setDelay(time.Second)
			b.first.runScript(path, "echo first > file")
			require.True(t, b.first.runTine("checkpoint", "job").Staged)

			job := b.first.newCommand(path, "bash", "-c",
				`while date +%N > file && "$0" checkpoint job; do sleep 0.5; done`, devclustertest.GetBinary())
			require.NoError(t, job.Start())
			defer func() {
				_ = job.Process.Kill() // A fenced job has ended by itself.
				_ = job.Wait()
			}()
			b.second.runTine(arguments...)
		})
	}
}

func TestOptionalRewriteDoesNotKeepACheckpointFromBeingStaged(t *testing.T) {
	t.Parallel()
	_, h, path := startStagingHosts(t)
	h.runTine("set", "job", "--keep-last", "1")
	h.runScript(path, "mkdir out; head -c 1500K /dev/urandom > out/app; head -c 2000K /dev/urandom > out/app.o")
	h.runTine("checkpoint", "job")
	h.runScript(path, "rm out/app.o")
	h.runTine("checkpoint", "job")
	h.waitUntil("a stored head", func() bool { return !h.runTine("status", "job").Staged })
	h.runTine("unmount", "job")
	h.runTine("gc")
	path = h.runTine("mount", "job").Path
	h.runScript(path, "cat out/app > /dev/null; echo line > notes")
	h.applyToRole(devcluster.RoleStore, h.cluster.Pause)
	putCount := h.sumMetric("tine_store_write_requests_total")
	saved := h.runTine("checkpoint", "job")
	require.True(t, saved.Staged)
	require.Less(t, int(saved.UploadedBytes), 100<<10)
	h.waitUntil("the PUT with the rewrite", func() bool {
		return h.sumMetric("tine_store_write_requests_total") > putCount
	})
}

func TestNewHostImportsOnAStoreThatIsSlowForTheLeader(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	b.first.importScript("earlier", "echo earlier > file")
	b.serverProxy.setDelay(3500 * time.Millisecond)
	b.first.runScript(b.first.node.DataDirectory, "rm store-proof")
	b.first.restartDaemon()
	b.first.importScript("main", "echo base > file")
}
