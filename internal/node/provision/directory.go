// Package provision keeps the operator's cluster directory, from which each node gets its files:
//
//	ca-key.pem               the CA that signs; no node gets it
//	ca-next-key.pem          its successor, during a rotation
//	ca.pem                   the CAs that nodes trust
//	server.toml, host.toml   the configuration that a new node starts with
//	gateway.toml             the same for a gateway; the first one's certificate creates it
//	store-credentials        optional: the object store's credentials, of which each server and host gets a copy
//	nodes/NAME/              ca.pem, ROLE.pem and ROLE.toml: the contents of that node's /etc/tine
//	nodes/NAME/ROLE.removed  the cluster has removed that node, so it gets no further secret
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	authorityFileName     = "ca-key.pem"
	nextAuthorityFileName = "ca-next-key.pem"
	bundleFileName        = "ca.pem"
)

// Directory is an open cluster directory.
type Directory struct {
	path      string
	authority *pki.Authority
}

// Node names the files of one node.
type Node struct {
	Name      string   `json:"name"`
	Role      pki.Role `json:"role"`
	Directory string   `json:"directory"`
}

// GetConfigPath returns the path of the node's configuration file.
func (n Node) GetConfigPath() string { return filepath.Join(n.Directory, string(n.Role)+".toml") }

// GetCertificatePath returns the path of the node's certificate and key.
func (n Node) GetCertificatePath() string { return filepath.Join(n.Directory, string(n.Role)+".pem") }

// GetBundlePath returns the path of the node's copy of the trusted CAs.
func (n Node) GetBundlePath() string { return filepath.Join(n.Directory, bundleFileName) }

func (n Node) getRemovalPath() string { return filepath.Join(n.Directory, string(n.Role)+".removed") }

func (n Node) isRemoved() bool {
	_, err := os.Lstat(n.getRemovalPath())
	return err == nil
}

// MarkRemoved keeps later renewals and rotations from those of the nodes names that the directory has.
func (d *Directory) MarkRemoved(role pki.Role, names []string) error {
	nodes, err := d.ListNodes()
	for _, node := range nodes {
		if node.Role == role && slices.Contains(names, node.Name) {
			err = errors.Join(err, renameio.WriteFile(node.getRemovalPath(), nil, 0o644))
		}
	}
	return err
}

// Init creates a cluster with a new id in path. It never replaces a cluster.
// settings holds the configuration that all nodes of a role share.
func Init(path string, settings map[pki.Role]config.Values) (*Directory, error) {
	for _, name := range []string{authorityFileName, bundleFileName, "server.toml", "host.toml", "nodes"} {
		if _, err := os.Lstat(filepath.Join(path, name)); err == nil {
			return nil, errcode.AlreadyExists.Errorf(
				"%s already holds %s; choose another directory for a new cluster, "+
					"or add nodes with `tine cluster issue`",
				path, name,
			)
		}
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(pki.NewClusterID())
	if err != nil {
		return nil, err
	}
	directory := &Directory{path: path, authority: authority}
	for role, shared := range settings {
		values := config.Values{"ca-file": bundleFileName, "certificate-file": string(role) + ".pem"}
		maps.Copy(values, shared)
		content, err := values.Encode()
		if err != nil {
			return nil, err
		}
		if err := renameio.WriteFile(filepath.Join(path, string(role)+".toml"), content, 0o644); err != nil {
			return nil, err
		}
	}
	if err := directory.writeBundle(authority); err != nil {
		return nil, err
	}
	return directory, writeAuthority(filepath.Join(path, authorityFileName), authority)
}

// Open opens a directory that Init created.
func Open(path string) (*Directory, error) {
	authority, err := readAuthority(filepath.Join(path, authorityFileName))
	if err != nil {
		return nil, fmt.Errorf("expected --dir to name the directory that `tine cluster init` created: %w", err)
	}
	return &Directory{path: path, authority: authority}, nil
}

// ClusterID returns the cluster's id.
func (d *Directory) ClusterID() string { return d.authority.ClusterID() }

// Issue gives a node a new certificate. A new node also gets its role's configuration; an existing one keeps its own.
// addresses are those at which callers reach a gateway. They default to those of its last certificate, or its name.
func (d *Directory) Issue(role pki.Role, name string, validity time.Duration, addresses ...string) (Node, error) {
	node := Node{Name: name, Role: role, Directory: filepath.Join(d.path, "nodes", name)}
	if role == pki.RoleGateway {
		var err error
		if addresses, err = d.prepareGateway(node, addresses); err != nil {
			return Node{}, err
		}
	} else if len(addresses) > 0 {
		return Node{}, errcode.InvalidArgument.Errorf("only a gateway's certificate has addresses, not a %s's", role)
	}
	keyPair, err := d.authority.Issue(role, name, validity, addresses...)
	if err != nil {
		return Node{}, err
	}
	if err := os.MkdirAll(node.Directory, 0o755); err != nil {
		return Node{}, err
	}
	if _, err := os.Stat(node.GetConfigPath()); errors.Is(err, fs.ErrNotExist) {
		if err := d.copyToNode(node.GetConfigPath()); err != nil {
			return Node{}, err
		}
	}
	if err := d.copyToNode(node.GetBundlePath()); err != nil {
		return Node{}, err
	}
	if err := d.copyStoreCredentials(node); err != nil {
		return Node{}, err
	}
	return node, renameio.WriteFile(node.GetCertificatePath(), keyPair, 0o600)
}

// ListNodes returns the nodes that have a certificate and are not removed. A machine appears once for each of its
// roles.
func (d *Directory) ListNodes() ([]Node, error) {
	entries, err := os.ReadDir(filepath.Join(d.path, "nodes"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var nodes []Node
	for _, entry := range entries {
		for _, role := range pki.ListRoles() {
			node := Node{Name: entry.Name(), Role: role, Directory: filepath.Join(d.path, "nodes", entry.Name())}
			if _, err := os.Stat(node.GetCertificatePath()); err == nil && !node.isRemoved() {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes, nil
}

// RenewAll gives every node a new certificate.
func (d *Directory) RenewAll(validity time.Duration) ([]Node, error) {
	nodes, err := d.ListNodes()
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if _, err := d.Issue(node.Role, node.Name, validity); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// copyToNode fills nodePath from the cluster directory's file of the same name.
func (d *Directory) copyToNode(nodePath string) error {
	content, err := os.ReadFile(filepath.Join(d.path, filepath.Base(nodePath)))
	if err != nil {
		return err
	}
	return renameio.WriteFile(nodePath, content, 0o644)
}
