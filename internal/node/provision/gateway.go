package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/token"
)

// IssueToken completes claims, and returns them as a token that the cluster's gateways accept.
func (d *Directory) IssueToken(claims *token.Claims, lifetime time.Duration) (string, error) {
	return token.Issue(d.authority, claims, lifetime)
}

// prepareGateway ensures that gateway.toml exists, and returns the addresses for the certificate of node.
func (d *Directory) prepareGateway(node Node, addresses []string) ([]string, error) {
	if err := errors.Join(pki.ValidateName(node.Name), d.ensureGatewayConfig()); err != nil || len(addresses) > 0 {
		return addresses, err
	}
	previous, err := os.ReadFile(node.GetCertificatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return []string{node.Name}, nil
	}
	if err == nil {
		addresses, err = pki.ListAddresses(previous)
	}
	if err != nil {
		return nil, fmt.Errorf("read the addresses in %s, or give --address: %w", node.GetCertificatePath(), err)
	}
	return addresses, nil
}

// ensureGatewayConfig takes the servers from host.toml, which has the present ones in a directory of any release.
func (d *Directory) ensureGatewayConfig() error {
	path := filepath.Join(d.path, "gateway.toml")
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	host, err := config.LoadNode(pki.RoleHost, filepath.Join(d.path, "host.toml"))
	if err != nil {
		return err
	}
	values := config.Values{"ca-file": bundleFileName, "certificate-file": "gateway.pem"}
	values.SetNonzero("servers", host.Servers)
	content, err := values.Encode()
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o644)
}
