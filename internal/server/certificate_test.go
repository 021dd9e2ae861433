package server_test

import (
	"cmp"
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// newShortLivedCredentials returns credentials that expire within seconds.
func newShortLivedCredentials(t *testing.T, authority *pkitest.Cluster, role pki.Role, name string) *pki.Credentials {
	keyPair, err := authority.Issue(role, name, 10*time.Second)
	require.NoError(t, err)
	credentials, err := pki.Decode(authority.EncodeCertificate(), keyPair)
	require.NoError(t, err)
	return credentials
}

func TestOpenConnectionEndsWithTheCertificateOfEitherEnd(t *testing.T) {
	t.Parallel()
	for role, expectedText := range map[pki.Role]string{pki.RoleHost: "", pki.RoleServer: "expired"} {
		t.Run(string(role), func(t *testing.T) {
			var serverCredentials *pki.Credentials
			cluster, _ := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
				config.Credentials = cmp.Or(serverCredentials, config.Credentials)
			}})
			config := cluster.BuildClientConfig("host1")
			if role == pki.RoleHost {
				config.TLS = newShortLivedCredentials(t, cluster.PKI, role, "host1").NewClientConfig(pki.RoleServer)
			} else {
				serverCredentials = newShortLivedCredentials(t, cluster.PKI, role, "server0")
				cluster.Restart(0)
			}
			client, err := control.NewClient(config)
			require.NoError(t, err)
			defer client.Close()
			_, err = client.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
			require.NoError(t, err)
			waitForRejection(t, client, expectedText)
		})
	}
}

func TestHostCannotWriteABundleAndARemovedOneCannotUseStaging(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	transport := &http.Transport{TLSClientConfig: cluster.BuildClientConfig("host0").TLS}
	defer transport.CloseIdleConnections()
	url := "https://" + cluster.Members[0].Address
	staging := controlv1connect.NewStagingServiceClient(&http.Client{Transport: transport}, url)
	_, err := staging.WriteBundle(t.Context(), connect.NewRequest(&controlv1.WriteBundleRequest{ProbeBytes: 1}))
	require.ErrorIs(t, errcode.FromConnect(err), errcode.PermissionDenied)
	_, err = host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "host0"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err = staging.Get(t.Context(), connect.NewRequest(&controlv1.GetRequest{}))
		return errors.Is(errcode.FromConnect(err), errcode.PermissionDenied)
	}, time.Minute, 10*time.Millisecond)
}
