package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// reloadInterval bounds how often handshakes read the files again.
const reloadInterval = time.Second

// maxVerifiedCount exceeds the number of peers of any node.
const maxVerifiedCount = 1 << 14

// Credentials are one node's certificate, key and trusted authorities. They are safe for concurrent use.
//
// Credentials from Load follow their files: a handshake uses what they held at most a second earlier.
// NewClientConnection and NewServerConnection also check established connections.
type Credentials struct {
	identity        Identity
	bundlePath      string
	certificatePath string
	// fallbackPath, unless empty, holds a copy of current for the next process.
	fallbackPath string
	logger       *slog.Logger

	mutex    sync.Mutex
	current  *material
	loadedAt time.Time
}

// material is one immutable version of the files.
type material struct {
	bundlePEM   []byte
	keyPairPEM  []byte
	identity    Identity
	keyPair     tls.Certificate
	authorities *x509.CertPool
	// verifiedUntil holds the expiry of each verified chain, by the SHA-256 of its leaf.
	verifiedUntil *lru.Cache[[sha256.Size]byte, time.Time]
}

// Load reads a bundle of CA certificates, and a file with a node's certificate and key. The logger may be nil.
func Load(bundlePath, certificatePath string, logger *slog.Logger) (*Credentials, error) {
	return LoadWithFallback(bundlePath, certificatePath, "", logger)
}

// LoadWithFallback is Load for a process that replaces another. It keeps the last usable version of the files at
// fallbackPath, private key included, and starts from that if the files are unusable.
func LoadWithFallback(bundlePath, certificatePath, fallbackPath string, logger *slog.Logger) (*Credentials, error) {
	if logger == nil {
		logger = slog.Default()
	}
	credentials := &Credentials{
		bundlePath:      bundlePath,
		certificatePath: certificatePath,
		logger:          logger,
		fallbackPath:    fallbackPath,
		current:         readFallback(fallbackPath),
	}
	if credentials.current == nil {
		if err := credentials.reload(); err != nil {
			return nil, err
		}
	}
	credentials.identity = credentials.getMaterial().identity
	return credentials, nil
}

// Decode returns credentials that never change, from the contents of the files that Load reads.
func Decode(bundlePEM, keyPairPEM []byte) (*Credentials, error) {
	decoded, err := decodeMaterial(bundlePEM, keyPairPEM)
	if err != nil {
		return nil, err
	}
	return &Credentials{identity: decoded.identity, current: decoded}, nil
}

// Identity returns the node's own identity, which a reload never changes.
func (c *Credentials) Identity() Identity { return c.identity }

// GetExpiry returns the time at which the node's current certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.getMaterial().keyPair.Leaf.NotAfter }

// getMaterial returns the newest usable version of the files, so that a failed rotation causes no outage.
func (c *Credentials) getMaterial() *material {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.certificatePath == "" || time.Since(c.loadedAt) < reloadInterval {
		return c.current
	}
	previous := c.current
	if err := c.reload(); err != nil {
		c.logger.Error("keeping the previous certificates", "error", err)
	} else if c.current != previous {
		c.logger.Info("reloaded certificates", "expires_at", c.current.keyPair.Leaf.NotAfter)
	}
	return c.current
}

// reload replaces c.current, which may be nil, unless the files are unusable.
func (c *Credentials) reload() error {
	c.loadedAt = time.Now()
	loaded, err := c.readFiles()
	switch {
	case err != nil || loaded == c.current:
		return err
	case c.current == nil:
	case loaded.identity != c.current.identity:
		return fmt.Errorf("%s is for %v, expected %v", c.certificatePath, loaded.identity, c.current.identity)
	case loaded.isExpired() && !c.current.isExpired():
		return fmt.Errorf("certificate %s expired at %s", c.certificatePath, loaded.keyPair.Leaf.NotAfter)
	}
	c.current = loaded
	if err := writeFallback(c.fallbackPath, loaded); err != nil {
		c.logger.Warn("cannot keep the certificates for the next process", "error", err)
	}
	return nil
}

func (m *material) isExpired() bool { return time.Now().After(m.keyPair.Leaf.NotAfter) }

func (c *Credentials) readFiles() (*material, error) {
	bundlePEM, err := os.ReadFile(c.bundlePath)
	if err != nil {
		return nil, fmt.Errorf("read the CA bundle that `tine cluster init` writes: %w", err)
	}
	keyPairPEM, err := os.ReadFile(c.certificatePath)
	if err != nil {
		return nil, fmt.Errorf("read the node certificate that `tine cluster issue` writes: %w", err)
	}
	if c.current != nil && bytes.Equal(bundlePEM, c.current.bundlePEM) &&
		bytes.Equal(keyPairPEM, c.current.keyPairPEM) {
		return c.current, nil
	}
	decoded, err := decodeMaterial(bundlePEM, keyPairPEM)
	if err != nil {
		return nil, fmt.Errorf("certificate %s with CA bundle %s: %w", c.certificatePath, c.bundlePath, err)
	}
	return decoded, nil
}

func decodeMaterial(bundlePEM, keyPairPEM []byte) (*material, error) {
	decoded := &material{bundlePEM: bundlePEM, keyPairPEM: keyPairPEM, authorities: x509.NewCertPool()}
	if !decoded.authorities.AppendCertsFromPEM(bundlePEM) {
		return nil, errcode.InvalidArgument.Errorf("the CA bundle holds no PEM certificate")
	}
	var err error
	decoded.verifiedUntil, err = lru.New[[sha256.Size]byte, time.Time](maxVerifiedCount)
	if err != nil {
		return nil, err
	}
	decoded.keyPair, err = tls.X509KeyPair(keyPairPEM, keyPairPEM)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("expected a PEM certificate and its private key: %w", err)
	}
	// Only peers check the expiry: a host with an expired certificate must still restart and serve its mounts.
	decoded.identity, err = decoded.verifyCertificate(
		decoded.keyPair.Leaf, decoded.keyPair.Leaf.NotBefore.Add(maxClockSkew),
	)
	if err != nil {
		return nil, err
	}
	return decoded, nil
}

func (m *material) verifyCertificate(certificate *x509.Certificate, now time.Time) (Identity, error) {
	digest := sha256.Sum256(certificate.Raw)
	if expiry, _ := m.verifiedUntil.Get(digest); now.Before(expiry) && now.After(certificate.NotBefore) {
		return decodeIdentity(certificate)
	}
	options := x509.VerifyOptions{
		Roots:       m.authorities,
		CurrentTime: now,
		KeyUsages:   []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	}
	chains, err := certificate.Verify(options)
	if err != nil {
		return Identity{}, errcode.PermissionDenied.Errorf("certificate %q: %w", certificate.Subject, err)
	}
	earliest := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	m.verifiedUntil.Add(digest, earliest.NotAfter)
	return decodeIdentity(certificate)
}
