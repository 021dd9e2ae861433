package provision_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

func createCluster(t *testing.T) (string, *provision.Directory, provision.Node) {
	path := t.TempDir()
	directory, err := provision.Init(path, map[pki.Role]config.Values{pki.RoleHost: {"store-bucket": "packs"}})
	require.NoError(t, err)
	node, err := directory.Issue(pki.RoleHost, "host0", time.Hour)
	require.NoError(t, err)
	return path, directory, node
}

// readCredentials returns the credentials that the node's files hold now; they do not follow later changes.
func readCredentials(t *testing.T, node provision.Node) *pki.Credentials {
	bundle, err := os.ReadFile(node.GetBundlePath())
	require.NoError(t, err)
	keyPair, err := os.ReadFile(node.GetCertificatePath())
	require.NoError(t, err)
	credentials, err := pki.Decode(bundle, keyPair)
	require.NoError(t, err)
	return credentials
}

func verifyPeer(t *testing.T, verifier, peer *pki.Credentials) error {
	keyPair, err := peer.NewServerConfig().GetCertificate(nil)
	require.NoError(t, err)
	return verifier.NewClientConfig(pki.RoleHost).VerifyConnection(tls.ConnectionState{
		PeerCertificates: []*x509.Certificate{keyPair.Leaf},
	})
}

func TestConsecutiveRotationStepsTrustEachOther(t *testing.T) {
	_, directory, node := createCluster(t)
	original := readCredentials(t, node)
	previous := original
	switchAuthority := func() error { return directory.SwitchAuthority(time.Hour) }
	for index, step := range []func() error{
		directory.TrustNextAuthority, directory.TrustNextAuthority, switchAuthority, directory.RetirePreviousAuthority,
	} {
		require.NoError(t, step())
		current := readCredentials(t, node)
		require.NoError(t, verifyPeer(t, previous, current), "step %d", index)
		require.NoError(t, verifyPeer(t, current, previous), "step %d", index)
		previous = current
	}
	require.ErrorContains(t, verifyPeer(t, previous, original), "unknown authority")
}

func TestRotationRejectsStepsOutOfOrder(t *testing.T) {
	_, directory, _ := createCluster(t)
	require.ErrorIs(t, directory.SwitchAuthority(time.Hour), errcode.FailedPrecondition)
	require.NoError(t, directory.TrustNextAuthority())
	require.ErrorIs(t, directory.RetirePreviousAuthority(), errcode.FailedPrecondition)
	require.NoError(t, directory.SwitchAuthority(time.Hour))
	require.ErrorIs(t, directory.TrustNextAuthority(), errcode.FailedPrecondition)
}

func TestInitNeverReplacesCluster(t *testing.T) {
	path, directory, _ := createCluster(t)
	_, err := provision.Init(path, nil)
	require.ErrorIs(t, err, errcode.AlreadyExists)
	reopened, err := provision.Open(path)
	require.NoError(t, err)
	require.Equal(t, directory.ClusterID(), reopened.ClusterID())
}

func TestRenewalKeepsEditedConfigurationAndHidesKey(t *testing.T) {
	_, directory, node := createCluster(t)
	require.NoError(t, os.WriteFile(node.GetConfigPath(), []byte("# edited"), 0o600))
	_, err := directory.RenewAll(48 * time.Hour)
	require.NoError(t, err)
	require.Greater(t, time.Until(readCredentials(t, node).GetExpiry()), 24*time.Hour)
	content, err := os.ReadFile(node.GetConfigPath())
	require.NoError(t, err)
	require.Equal(t, "# edited", string(content))
	info, err := os.Stat(node.GetCertificatePath())
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
