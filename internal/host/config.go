package host

import (
	"log/slog"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

// Defaults of Config.
const (
	DefaultCacheBytes       = 20 << 30
	DefaultMaxFollowedBytes = DefaultCacheBytes / 2
	DefaultMaxLayerBytes    = 64 << 30
	DefaultMaxMountCount    = 1000
)

// Config configures a host daemon. Its paths are absolute. The supervisor and the worker get the same Config.
type Config struct {
	// DataDirectory holds the host's identity, its layers and its cache. Nothing is mounted below it.
	DataDirectory string
	// RuntimeDirectory holds the daemon's own mounts, and what is valid only until the next boot.
	RuntimeDirectory string
	// MountDirectory holds the mounts whose path the caller did not choose.
	MountDirectory string

	// SocketPath is the Unix socket of the API, metrics and profiles.
	SocketPath string
	// OperatorGroup is the name or id of a group whose members may use the socket. Empty means only root.
	OperatorGroup string
	// PeerListenAddress is where other hosts connect, and PeerAddress the address that they dial.
	// PeerAddress defaults to PeerListenAddress, with the machine's name if that has no specific host.
	PeerListenAddress, PeerAddress string
	// MetricsListenAddress, if set, serves /metrics and /healthz over plain HTTP.
	MetricsListenAddress string

	// Servers are the addresses of the control service.
	Servers []string
	// CAPath is the bundle of cluster authorities, and CertificatePath this host's certificate and key.
	CAPath, CertificatePath string
	// Store needs no Logger or Registerer.
	Store backend.Config

	// CacheBytes bounds the disk cache, MaxLayerBytes is the default of --max-bytes, and MaxMountCount bounds the
	// mounts. 0 selects the default.
	CacheBytes, MaxLayerBytes int64
	MaxMountCount             int
	// MaxFollowedBytes bounds the resident packs that the host copies whole. With 0 it copies none.
	MaxFollowedBytes int64
	// UsesBPFDeadline makes the kernel hold the grace deadline. The daemon then exits if it cannot load the programs.
	UsesBPFDeadline bool
	// MaxLayerInodeCount is layer.Config.InodeCount.
	MaxLayerInodeCount int64
	// MaxLayerHeadroomBytes is layer.Config.MaxHeadroomBytes.
	MaxLayerHeadroomBytes int64

	// WorkerCommand is the argv with which the supervisor starts a process that calls RunWorker.
	WorkerCommand []string
	Version       string
	Logger        *slog.Logger
}

func (c *Config) getLayerDirectory() string { return filepath.Join(c.DataDirectory, "layers") }

func (c *Config) getRegistryDirectory() string { return c.getRuntimePath("registry") }

func (c *Config) getDeadlineDirectory() string { return c.getRuntimePath("bpf") }

func (c *Config) newEnforcer() *layer.Enforcer {
	return &layer.Enforcer{
		Directory: c.getLayerDirectory(), RegistryDirectory: c.getRegistryDirectory(),
		DeadlineDirectory: c.getDeadlineDirectory(),
	}
}
