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

func TestStalledUploadIsEndedOnItsHost(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	gateway := first.getGateway(0)
	command := first.newCommand(gateway.Directory, "curl", "-sS", "--cacert", "ca.pem", "-X", "POST", "-T", "-",
		"-H", "Authorization: Bearer "+first.createToken("--write", "*").Token, "-H", "Tine-Idle-Timeout-Ms: 5000",
		"-H", "Content-Type: application/connect+json", gateway.GetURL()+"/tine.v1.HostService/Upload")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	message := `{"name": "main"}`
	_, err = input.Write(append([]byte{0, 0, 0, 0, byte(len(message))}, message...))
	require.NoError(t, err)
	first.waitUntil("the end of the upload", func() bool {
		return len(first.readAudit(first.node, "Upload", "unavailable"))+
			len(first.readAudit(second.node, "Upload", "unavailable")) > 0
	})
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
	first.requireError("not_found", "", "log", "main")
}
