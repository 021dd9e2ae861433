package e2e

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestStreamThroughAGatewayOutlastsAWorker(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	// The file exceeds the windows of both connections.
	first.importScript("main", "truncate -s 64M large")
	command := first.throughGateway(0, first.createToken("--read", "*").Token).
		newCommand("", "tine", "cat", "main", "large")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.CopyN(io.Discard, output, 1)
	require.NoError(t, err)
	for _, h := range []host{first, second} {
		h.killWorker()
		h.waitUntil("the new worker", func() bool { return h.tryTine("log", "main").exitStatus == 0 })
	}
	count, err := io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
	require.EqualValues(t, 64<<20, count+1)
}
