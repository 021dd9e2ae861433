package inject

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/client"
)

var storeSettingPattern = regexp.MustCompile(`(?m)^store_(dir|bucket|endpoints|region|credentials_file) = .*$`)

// ListHostIdentityFaults returns the faults in which a host is not what its cluster expects.
func ListHostIdentityFaults() []Fault {
	return []Fault{
		{Name: "host-wrong-store", Weight: 1, inject: (*injection).runOnWrongStore},
		{Name: "host-clone", Weight: 1, inject: (*injection).runClone},
	}
}

// NewServerWrongStore returns the fault that gives a server another store.
func NewServerWrongStore() Fault {
	return Fault{Name: "server-wrong-store", Weight: 1, inject: (*injection).runOnWrongStore}
}

// runOnWrongStore fails if the node writes an object there.
func (i *injection) runOnWrongStore() error {
	original, err := os.ReadFile(i.node.ConfigPath)
	if err != nil {
		return err
	}
	wrongStore := filepath.Join(i.node.Directory, "wrong-store")
	changed := fmt.Appendf(storeSettingPattern.ReplaceAllLiteral(original, nil), "store_dir = %q\n", wrongStore)
	restartWith := func(config []byte) error {
		return errors.Join(i.killNodes(i.node), os.WriteFile(i.node.ConfigPath, config, 0o644), i.startNodes(i.node))
	}
	err = i.recordStop(func() error {
		err := restartWith(changed)
		time.Sleep(i.drawShortDuration())
		return errors.Join(err, restartWith(original))
	}, i.node)
	return errors.Join(err, filepath.WalkDir(wrongStore, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			return fmt.Errorf("%s wrote %s", i.node.Name, path)
		}
		return err
	}))
}

// runClone starts a second daemon with the host's id and certificate, and fails unless that one is fenced.
// The clone has no mount, so a session of its own would release every lease of the host.
func (i *injection) runClone() error {
	directory, err := os.MkdirTemp(i.node.Directory, "clone")
	if err != nil {
		return err
	}
	if err := runCommand("", "cp", filepath.Join(i.node.DataDirectory, "host.json"), directory); err != nil {
		return err
	}
	socket := filepath.Join(directory, "sock")
	// directory is in a tmpfs, where the default headroom would be an eighth of that filesystem in zeroed memory.
	command := exec.Command(i.config.Options.Binary, "host", "--config", i.node.ConfigPath,
		"--max-layer-headroom", "128MiB",
		"--data-dir", directory, "--runtime-dir", directory+"/run", "--mount-dir", directory+"/mount-points",
		"--socket", socket, "--listen", "127.0.0.1:0", "--metrics-listen=")
	log, err := os.OpenFile(filepath.Join(i.node.Directory, "clone-log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command.Stderr = log
	// Like a node, it gets a session, and with that a share of the processors that the checkers cannot take.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := errors.Join(command.Start(), log.Close()); err != nil {
		return err
	}
	clone := client.New(client.Config{Socket: socket, Timeout: time.Second})
	defer clone.Close()
	err = i.record(func() error {
		var reason string
		var isConnected bool
		waitUntil(recoveryTimeout, func() bool {
			status, _ := clone.GetHostStatus(i.ctx, nil) // The clone may not listen yet.
			reason = status.GetConnectionError()
			isConnected = status.GetConnected()
			return isConnected || strings.Contains(reason, "host.json")
		})
		if !strings.Contains(reason, "host.json") {
			return fmt.Errorf("the clone is not fenced: connected %t, error %q", isConnected, reason)
		}
		return nil
	}, i.node)
	return errors.Join(err, command.Process.Signal(syscall.SIGTERM), command.Wait())
}
