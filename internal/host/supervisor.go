package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/host/socket"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// The names of the listeners that the supervisor passes to each worker.
const (
	apiListenerName     = "api"
	peerListenerName    = "peer"
	metricsListenerName = "metrics"
)

// Files in Config.RuntimeDirectory. They describe the workers of one FUSE connection; see connectionKeeper.Start.
const (
	// lowerDirectoryName is the connection's mount point.
	lowerDirectoryName = "lower"
	deadlineFileName   = "deadline"
	// enforcedFileName has the last result of mount.Manager.GetEnforcedUntil, as a record.Deadline.
	enforcedFileName = "enforced"
	// sealedFileName exists once no overlay of an earlier connection is mounted.
	sealedFileName = "sealed"
	// stoppingFileName tells a worker that no other will follow it.
	stoppingFileName = "stopping"
	// watchdogFileName has the token of the watchdog process that is responsible for the mounts.
	watchdogFileName = "watchdog"
	// connectionFileName has a record.Watchdog.
	connectionFileName = "connection"
)

func (c *Config) getRuntimePath(name string) string { return filepath.Join(c.RuntimeDirectory, name) }

// CheckPrivileges fails unless the process is root.
func CheckPrivileges() error {
	if os.Geteuid() != 0 {
		return errcode.PermissionDenied.Errorf(
			"the host daemon mounts filesystems, so it needs root, but runs as uid %d: start it with sudo",
			os.Geteuid())
	}
	return nil
}

// RunSupervisor runs a host daemon until ctx ends. Its mounts are then detached, and come back at the next start.
func RunSupervisor(ctx context.Context, config Config) error {
	if err := CheckPrivileges(); err != nil {
		return err
	}
	err := errors.Join(
		os.MkdirAll(filepath.Dir(config.SocketPath), 0o755), os.MkdirAll(config.MountDirectory, 0o755),
		os.MkdirAll(config.RuntimeDirectory, 0o755),
	)
	if err != nil {
		return err
	}
	if config.PeerListenAddress == "" {
		return errcode.InvalidArgument.Errorf("the host needs an address on which to listen for peers")
	}
	warnOfSmallHashTables(config.Logger)
	runCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go processors.RunSysmonSlack(runCtx)
	defer context.AfterFunc(ctx, func() {
		if err := os.WriteFile(config.getRuntimePath(stoppingFileName), nil, 0o600); err != nil {
			config.Logger.Error("the worker will leave its mounts attached", "error", err)
		}
		stop()
	})()
	enforcer := &supervisorEnforcer{config: &config, layers: config.newEnforcer()}
	defer enforcer.layers.Close()
	releaseMountDirectory := func() {}
	defer func() { releaseMountDirectory() }()
	listen := func() (map[string]net.Listener, error) {
		releaseMountDirectory = config.prepareMountDirectory()
		return openListeners(ctx, &config)
	}
	return supervisor.Run(runCtx, supervisor.Config{
		DataDirectory: config.DataDirectory,
		MountPoint:    config.getRuntimePath(lowerDirectoryName),
		WorkerCommand: config.WorkerCommand,
		Listen:        listen,
		Keeper:        connectionKeeper{&config},
		Enforcer:      enforcer,
		Logger:        config.Logger,
	})
}

// openListeners runs with the data directory locked.
func openListeners(ctx context.Context, config *Config) (map[string]net.Listener, error) {
	operatorGID, err := lookupOperatorGroup(config.OperatorGroup)
	if err != nil {
		return nil, err
	}
	socketPath, err := localdir.ResolveParents(config.SocketPath, caller.Identity{})
	if err != nil {
		return nil, fmt.Errorf("socket: %w", err)
	}
	listeners := map[string]net.Listener{}
	listeners[apiListenerName], err = socket.Listen(ctx, socketPath, socket.Access{GID: operatorGID, Mode: 0o660})
	if err != nil {
		return nil, err
	}
	for name, address := range map[string]string{
		peerListenerName:    config.PeerListenAddress,
		metricsListenerName: config.MetricsListenAddress,
	} {
		if address == "" {
			continue
		}
		listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", address)
		if err != nil {
			for _, opened := range listeners {
				err = errors.Join(err, opened.Close())
			}
			return nil, fmt.Errorf("%s address: %w", name, err)
		}
		listeners[name] = listener
	}
	return listeners, nil
}

// lookupOperatorGroup returns root's group for an empty name.
func lookupOperatorGroup(name string) (uint32, error) {
	if name == "" {
		return 0, nil
	}
	if group, err := user.LookupGroup(name); err == nil {
		name = group.Gid
	}
	gid, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return 0, errcode.InvalidArgument.Errorf(
			"operator group %q does not exist: create it with groupadd, or give a numeric id", name)
	}
	return uint32(gid), nil
}
