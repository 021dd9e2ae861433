// Package pki issues and checks the certificates with which a cluster's processes authenticate each other.
//
// A certificate names a cluster, a role and a node, not an address, so a node may move and a connection may pass
// through a proxy or an address translation. Only a gateway's also has addresses, which its callers check.
package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// Role says which kind of process holds a certificate.
type Role string

// The roles of a cluster's nodes.
const (
	RoleServer  Role = "server"
	RoleHost    Role = "host"
	RoleGateway Role = "gateway"
)

// ListRoles returns every role.
func ListRoles() []Role { return []Role{RoleServer, RoleHost, RoleGateway} }

// Identity is what a certificate asserts about its holder.
type Identity struct {
	ClusterID string
	Role      Role
	Name      string
}

// maxNameLength is the limit of a common name in X.509.
const maxNameLength = 64

// A name is also used as a file name.
var namePattern = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// NewClusterID returns a random cluster id of 16 hexadecimal digits.
func NewClusterID() string {
	var id [8]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// ValidateName returns an error unless name can be a node's name.
func ValidateName(name string) error {
	if len(name) > maxNameLength || !namePattern.MatchString(name) {
		return errcode.InvalidArgument.Errorf(
			"node name %q: use 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

func (i Identity) validate() error {
	if !slices.Contains(ListRoles(), i.Role) {
		return errcode.InvalidArgument.Errorf("role %q: expected one of %q", i.Role, ListRoles())
	}
	return ValidateName(i.Name)
}

func (i Identity) encodeSubject() pkix.Name {
	return pkix.Name{
		Organization:       []string{i.ClusterID},
		OrganizationalUnit: []string{string(i.Role)},
		CommonName:         i.Name,
	}
}

func decodeIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	if len(subject.Organization) != 1 || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, errcode.PermissionDenied.Errorf(
			"certificate subject %q is not O=CLUSTER_ID,OU=ROLE,CN=NAME; issue one with `tine cluster issue`", subject)
	}
	identity := Identity{
		ClusterID: subject.Organization[0],
		Role:      Role(subject.OrganizationalUnit[0]),
		Name:      subject.CommonName,
	}
	if err := identity.validate(); err != nil {
		return Identity{}, errcode.PermissionDenied.Errorf("certificate subject %q: %w", subject, err)
	}
	return identity, nil
}

// GetPeerIdentity returns the identity of the other end of a connection.
// It is authenticated only if the connection used a configuration from Credentials. A nil state is rejected.
func GetPeerIdentity(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errcode.PermissionDenied.Errorf("the peer presented no certificate")
	}
	return decodeIdentity(state.PeerCertificates[0])
}
