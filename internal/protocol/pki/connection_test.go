package pki_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
)

func TestConnectionClosesWhenThePeersAuthorityIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous := pkitest.NewCluster(t)
		next, err := pki.NewAuthority(previous.ClusterID())
		require.NoError(t, err)
		keyPair, err := next.Issue(pki.RoleServer, "server0", pki.DefaultValidity)
		require.NoError(t, err)
		bundlePath := filepath.Join(t.TempDir(), "ca")
		keyPairPath := filepath.Join(t.TempDir(), "server")
		bothAuthorities := slices.Concat(previous.EncodeCertificate(), next.EncodeCertificate())
		require.NoError(t, os.WriteFile(bundlePath, bothAuthorities, 0o600))
		require.NoError(t, os.WriteFile(keyPairPath, keyPair, 0o600))
		server, err := pki.Load(bundlePath, keyPairPath, slog.New(slog.DiscardHandler))
		require.NoError(t, err)

		clientEnd, serverEnd := net.Pipe()
		clientConfig := previous.NewCredentials(pki.RoleHost, "host0").NewClientConfig(pki.RoleServer)
		clientConfig.VerifyConnection = nil
		client := tls.Client(clientEnd, clientConfig)
		defer clientEnd.Close()
		accepted := pki.NewServerConnection(serverEnd, server.NewServerConfig(pki.RoleHost))
		go func() { _, _ = io.Copy(io.Discard, accepted) }()
		require.NoError(t, client.Handshake())
		time.Sleep(time.Minute)
		_, err = client.Write([]byte("accepted"))
		require.NoError(t, err)

		require.NoError(t, os.WriteFile(bundlePath, next.EncodeCertificate(), 0o600))
		time.Sleep(3 * time.Second)
		_, err = client.Write([]byte("rejected"))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
