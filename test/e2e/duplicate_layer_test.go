package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// Release 0.1.0, started on a later release's data directory, makes an image for a layer of the shared volume.
func TestImageDoesNotHideALayerOfTheSameID(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo unsaved > file")
	h.stopDaemon()
	require.NoError(t, h.startAfter("mkdir -p layers/used; touch layers/used/$(basename mounts/*.json .json).img"))
	h.requireError("failed_precondition", "exists twice", "status", "job")
	require.NoError(t, h.startAfter("rm layers/used/*.img"))
	require.Equal(t, "unsaved\n", h.runScript(path, "cat file"))
}
