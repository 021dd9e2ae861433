package provision

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// A rotation of the CA has three steps. Any mix of nodes from two consecutive steps can connect, so the operator
// copies the files to all nodes after each one. Each step may be repeated after an interruption.

// TrustNextAuthority is step 1: it creates the next CA, and makes every node trust it beside the current one.
func (d *Directory) TrustNextAuthority() error {
	nextPath := filepath.Join(d.path, nextAuthorityFileName)
	next, err := readAuthority(nextPath)
	if errors.Is(err, fs.ErrNotExist) {
		next, err = d.createNextAuthority(nextPath)
	}
	if err != nil {
		return err
	}
	return d.writeBundle(d.authority, next)
}

func (d *Directory) createNextAuthority(path string) (*pki.Authority, error) {
	bundle, err := os.ReadFile(filepath.Join(d.path, bundleFileName))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(bundle, d.authority.EncodeCertificate()) {
		return nil, errcode.FailedPrecondition.Errorf(
			"the previous rotation is unfinished; run `tine cluster rotate-ca retire` first",
		)
	}
	next, err := pki.NewAuthority(d.ClusterID())
	if err != nil {
		return nil, err
	}
	return next, writeAuthority(path, next)
}

// SwitchAuthority is step 2: it gives every node a certificate from the next CA, which then replaces the current one.
func (d *Directory) SwitchAuthority(validity time.Duration) error {
	nextPath := filepath.Join(d.path, nextAuthorityFileName)
	next, err := readAuthority(nextPath)
	if errors.Is(err, fs.ErrNotExist) {
		return errcode.FailedPrecondition.Errorf(
			"no next CA is in %s; run `tine cluster rotate-ca trust` first", d.path,
		)
	} else if err != nil {
		return err
	}
	d.authority = next
	if _, err := d.RenewAll(validity); err != nil {
		return err
	}
	return os.Rename(nextPath, filepath.Join(d.path, authorityFileName))
}

// RetirePreviousAuthority is step 3: it makes every node trust the current CA alone.
func (d *Directory) RetirePreviousAuthority() error {
	if _, err := os.Stat(filepath.Join(d.path, nextAuthorityFileName)); err == nil {
		return errcode.FailedPrecondition.Errorf(
			"nodes still have certificates of the previous CA; run `tine cluster rotate-ca switch` first",
		)
	}
	return d.writeBundle(d.authority)
}

func (d *Directory) writeBundle(authorities ...*pki.Authority) error {
	var bundle []byte
	for _, authority := range authorities {
		bundle = append(bundle, authority.EncodeCertificate()...)
	}
	if err := renameio.WriteFile(filepath.Join(d.path, bundleFileName), bundle, 0o644); err != nil {
		return err
	}
	nodes, err := d.ListNodes()
	for _, node := range nodes {
		err = errors.Join(err, d.copyToNode(node.GetBundlePath()))
	}
	return err
}

func readAuthority(path string) (*pki.Authority, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return pki.DecodeAuthority(encoded)
}

func writeAuthority(path string, authority *pki.Authority) error {
	encoded, err := authority.Encode()
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, 0o600)
}
