package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestCrashedRestoreLeavesNoMtimeOfItsOwnOnTheRoot(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo old > file")
	// The first precedes the creation of the restore's directory, and the second its removal.
	for _, stepName := range []string{"restore-after-intent", "restore-before-commit"} {
		t.Run(stepName, func(t *testing.T) {
			h := h.withTest(t)
			mount := h.runTine("fork", "main")
			h.runScript(mount.Path, "echo new > file")
			step := h.pauseAt(stepName)
			waitForReply := h.startTine("restore", mount.Workspace, "main")
			step.waitUntilReached()
			mtimeStep := h.pauseAt("restore-directory-mtime")
			step.resume()
			mtimeStep.waitUntilReached()
			h.killWorker()
			mtimeStep.resume()
			require.Equal(t, mount.Digest, waitForReply().Digest)
		})
	}
}
