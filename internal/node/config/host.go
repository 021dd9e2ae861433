package config

import (
	"net"
	"time"

	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host"
)

const routeLookupTimeout = time.Second

func addHostFlags(flags *pflag.FlagSet, settings *host.Config) {
	settings.SocketPath = "/run/tine/tine.sock"
	settings.RuntimeDirectory = "/run/tine/host"
	settings.MountDirectory = "/var/lib/tine/mounts"
	settings.CacheBytes = host.DefaultCacheBytes
	settings.MaxFollowedBytes = host.DefaultMaxFollowedBytes
	settings.MaxLayerBytes = host.DefaultMaxLayerBytes
	flags.Var((*Path)(&settings.SocketPath), "socket", "Unix socket of the API")
	flags.Var((*Path)(&settings.RuntimeDirectory), "runtime-dir", "directory of the daemon's own mounts")
	flags.Var((*Path)(&settings.MountDirectory), "mount-dir", "directory of the mounts whose path is generated")
	flags.StringVar(
		&settings.OperatorGroup, "operator-group", "", "`group` whose members may use the socket (default: only root)",
	)
	flags.StringVar(
		&settings.PeerAddress, "advertise", "",
		"`address` at which other hosts reach this one (default: that of the route to the first server)",
	)
	flags.Var((*ByteSize)(&settings.CacheBytes), "cache-size", "limit of the disk cache")
	flags.Var(
		(*ByteSize)(&settings.MaxFollowedBytes), "follow-size",
		"limit of the imports and trunks that the host copies ahead of its jobs; half of the cache is a limit too",
	)
	flags.Var(
		(*ByteSize)(&settings.MaxLayerBytes), "max-layer-size",
		"limit of a mount's local changes, unless it has --max-bytes",
	)
	flags.Int64Var(&settings.MaxLayerInodeCount, "max-layer-inodes", 0,
		"limit on the `count` of a mount's new and changed files; 0 scales it with the disk")
	flags.Var(
		(*ByteSize)(&settings.MaxLayerHeadroomBytes), "max-layer-headroom",
		"limit of the disk space that is allocated ahead of the mounts' writes; 0 scales it with the disk",
	)
	flags.BoolVar(&settings.UsesBPFDeadline, "bpf-deadline", true,
		"stop writes at the grace deadline with BPF programs, and exit if the kernel does not load them")
	flags.IntVar(&settings.MaxMountCount, "max-mounts", host.DefaultMaxMountCount, "limit on the `count` of mounts")
}

// GetHostConfig returns the configuration of a host daemon, less its logger, version and worker command.
func (n *Node) GetHostConfig() (host.Config, error) {
	settings := n.Host
	settings.DataDirectory = string(n.DataDirectory)
	settings.Store = n.Store
	settings.CAPath = string(n.BundlePath)
	settings.CertificatePath = string(n.CertificatePath)
	settings.PeerListenAddress = n.ListenAddress
	settings.MetricsListenAddress = n.MetricsAddress
	var err error
	settings.Servers, err = n.GetServerAddresses()
	return settings, err
}

// DetectPeerAddress sets a host's advertised address if it is unset and the host listens on all interfaces, so that
// one file serves a whole fleet without DNS names. With no route the daemon falls back to the machine's name.
func (n *Node) DetectPeerAddress() error {
	servers, err := n.GetServerAddresses()
	if err != nil {
		return err
	}
	listenHost, port, err := net.SplitHostPort(n.ListenAddress)
	if err != nil {
		return errcode.InvalidArgument.Errorf("listen = %q: expected HOST:PORT or :PORT", n.ListenAddress)
	}
	if n.Host.PeerAddress != "" || listenHost != "" && !net.ParseIP(listenHost).IsUnspecified() {
		return nil
	}
	// Connecting a UDP socket only looks up the route.
	if connection, err := net.DialTimeout("udp", servers[0], routeLookupTimeout); err == nil {
		defer connection.Close()
		return n.Flags.Set("advertise", net.JoinHostPort(connection.LocalAddr().(*net.UDPAddr).IP.String(), port))
	}
	return nil
}
