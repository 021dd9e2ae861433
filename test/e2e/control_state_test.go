package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestHostRemembersTheCatalogAcrossARestart(t *testing.T) {
	t.Parallel()
	h, second := startHosts(t, devcluster.Options{ServerCount: 1})
	server := h.cluster.ListNodes(devcluster.RoleServer)[0]
	h.saveCatalog("recover")
	require.NoError(t, h.cluster.Kill(t.Context(), second.node.Name))
	h.importScript("main", "echo base > base")
	h.runScript("", "for index in $(seq 20); do tine fork main --no-mount; done")
	require.NoError(t, h.cluster.Kill(t.Context(), server.Name))
	h.runTine("host", "upgrade")

	h.runScript(server.Directory, "rm -r data; mv lagging data")
	require.NoError(t, h.cluster.Start(t.Context(), server.Name))
	h.waitUntil("the server has stopped serving", func() bool {
		return strings.Contains(h.tryTine("cluster", "status", "--timeout", "1s").Error.Message, "its disk is old")
	})
	h.requireError("unavailable", "", "import", h.newDirectory(), "main", "--timeout", "1s")
}
