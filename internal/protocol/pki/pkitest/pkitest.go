// Package pkitest makes in-memory credentials for tests.
package pkitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// Cluster issues credentials that trust each other, and no other Cluster's.
type Cluster struct {
	*pki.Authority
	t testing.TB
}

// NewCluster returns a cluster with a random id.
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	authority, err := pki.NewAuthority(pki.NewClusterID())
	require.NoError(t, err)
	return &Cluster{Authority: authority, t: t}
}

// NewCredentials returns the credentials of a new node.
func (c *Cluster) NewCredentials(role pki.Role, name string) *pki.Credentials {
	c.t.Helper()
	keyPair, err := c.Issue(role, name, pki.DefaultValidity)
	require.NoError(c.t, err)
	credentials, err := pki.Decode(c.EncodeCertificate(), keyPair)
	require.NoError(c.t, err)
	return credentials
}
