package token

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

func newAuthority(t *testing.T) (*pki.Authority, *x509.CertPool) {
	authority, err := pki.NewAuthority("cluster")
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(authority.GetKeyPair().Leaf)
	return authority, pool
}

func TestTokenIsValidOnlyInItsClusterAndLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, pool := newAuthority(t)
		issued := &Claims{WritePatterns: []string{"a-*"}, UID: 1, GID: 2, MaxMountCount: new(uint64(0))}
		text, err := Issue(authority, issued, time.Hour)
		require.NoError(t, err)
		claims, err := Verify(text, pool, "cluster")
		require.NoError(t, err)
		require.Equal(t, issued.NewGrant().String(), claims.NewGrant().String())
		for _, given := range []string{text, issued.ID} {
			id, err := ParseID(given)
			require.NoError(t, err)
			require.Equal(t, issued.ID, id)
		}

		_, otherPool := newAuthority(t)
		claims, err = Verify(text, otherPool, "cluster")
		require.ErrorIs(t, err, errcode.PermissionDenied)
		require.Nil(t, claims)
		time.Sleep(time.Hour + time.Second)
		_, err = Verify(text, pool, "cluster")
		require.ErrorContains(t, err, "the token expired")
		claims, err = Verify(text, pool, "other")
		require.ErrorIs(t, err, errcode.PermissionDenied)
		require.Nil(t, claims)
	})
}

func TestOnlyTheCASignsTokens(t *testing.T) {
	authority, pool := newAuthority(t)
	claims := &Claims{WritePatterns: []string{"*"}, UID: 1, GID: 1}
	_, err := Issue(authority, claims, time.Hour)
	require.NoError(t, err)
	encoded, err := authority.Issue(pki.RoleHost, "host0", time.Hour)
	require.NoError(t, err)
	node, err := tls.X509KeyPair(encoded, encoded)
	require.NoError(t, err)
	caCertificate := authority.GetKeyPair().Leaf
	for name, signer := range map[string]struct {
		method      jwt.SigningMethod
		key         any
		certificate *x509.Certificate
	}{
		"a node":                         {jwt.SigningMethodES256, node.PrivateKey, node.Leaf},
		"a node with the CA's header":    {jwt.SigningMethodES256, node.PrivateKey, caCertificate},
		"no signature":                   {jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, caCertificate},
		"the certificate as an HMAC key": {jwt.SigningMethodHS256, caCertificate.Raw, caCertificate},
	} {
		unsigned := jwt.NewWithClaims(signer.method, claims)
		unsigned.Header["x5c"] = []string{base64.StdEncoding.EncodeToString(signer.certificate.Raw)}
		text, err := unsigned.SignedString(signer.key)
		require.NoError(t, err)
		verified, err := Verify(text, pool, "cluster")
		require.ErrorIs(t, err, errcode.PermissionDenied, name)
		require.Nil(t, verified, name)
	}
}

func TestIssueRejectsBadClaims(t *testing.T) {
	authority, _ := newAuthority(t)
	for _, claims := range []*Claims{
		{UID: 1, GID: 1}, {ReadPatterns: []string{"*"}, UID: 1}, {ReadPatterns: []string{"*"}, GID: 1},
		{ReadPatterns: []string{"a,b"}, UID: 1, GID: 1}, {ReadPatterns: []string{"a["}, UID: 1, GID: 1},
		{WritePatterns: []string{""}, UID: 1, GID: 1},
	} {
		_, err := Issue(authority, claims, time.Hour)
		require.ErrorIs(t, err, errcode.InvalidArgument, "%+v", claims)
	}
}
