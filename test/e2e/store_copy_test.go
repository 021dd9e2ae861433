package e2e

import (
	"net/http"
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
	output := b.first.runScript(otherPath, `
		(timeout 45 tine checkpoint job --timeout 3s --json 2>&1 || echo $? $SECONDS) &
		while kill -0 $! 2> /dev/null; do date +%N > file; tine checkpoint other > /dev/null; sleep 0.5; done`)
	require.Contains(t, output, "unavailable", "the checkpoint has outlasted its timeout")
}
