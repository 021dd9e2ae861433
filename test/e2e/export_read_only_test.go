package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// A new mount namespace has a copy of every test's mounts, so this does not run in parallel.
func TestExportRespectsAReadOnlyMountOfItsCaller(t *testing.T) {
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	require.Equal(t, "permission_denied\npermission_denied\n./writable/file\n", h.inNewNamespace().runScript(
		h.newDirectory(), `mkdir protected; mount --bind -o ro protected protected
		for path in protected protected/new; do { tine export main $path --json || true; } | jq -r .error.code; done
		tine export main writable >/dev/null; find . -type f`))
}
