package e2e

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func TestHostOnACopyOfTheStoreSavesNothingWhileTheLeaderCannotRead(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	b.first.importScript("main", "echo base > file")
	unstagedPath := b.first.runTine("fork", "main", "--name", "job", "--no-staging").Path
	b.first.runScript(unstagedPath, "head -c 2M /dev/urandom > file")
	b.first.runScript(b.first.runTine("fork", "main", "--name", "small").Path, "echo saved > file")
	storetest.CopyObjects(t, b.right, b.wrong)
	b.setTarget(b.wrongAddress, b.hostProxy)
	b.serverProxy.intercept.Store(new(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	require.True(t, b.first.runTine("checkpoint", "small").Staged)
	b.first.requireError("unavailable", "", "checkpoint", "job", "--timeout", "5s")
	require.True(t, b.first.runTine("status", "small").Staged)

	b.setTarget(b.rightAddress, b.hostProxy)
	b.serverProxy.intercept.Store(nil)
	b.first.runTine("checkpoint", "job")
	b.first.runTine("fork", "small", "--no-mount")
	b.second.runTine("verify", "--all")
}

func TestWaitForConfirmationEndsAtTheTimeoutOnABusyHost(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	b.first.importScript("main", "echo base > file")
	unstagedPath := b.first.runTine("fork", "main", "--name", "job", "--no-staging").Path
	b.first.runScript(unstagedPath, "head -c 2M /dev/urandom > file")
	otherPath := b.first.runTine("fork", "main", "--name", "other").Path
	b.serverProxy.intercept.Store(new(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	stopPath := b.first.newDirectory() + "/stop"
	writer := b.first.newCommand(otherPath, "bash", "-ec",
		`until [ -e "$0" ]; do date +%N > file; tine checkpoint other; sleep 0.5; done`, stopPath)
	require.NoError(t, writer.Start())
	limited := b.first
	limited.prefix = []string{"timeout", "45"} // A checkpoint that outlasts its timeout prints nothing.
	limited.requireError("unavailable", "", "checkpoint", "job", "--timeout", "3s")
	require.NoError(t, os.WriteFile(stopPath, nil, 0o644))
	require.NoError(t, writer.Wait())
}
