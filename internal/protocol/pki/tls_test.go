package pki_test

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
)

// runHandshake connects the two configurations and returns the identity that the listening side saw.
func runHandshake(clientConfig, serverConfig *tls.Config) (pki.Identity, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return pki.Identity{}, err
	}
	defer listener.Close()
	clientEnd, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return pki.Identity{}, err
	}
	defer clientEnd.Close()
	serverEnd, err := listener.Accept()
	if err != nil {
		return pki.Identity{}, err
	}
	defer serverEnd.Close()
	clientResult := make(chan error)
	go func() { clientResult <- tls.Client(clientEnd, clientConfig).Handshake() }()
	server := tls.Server(serverEnd, serverConfig)
	if err := errors.Join(server.Handshake(), <-clientResult); err != nil {
		return pki.Identity{}, err
	}
	state := server.ConnectionState()
	return pki.GetPeerIdentity(&state)
}

func connectHost(host, server *pki.Credentials) (pki.Identity, error) {
	return runHandshake(host.NewClientConfig(pki.RoleServer), server.NewServerConfig(pki.RoleHost))
}

func TestHandshakeReportsPeerIdentity(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	identity, err := connectHost(
		cluster.NewCredentials(pki.RoleHost, "host7"), cluster.NewCredentials(pki.RoleServer, "server0"),
	)
	require.NoError(t, err)
	require.Equal(t, pki.Identity{ClusterID: cluster.ClusterID(), Role: pki.RoleHost, Name: "host7"}, identity)
}

func TestListenerRejectsUnauthorizedClients(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	server := cluster.NewCredentials(pki.RoleServer, "server0")
	foreignConfig := pkitest.NewCluster(t).NewCredentials(pki.RoleHost, "host0").NewClientConfig(pki.RoleServer)
	foreignConfig.VerifyConnection = nil
	for expected, clientConfig := range map[string]*tls.Config{
		"has role server":              server.NewClientConfig(pki.RoleServer),
		"unknown authority":            foreignConfig,
		"didn't provide a certificate": {InsecureSkipVerify: true},
	} {
		_, err := runHandshake(clientConfig, server.NewServerConfig(pki.RoleHost))
		require.ErrorContains(t, err, expected)
	}
}

func TestDialerRejectsWrongRoleAndCluster(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	other := pkitest.NewCluster(t)
	keyPair, err := cluster.Issue(pki.RoleHost, "host0", time.Hour)
	require.NoError(t, err)
	host, err := pki.Decode(slices.Concat(cluster.EncodeCertificate(), other.EncodeCertificate()), keyPair)
	require.NoError(t, err)
	for expected, server := range map[string]*pki.Credentials{
		"has role host":      cluster.NewCredentials(pki.RoleHost, "host1"),
		"belongs to cluster": other.NewCredentials(pki.RoleServer, "server0"),
	} {
		_, err := connectHost(host, server)
		require.ErrorContains(t, err, expected)
	}
}

func TestExpiredCertificateLoadsButIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := pkitest.NewCluster(t)
		keyPair, err := cluster.Issue(pki.RoleHost, "host0", time.Hour)
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		host, err := pki.Decode(cluster.EncodeCertificate(), keyPair)
		require.NoError(t, err)
		_, err = connectHost(host, cluster.NewCredentials(pki.RoleServer, "server0"))
		require.ErrorContains(t, err, "expired")
	})
}

func TestAuthorityRotatesWithoutDowntime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		writeFile := func(name string, content []byte) string {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
			return filepath.Join(directory, name)
		}
		issueFile := func(authority *pki.Authority, role pki.Role) string {
			keyPair, err := authority.Issue(role, "node", pki.DefaultValidity)
			require.NoError(t, err)
			return writeFile(string(role), keyPair)
		}
		previous := pkitest.NewCluster(t)
		next, err := pki.NewAuthority(previous.ClusterID())
		require.NoError(t, err)
		bundlePath := writeFile("ca", previous.EncodeCertificate())
		host, err := pki.Load(bundlePath, issueFile(previous.Authority, pki.RoleHost), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		server, err := pki.Load(
			bundlePath, issueFile(previous.Authority, pki.RoleServer), slog.New(slog.DiscardHandler),
		)
		require.NoError(t, err)

		for index, step := range []func(){
			func() { writeFile("ca", slices.Concat(previous.EncodeCertificate(), next.EncodeCertificate())) },
			func() { writeFile("host", []byte("truncated")) },
			func() { issueFile(next, pki.RoleHost) },
			func() { issueFile(next, pki.RoleServer) },
			func() { writeFile("ca", next.EncodeCertificate()) },
		} {
			step()
			time.Sleep(time.Second)
			_, err := connectHost(host, server)
			require.NoError(t, err, "step %d", index)
		}
		staleConfig := previous.NewCredentials(pki.RoleHost, "node").NewClientConfig(pki.RoleServer)
		staleConfig.VerifyConnection = nil
		_, err = runHandshake(staleConfig, server.NewServerConfig(pki.RoleHost))
		require.ErrorContains(t, err, "unknown authority")
	})
}

func TestIssueRejectsInvalidNames(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	for _, name := range []string{"", "..", "a/b", "a b", "a\n"} {
		_, err := cluster.Issue(pki.RoleHost, name, time.Hour)
		require.ErrorIs(t, err, errcode.InvalidArgument, "name %q", name)
	}
}

func BenchmarkHandshake(b *testing.B) {
	cluster := pkitest.NewCluster(b)
	for _, curve := range []tls.CurveID{tls.X25519, tls.X25519MLKEM768} {
		clientConfig := cluster.NewCredentials(pki.RoleHost, "host0").NewClientConfig(pki.RoleHost)
		serverConfig := cluster.NewCredentials(pki.RoleHost, "host1").NewServerConfig(pki.RoleHost)
		clientConfig.CurvePreferences = []tls.CurveID{curve}
		serverConfig.CurvePreferences = []tls.CurveID{curve}
		b.Run(curve.String(), func(b *testing.B) {
			for b.Loop() {
				_, err := runHandshake(clientConfig, serverConfig)
				require.NoError(b, err)
			}
		})
	}
}
