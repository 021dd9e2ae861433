package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallThatOutlastsARestoreAcknowledgesNoLostCheckpoint(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, h, _ host, method string) {
		h.runTine("fork", "main", "--name", "mounted")
		path := h.runTine("fork", "main", "--name", "job").Path
		rollBack := h.saveCatalog(method)
		h.runScript(path, "echo lost > file")
		step := h.pauseAt("unmount-after-commit")
		arguments := []string{"unmount", "job", "--checkpoint", "--request-id", "late", "--timeout", "10m"}
		waitForReply := h.startTine(arguments...)
		step.waitUntilReached()
		rollBack()
		h.waitForState("mounted", "fenced")
		step.resume()

		require.Equal(t, "outcome_unknown", waitForReply().Error.Code)
		h.requireError("not_found", "has unmounted", arguments...)
	})
}
