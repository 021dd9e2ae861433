package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// writePublicCertificate writes a certificate for 127.0.0.1 of a new CA to path, and that CA to path + ".ca".
func writePublicCertificate(t *testing.T, path string) {
	authority, err := pki.NewAuthority(pki.NewClusterID())
	require.NoError(t, err)
	pair, err := authority.Issue(pki.RoleGateway, "public", time.Hour, "127.0.0.1")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".ca", authority.EncodeCertificate(), 0o644))
	require.NoError(t, os.WriteFile(path, pair, 0o600))
}

// lengthlessClient sends no Content-Length, like the official gRPC clients.
type lengthlessClient struct{ *http.Transport }

func (c lengthlessClient) Do(request *http.Request) (*http.Response, error) {
	request.ContentLength = -1
	return c.RoundTrip(request)
}

func newGRPCRequest[Message any](token string, message *Message) *connect.Request[Message] {
	request := connect.NewRequest(message)
	request.Header().Set("Authorization", "Bearer "+token)
	return request
}

func TestGatewayServesGRPCWithAPublicCertificate(t *testing.T) {
	t.Parallel()
	certificatePath := t.TempDir() + "/public.pem"
	writePublicCertificate(t, certificatePath)
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1, CustomizeNode: func(n *devcluster.Node) {
		if n.Role == devcluster.RoleGateway {
			n.Arguments = append(n.Arguments, "--public-certificate-file="+certificatePath, "--token-read-rate=1")
		}
	}})
	h.importScript("main", "echo text > file")
	token := h.createToken("--read", "main", "--write", "job").Token
	gateway := h.getGateway(0)
	authority, err := os.ReadFile(certificatePath + ".ca")
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	service := tinev1connect.NewHostServiceClient(lengthlessClient{transport}, gateway.GetURL(), connect.WithGRPC())

	forked, err := service.Fork(t.Context(), newGRPCRequest(token, &tinev1.ForkRequest{Ref: "main", Name: "job"}))
	require.NoError(t, err)
	require.Equal(t, "host0", forked.Header().Get("Tine-Host"))
	stream, err := service.StreamFile(t.Context(),
		newGRPCRequest(token, &tinev1.StreamFileRequest{Ref: "job", FilePath: "file"}))
	require.NoError(t, err)
	var content []byte
	for stream.Receive() {
		content = append(content, stream.Msg().GetData()...)
	}
	require.NoError(t, stream.Err())
	require.NoError(t, stream.Close())
	require.Equal(t, "text\n", string(content))
	_, err = service.Fork(t.Context(), newGRPCRequest(token, &tinev1.ForkRequest{Ref: "main", Name: "other"}))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), "%v", err)
	_, err = service.Fork(t.Context(), newGRPCRequest("", &tinev1.ForkRequest{Ref: "main"}))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "%v", err)
	require.ErrorContains(t, err, "no token")

	// A gRPC request does not state its length, and has the limits of a large request all the same.
	large := &tinev1.WriteFileRequest{Mount: "job", FilePath: "large", Data: make([]byte, 100<<10)}
	for _, expectsRejection := range []bool{false, true} {
		h.waitUntil(fmt.Sprint("a large request whose rejection is ", expectsRejection), func() bool {
			_, err = service.WriteFile(t.Context(), newGRPCRequest(token, large))
			return expectsRejection == (connect.CodeOf(err) == connect.CodeResourceExhausted)
		})
	}
	require.Equal(t, "102400\n", h.runScript(forked.Msg.GetMount().GetPath(), "stat -c %s large"))

	// The command line trusts the system's CAs, and the gateway reads a renewed certificate without a restart.
	remote := h.throughGateway(0, token)
	writePublicCertificate(t, certificatePath)
	remote.prefix = append(remote.prefix, "SSL_CERT_FILE="+certificatePath+".ca")
	h.waitUntil("the renewed certificate", func() bool {
		return remote.tryTine("status", "job", "--timeout", "2s").State == "writable"
	})
}
