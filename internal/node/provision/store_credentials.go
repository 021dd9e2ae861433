package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// StoreCredentialsFileName names the store's credentials in the cluster directory, and in each node's.
const StoreCredentialsFileName = "store-credentials"

// SetStoreCredentials makes content the file that Issue gives to each node.
func (d *Directory) SetStoreCredentials(content []byte) error {
	return writeStoreCredentials(d.path, content)
}

// copyStoreCredentials does nothing in a cluster whose nodes get their credentials from elsewhere.
// A gateway never reads the store.
func (d *Directory) copyStoreCredentials(node Node) error {
	if node.Role == pki.RoleGateway || node.isRemoved() {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(d.path, StoreCredentialsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return writeStoreCredentials(node.Directory, content)
}

func writeStoreCredentials(directory string, content []byte) error {
	return renameio.WriteFile(filepath.Join(directory, StoreCredentialsFileName), content, 0o600,
		renameio.WithStaticPermissions(0o600))
}
