package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRestoreFitsInALimitedLayerWithNoFreeInode(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-fails-without-inodes", "nothing was restored") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", "echo base > file")
	mount := h.runTine("fork", "main", "--max-bytes", "16MiB")
	require.Equal(t, "0\n", h.runScript(mount.Path,
		"mkdir many; seq -f many/%g 17000 | xargs touch 2>/dev/null || true; stat --file-system --format %d ."))
	h.requireRestore(mount, mount, source)
}
