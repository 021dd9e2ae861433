package pki

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// NewServerConfig returns the configuration of a listener that accepts this cluster's nodes of the given roles.
// The caller may set NextProtos.
func (c *Credentials) NewServerConfig(clientRoles ...Role) *tls.Config {
	config := c.newConfig(clientRoles)
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection checks it.
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &c.getMaterial().keyPair, nil
	}
	return config
}

// NewClientConfig returns the configuration of a dialer that accepts this cluster's nodes of one role, at any address.
// The caller may set NextProtos.
func (c *Credentials) NewClientConfig(serverRole Role) *tls.Config {
	config := c.newConfig([]Role{serverRole})
	config.InsecureSkipVerify = true // VerifyConnection checks the CA and the role in place of a host name.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.getMaterial().keyPair, nil
	}
	return config
}

func (c *Credentials) newConfig(peerRoles []Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Hosts handshake with hundreds of peers when a storm starts.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A resumed session would present the certificate from before a rotation.
		SessionTicketsDisabled: true,
		VerifyConnection:       func(state tls.ConnectionState) error { return c.verifyPeer(state, peerRoles) },
	}
}

func (c *Credentials) verifyPeer(state tls.ConnectionState, roles []Role) error {
	if len(state.PeerCertificates) == 0 {
		return errcode.PermissionDenied.Errorf("the peer presented no certificate")
	}
	peer, err := c.getMaterial().verifyCertificate(state.PeerCertificates[0], time.Now())
	switch {
	case err != nil:
		return err
	case peer.ClusterID != c.identity.ClusterID:
		return errcode.PermissionDenied.Errorf(
			"peer %q belongs to cluster %s, expected %s", peer.Name, peer.ClusterID, c.identity.ClusterID,
		)
	case !slices.Contains(roles, peer.Role):
		return errcode.PermissionDenied.Errorf("peer %q has role %s, expected one of %v", peer.Name, peer.Role, roles)
	}
	return nil
}

// NewPublicServerConfig returns the configuration of a listener whose clients have no certificate. It presents the
// chain and key in the PEM file at path, and follows that file, or else the node's own certificate if path is empty.
func (c *Credentials) NewPublicServerConfig(path string) (*tls.Config, error) {
	config := &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.getMaterial().keyPair, nil },
	}
	if path == "" {
		return config, nil
	}
	first, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("%s: expected a PEM certificate chain and its key: %w", path, err)
	}
	var current atomic.Pointer[tls.Certificate]
	current.Store(&first)
	reloads := &rate.Sometimes{Interval: reloadInterval}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reloads.Do(func() {
			if pair, err := tls.LoadX509KeyPair(path, path); err == nil {
				current.Store(&pair)
			} else {
				c.logger.Error("keeping the previous public certificate", "path", path, "error", err)
			}
		})
		return current.Load(), nil
	}
	return config, nil
}

// GetAuthorities returns the CAs that the node trusts now. The result is the same pointer until the files change.
func (c *Credentials) GetAuthorities() *x509.CertPool { return c.getMaterial().authorities }
