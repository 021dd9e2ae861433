// Package token issues and verifies the bearer tokens of a gateway's callers.
//
// A token is a JSON Web Token (RFC 7519) that the cluster's CA signs with ES256. Its header has the CA's certificate as
// "x5c". A gateway accepts that key only if its own CA bundle does, so tokens follow a rotation of the CA with no key
// of their own. A client may take the certificate as its trust in the gateway, and so needs only a URL and a token.
package token

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	// DefaultLifetime is how long a token is valid unless its issuer says otherwise.
	DefaultLifetime = 30 * 24 * time.Hour
	// DefaultUID is that of the user nobody.
	DefaultUID = 65534

	// These keep a token below the 8 KiB that most proxies allow a header.
	maxPatternBytes  = 3 << 10
	maxPatternCount  = 64
	maxPatternLength = 128
	maxNameLength    = 128
)

var idPattern = lazyregexp.New(`^[A-Z2-7]{26}$`)

// Claims is the payload of a token. Its audience is the cluster's id, and its subject a name for the audit log.
type Claims struct {
	jwt.RegisteredClaims
	ReadPatterns      []string `json:"read,omitempty"`
	WritePatterns     []string `json:"write,omitempty"`
	UID               uint32   `json:"uid"`
	GID               uint32   `json:"gid"`
	MaxMountCount     *uint64  `json:"max_mounts,omitempty"`
	MaxWorkspaceCount *uint64  `json:"max_workspaces,omitempty"`
}

// Validate implements jwt.ClaimsValidator.
func (c *Claims) Validate() error {
	patterns := slices.Concat(c.ReadPatterns, c.WritePatterns)
	byteCount := 0
	for _, pattern := range patterns {
		if err := access.CheckPattern(pattern, maxPatternLength); err != nil {
			return err
		}
		byteCount += len(pattern)
	}
	switch {
	case len(patterns) == 0:
		return errcode.InvalidArgument.Errorf("a token needs at least one pattern to read or write")
	case len(patterns) > maxPatternCount, byteCount > maxPatternBytes:
		return errcode.InvalidArgument.Errorf("the token has %d patterns of %d bytes; the limits are %d and %d",
			len(patterns), byteCount, maxPatternCount, maxPatternBytes)
	case min(c.UID, c.GID) == 0, max(c.UID, c.GID) == math.MaxUint32:
		return errcode.InvalidArgument.Errorf("uid %d and gid %d: a token cannot act as root; use ids from 1 to %d",
			c.UID, c.GID, math.MaxUint32-1)
	case len(c.Subject) > maxNameLength:
		return errcode.InvalidArgument.Errorf("the token's name has %d bytes; the limit is %d",
			len(c.Subject), maxNameLength)
	case !idPattern.MatchString(c.ID):
		return errcode.InvalidArgument.Errorf("token id %.100q: expected 26 digits of base32", c.ID)
	}
	return nil
}

// NewGrant returns what the claims allow.
func (c *Claims) NewGrant() *controlv1.Grant {
	return &controlv1.Grant{
		TokenId: c.ID, TokenName: c.Subject, ReadPatterns: c.ReadPatterns, WritePatterns: c.WritePatterns,
		Uid: c.UID, Gid: c.GID, MaxMountCount: c.MaxMountCount, MaxWorkspaceCount: c.MaxWorkspaceCount,
	}
}

// Issue gives claims an id, an audience and the times, and returns them as a token.
func Issue(authority *pki.Authority, claims *Claims, lifetime time.Duration) (string, error) {
	if lifetime <= 0 {
		return "", errcode.InvalidArgument.Errorf("token lifetime %s: expected a positive duration", lifetime)
	}
	now := time.Now()
	claims.ID = rand.Text()[:access.TokenIDLength]
	claims.Audience = []string{authority.ClusterID()}
	claims.IssuedAt = jwt.NewNumericDate(now)
	// The claim has whole seconds, and is rounded down.
	claims.ExpiresAt = jwt.NewNumericDate(now.Add(lifetime).Add(time.Second - 1))
	if err := claims.Validate(); err != nil {
		return "", err
	}
	pair := authority.GetKeyPair()
	unsigned := jwt.NewWithClaims(jwt.SigningMethodES256, claims)
	unsigned.Header["x5c"] = []string{base64.StdEncoding.EncodeToString(pair.Leaf.Raw)}
	return unsigned.SignedString(pair.PrivateKey)
}

// Verify returns the claims of a token that one of authorities has signed for clusterID, and that has not expired.
// If it has only expired, the claims come with the error.
func Verify(text string, authorities *x509.CertPool, clusterID string) (*Claims, error) {
	claims := &Claims{}
	findKey := func(unverified *jwt.Token) (any, error) { return findSigningKey(unverified, authorities) }
	_, err := jwt.ParseWithClaims(text, claims, findKey, jwt.WithValidMethods([]string{jwt.SigningMethodES256.Alg()}),
		jwt.WithAudience(clusterID), jwt.WithExpirationRequired(), jwt.WithStrictDecoding())
	if errors.Is(err, jwt.ErrTokenExpired) && slices.Contains(claims.Audience, clusterID) {
		return claims, NewExpiryError(claims)
	} else if err != nil {
		return nil, errcode.PermissionDenied.Errorf(
			"the token is not one that `tine token create` made for this cluster: %.300s", err.Error())
	}
	return claims, nil
}

// NewExpiryError returns the error of a token that has expired.
func NewExpiryError(claims *Claims) error {
	return errcode.PermissionDenied.Errorf("the token expired at %s; get another from `tine token create`",
		claims.ExpiresAt.UTC().Format(time.RFC3339))
}

// findSigningKey returns the key of the token's certificate, if that is itself one of authorities. A node's
// certificate, which also verifies, has a longer chain.
func findSigningKey(unverified *jwt.Token, authorities *x509.CertPool) (any, error) {
	chain, _ := unverified.Header["x5c"].([]any)
	if len(chain) != 1 {
		return nil, errors.New("its header has no certificate")
	}
	text, _ := chain[0].(string)
	der, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: authorities})
	if err != nil || len(chains[0]) != 1 {
		return nil, errors.New("the gateway does not trust its signer, which may be a retired CA")
	}
	return certificate.PublicKey, nil
}

// ParseID returns text if that is a token's id, and otherwise the id in the token text, which it does not verify.
func ParseID(text string) (string, error) {
	claims := &Claims{RegisteredClaims: jwt.RegisteredClaims{ID: text}}
	if !idPattern.MatchString(text) {
		_, _, _ = jwt.NewParser().ParseUnverified(text, claims) // The id stays invalid after an error.
	}
	if !idPattern.MatchString(claims.ID) {
		return "", errcode.InvalidArgument.Errorf("expected a token, or the id that `tine token create --json` printed")
	}
	return claims.ID, nil
}
