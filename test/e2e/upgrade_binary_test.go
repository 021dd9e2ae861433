package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestUpgradeDefaultsToTheDaemonsOwnPathAfterAnotherBinary(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	directory := h.newDirectory()
	h.runScript(directory, `cp "$(command -v tine)" other; tine host upgrade --binary other`)
	h.runTine("host", "upgrade")
	path, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", h.getWorkerPID()))
	require.NoError(t, err)
	require.Equal(t, devclustertest.GetBinary(), path)
}
