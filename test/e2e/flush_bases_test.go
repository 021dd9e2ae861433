package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRescueAfterARestoreReadsAPackThatARecoveryFlushed(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	h := b.first
	h.importScript("main", "echo base > file")
	restoreCatalog := h.saveCatalog("restore")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "seq 10000 > saved")
	rejectPack := func(writer http.ResponseWriter, request *http.Request) bool {
		isRejected := request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/packs/")
		if isRejected {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return isRejected
	}
	b.hostProxy.intercept.Store(&rejectPack)
	b.serverProxy.intercept.Store(&rejectPack)
	require.True(t, h.runTine("unmount", "job", "--checkpoint").Staged)
	h.saveCatalog("recover")()
	b.hostProxy.intercept.Store(nil)
	b.serverProxy.intercept.Store(nil)
	h.runTine("mount", "job")

	restoreCatalog()
	h.waitForState("job", "fenced")
	hosts := hostGroup{b.first, b.second}
	hosts.wipeCaches()
	hosts.start()
	h.runTine("rescue", "job", "--name", "rescued")
	b.second.runScript(b.second.runTine("fork", "rescued").Path, "seq 10000 | cmp saved")
}
