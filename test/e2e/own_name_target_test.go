package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRestoreThatPublishesNothingEndsTheTargetOfARejectedOne(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo 1 > file")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo 2 > file; exec 7>> file; ! tine restore job job")
	h.runTine("restore", "job", "job@1")
	h.runScript(path, "echo 3 > file; tine restore job job")
	require.Equal(t, "2\n", h.runScript(path, "cat file"))
}
