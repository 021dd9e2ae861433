package transport

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/pki/pkitest"
)

// BenchmarkHTTP2 is BenchmarkRead over the least that net/http needs, with frames and windows that fit any reply.
func BenchmarkHTTP2(b *testing.B) {
	for _, length := range []int{16 << 10, 64 << 10, 256 << 10} {
		b.Run(fmt.Sprint(length>>10, "KiB"), func(b *testing.B) {
			cluster := pkitest.NewCluster(b)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(b, err)
			var protocols http.Protocols
			protocols.SetHTTP2(true)
			tuning := &http.HTTP2Config{MaxReadFrameSize: MaxPayloadSize, MaxReceiveBufferPerStream: 2 * MaxPayloadSize}
			server := &http.Server{
				TLSConfig: cluster.NewCredentials(pki.RoleHost, "server").NewServerConfig(pki.RoleHost), Protocols: &protocols, HTTP2: tuning,
				Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header()["Date"], writer.Header()["Content-Type"] = nil, nil
					writer.Header().Set("Content-Length", strconv.Itoa(length))
					_, _ = writer.Write(contents[:length]) // The client checks the body.
				}),
			}
			server.TLSConfig.DynamicRecordSizingDisabled = true
			go func() { _ = server.ServeTLS(listener, "", "") }() // Ends with Close.
			defer func() { require.NoError(b, server.Close()) }()
			client := &http.Transport{TLSClientConfig: newClientConfig(cluster), Protocols: &protocols, HTTP2: tuning, DisableCompression: true}
			measureCalls(b, func() {
				request, err := http.NewRequest(http.MethodGet, "https://"+listener.Addr().String()+"/01/1-1-1-0123456789abcdef/0/16384", nil)
				require.NoError(b, err)
				response, err := client.RoundTrip(request)
				require.NoError(b, err)
				require.Equal(b, 2, response.ProtoMajor)
				_, err = io.ReadFull(response.Body, make([]byte, response.ContentLength))
				require.NoError(b, err)
				require.NoError(b, response.Body.Close())
			})
		})
	}
}
