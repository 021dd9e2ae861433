package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// DefaultValidity is the usual lifetime of a node's certificate.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 20 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates, so that a node whose clock is behind accepts a new one.
	maxClockSkew = 7 * 24 * time.Hour
)

// Authority is a cluster's certificate authority. Only the operator needs it; no node reads its key.
type Authority struct {
	pair tls.Certificate
}

// NewAuthority creates a certificate authority. A cluster has two while it rotates from one to the next.
func NewAuthority(clusterID string) (*Authority, error) {
	encoded, err := createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{Organization: []string{clusterID}, CommonName: "Tine cluster CA"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return DecodeAuthority(encoded)
}

// DecodeAuthority reverses Encode.
func DecodeAuthority(encoded []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("decode the CA's certificate and key: %w", err)
	}
	if !pair.Leaf.IsCA || len(pair.Leaf.Subject.Organization) != 1 {
		return nil, errcode.InvalidArgument.Errorf("certificate %q is not a cluster CA", pair.Leaf.Subject)
	}
	return &Authority{pair: pair}, nil
}

// Encode returns the authority's certificate and private key as PEM.
func (a *Authority) Encode() ([]byte, error) {
	return encodeKeyPair(a.pair.Leaf.Raw, a.pair.PrivateKey)
}

// EncodeCertificate returns the public certificate as PEM. A CA bundle is a concatenation of these.
func (a *Authority) EncodeCertificate() []byte { return encodeCertificate(a.pair.Leaf.Raw) }

// ClusterID returns the id of the cluster for which the authority signs.
func (a *Authority) ClusterID() string { return a.pair.Leaf.Subject.Organization[0] }

// Issue returns a node's new certificate and private key as PEM.
// They share a file so that one rename replaces both. addresses are the DNS names and IP addresses of a gateway.
func (a *Authority) Issue(role Role, name string, validity time.Duration, addresses ...string) ([]byte, error) {
	identity := Identity{ClusterID: a.ClusterID(), Role: role, Name: name}
	if err := identity.validate(); err != nil {
		return nil, err
	}
	if validity <= 0 {
		return nil, errcode.InvalidArgument.Errorf("certificate validity %s: expected a positive duration", validity)
	}
	template := &x509.Certificate{
		Subject:     identity.encodeSubject(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, address := range addresses {
		if ip := net.ParseIP(address); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if namePattern.MatchString(strings.TrimPrefix(address, "*.")) {
			template.DNSNames = append(template.DNSNames, address)
		} else {
			return nil, errcode.InvalidArgument.Errorf(
				"address %q: expected a DNS name or an IP address, with no scheme or port", address)
		}
	}
	return createKeyPair(template, validity, &a.pair)
}

// ListAddresses returns the addresses with which Issue has made keyPairPEM.
func ListAddresses(keyPairPEM []byte) ([]string, error) {
	pair, err := tls.X509KeyPair(keyPairPEM, keyPairPEM)
	if err != nil {
		return nil, err
	}
	addresses := pair.Leaf.DNSNames
	for _, ip := range pair.Leaf.IPAddresses {
		addresses = append(addresses, ip.String())
	}
	return addresses, nil
}

// GetKeyPair returns the authority's certificate and key, which also sign tokens.
func (a *Authority) GetKeyPair() tls.Certificate { return a.pair }

// createKeyPair generates a key and certifies it. With no issuer the certificate is self-signed.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate a key: %w", err)
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	template.NotAfter = time.Now().Add(validity)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject, err)
	}
	return encodeKeyPair(der, key)
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodeKeyPair(certificateDER []byte, key any) ([]byte, error) {
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode a private key: %w", err)
	}
	return append(
		encodeCertificate(certificateDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...,
	), nil
}
