package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

func TestCrashAfterARollBackTrimsNothingThatARestoreOverwrote(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch work")
	path := h.runTine("fork", "main", "--name", "job", "--keep-last", "1").Path
	for index := range limits.MaxExemptCount {
		h.runScript(path, fmt.Sprintf("echo %d > work; tine restore job main", index))
	}
	h.runScript(path, "echo edit > work")
	beforeSwap := h.pauseAt("restore-before-swap")
	afterRollBack := h.pauseAt("restore-after-rollback")
	client := h.newCommand("/", devclustertest.GetBinary(), "restore", "job", "main")
	require.NoError(t, client.Start())
	beforeSwap.waitUntilReached()
	h.runScript(path, "echo conflict > work")
	beforeSwap.resume()
	afterRollBack.waitUntilReached()
	require.NoError(t, client.Process.Kill()) // It would repeat the restore.
	require.Error(t, client.Wait())
	h.killWorker()
	afterRollBack.resume()

	h.runTine("checkpoint", "job")
	require.Equal(t, "0\n", h.runScript("", "tine export job@1 - | tar -xO ./work"))
}
