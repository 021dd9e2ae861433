package provision

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

func TestGatewayKeepsItsAddressesAndGetsNoStoreSetting(t *testing.T) {
	servers := []string{"server0=10.0.0.1:7400"}
	directory, err := Init(t.TempDir(), map[pki.Role]config.Values{
		pki.RoleHost: {"servers": servers, "store-bucket": "bucket"},
	})
	require.NoError(t, err)
	require.NoError(t, directory.SetStoreCredentials([]byte("secret")))
	_, err = directory.Issue(pki.RoleGateway, "gateway0", time.Hour, "https://tine.example.com")
	require.ErrorIs(t, err, errcode.InvalidArgument)
	node, err := directory.Issue(pki.RoleGateway, "gateway0", time.Hour, "tine.example.com", "10.0.0.9")
	require.NoError(t, err)
	_, err = directory.RenewAll(time.Hour)
	require.NoError(t, err)

	keyPair, err := os.ReadFile(node.GetCertificatePath())
	require.NoError(t, err)
	addresses, err := pki.ListAddresses(keyPair)
	require.NoError(t, err)
	require.Equal(t, []string{"tine.example.com", "10.0.0.9"}, addresses)
	settings, err := config.LoadNode(pki.RoleGateway, node.GetConfigPath())
	require.NoError(t, err)
	require.Equal(t, servers, settings.Servers)
	require.NoFileExists(t, filepath.Join(node.Directory, StoreCredentialsFileName))
}
