package inject

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// replaceServer removes a server from the cluster, and adds one with a new name and an empty disk at its address.
func (i *injection) replaceServer() error {
	oldName := cmp.Or(i.node.memberName, i.node.Name)
	newName := oldName + "r"
	return i.recordStop(func() error {
		if err := i.retryClusterCommand("remove-server", oldName); err != nil {
			return err
		}
		if err := errors.Join(i.powerOff(i.node), i.renameServer(oldName, newName)); err != nil {
			return err
		}
		if err := i.powerOn(history.EmptyDisk, i.node); err != nil {
			return err
		}
		return i.retryClusterCommand("add-server", newName+"="+i.node.Address)
	}, i.node)
}

// renameServer gives i.node a certificate for newName, and puts that name in every server's list of members.
func (i *injection) renameServer(oldName, newName string) error {
	directory, err := provision.Open(i.Directory())
	if err != nil {
		return err
	}
	issued, err := directory.Issue(pki.RoleServer, newName, pki.DefaultValidity)
	if err != nil {
		return err
	}
	current := provision.Node{Role: pki.RoleServer, Directory: i.node.Directory}
	err = errors.Join(
		os.Rename(issued.GetCertificatePath(), current.GetCertificatePath()), os.RemoveAll(issued.Directory),
	)
	for _, server := range i.Servers {
		content, readErr := os.ReadFile(server.ConfigPath)
		content = bytes.ReplaceAll(content, []byte(oldName+"="), []byte(newName+"="))
		err = errors.Join(err, readErr, renameio.WriteFile(server.ConfigPath, content, 0o644))
	}
	i.node.memberName = newName
	return err
}

// retryClusterCommand repeats a command of `tine cluster` until it succeeds, for up to recoveryTimeout.
func (i *injection) retryClusterCommand(arguments ...string) (err error) {
	arguments = slices.Concat([]string{"cluster"}, arguments, []string{"--config", i.Hosts[0].ConfigPath})
	waitUntil(recoveryTimeout, func() bool {
		err = runCommand("", i.config.Options.Binary, arguments...)
		return err == nil
	})
	return err
}
