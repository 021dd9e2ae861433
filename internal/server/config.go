// Package server runs one replica of the control service: the Raft node, the RPC handlers with admission control,
// and, on the leader, the lease clocks, collection, the scrub and backups.
//
// A handler turns a mutating call into one command. Package consensus replicates the command, and package catalog
// applies it on every replica: a fork in forkWorkspace, and a checkpoint in publishCheckpoint, which checks the lease's
// epoch and moves the head together. A job's read reaches no server.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/scrub"
	"github.com/nuvola-labs/tine/internal/store"
)

// The defaults of Config.
const (
	DefaultGrace              = 2 * time.Minute
	DefaultCollectionInterval = time.Minute
	DefaultCollectionRate     = 96_000
	DefaultScrubInterval      = 24 * time.Hour
	DefaultScrubRate          = 16 << 20
	DefaultBackupInterval     = time.Hour
	DefaultBackupCount        = 24
	DefaultRequestRetention   = 24 * time.Hour
	DefaultHostRetention      = time.Hour
)

const (
	// defaultBackupLogInterval leaves most of the ten seconds that a restore may lose to a retry or an election.
	defaultBackupLogInterval = 2 * time.Second
	defaultMinBackupLogBytes = 16 << 20

	minGrace = 100 * time.Millisecond
	// defaultTakeoverDelay covers two lost renewals, and is shorter than a reboot.
	defaultTakeoverDelay = 4 * time.Second
)

// Config describes one server. Directory and Credentials are always required, and Run also needs Store and one of
// ListenAddress and Listener. A zero value selects the default.
type Config struct {
	Directory string
	// Credentials give the cluster id and the server's name.
	Credentials   *pki.Credentials
	ListenAddress string
	// Listener replaces ListenAddress. Run closes it.
	Listener net.Listener
	// Peers override the stored addresses of members.
	Peers []consensus.Member
	// ConfiguredMembers and StartsAlone are those of consensus.Config.
	ConfiguredMembers []consensus.Member
	StartsAlone       bool
	Store             store.Store
	// AssumesStopped lets Recover and Restore proceed although a server of the old catalog is unreachable.
	AssumesStopped bool
	// AcceptsLoss lets Recover proceed although the store shows changes that this server lacks.
	AcceptsLoss bool
	// StopsAtGap lets Restore return the state before a segment of the backups' log that it cannot use.
	StopsAtGap bool
	// ReportRestore, if set, gets the state to which Restore or Recover has returned.
	ReportRestore func(RestoredState)

	// Grace is how long a host may write without a renewal. All servers must have the same value.
	Grace time.Duration
	// TakeoverDelay is how long the holder of a session must be idle before another instance of its host may reconcile.
	// It decides only which of the two is fenced. Three quarters of Grace bound it.
	TakeoverDelay time.Duration
	// CollectionInterval and BackupInterval are the pauses between scheduled runs. A negative one switches them off.
	CollectionInterval, BackupInterval time.Duration
	// CollectionRate limits the store requests and catalog rows of collection, per second.
	CollectionRate int
	// ScrubInterval is the least time between the starts of two passes of the scrub. A negative one switches them off.
	ScrubInterval time.Duration
	// MinAuditPause is the least pause before the corrupt checkpoints are audited again, unless a call needs one.
	MinAuditPause time.Duration
	// MaxAuditWait is how long a call holds its admission slot for an audit. It is then told to retry, or gets the
	// earlier result if the checkpoint was corrupt.
	MaxAuditWait time.Duration
	// ScrubRate limits the bytes that the scrub reads per second.
	ScrubRate int64
	// StagingBytes is the size of the staging file. With one on a majority of the servers, small checkpoints do not
	// wait for a slow or failed store. With 0 this server accepts no staged pack. It may be AutoStagingBytes.
	StagingBytes int64
	// BackupLogInterval and MinBackupLogBytes are Interval and MinLogBytes of backup.ShipperConfig. No log is shipped
	// if BackupInterval is negative.
	BackupLogInterval time.Duration
	MinBackupLogBytes int64
	// BackupCount is the number of backups that are kept.
	BackupCount int
	// RequestRetention is how long a request id returns its first result.
	RequestRetention time.Duration
	// HostRetention is how long the catalog lists a lapsed host that has no mount.
	HostRetention time.Duration
	// MaxConcurrentCommands bounds the calls that wait for a commit. Eight times as many may queue behind them.
	MaxConcurrentCommands int
	// ElectionTimeout and CacheBytes are those of consensus.Config.
	ElectionTimeout time.Duration
	CacheBytes      int64

	// Health, if set, follows this server while it runs.
	Health     *Health
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Dial replaces the network between servers in tests.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// complete checks the fields that every use of the configuration needs, and fills in the defaults.
func (c *Config) complete() error {
	c.Grace = cmp.Or(c.Grace, DefaultGrace)
	c.TakeoverDelay = cmp.Or(c.TakeoverDelay, defaultTakeoverDelay)
	c.CollectionInterval = cmp.Or(c.CollectionInterval, DefaultCollectionInterval)
	c.CollectionRate = cmp.Or(c.CollectionRate, DefaultCollectionRate)
	c.ScrubInterval = cmp.Or(c.ScrubInterval, DefaultScrubInterval)
	c.MinAuditPause = cmp.Or(c.MinAuditPause, defaultMinAuditPause)
	c.MaxAuditWait = cmp.Or(c.MaxAuditWait, defaultMaxAuditWait)
	c.ScrubRate = cmp.Or(c.ScrubRate, DefaultScrubRate)
	c.BackupInterval = cmp.Or(c.BackupInterval, DefaultBackupInterval)
	c.BackupLogInterval = cmp.Or(c.BackupLogInterval, defaultBackupLogInterval)
	c.MinBackupLogBytes = cmp.Or(c.MinBackupLogBytes, defaultMinBackupLogBytes)
	c.BackupCount = cmp.Or(c.BackupCount, DefaultBackupCount)
	c.RequestRetention = cmp.Or(c.RequestRetention, DefaultRequestRetention)
	c.HostRetention = cmp.Or(c.HostRetention, DefaultHostRetention)
	c.MaxConcurrentCommands = cmp.Or(c.MaxConcurrentCommands, defaultMaxConcurrentCommands)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	switch {
	case c.Credentials == nil || c.Credentials.Identity().Role != pki.RoleServer:
		return errcode.InvalidArgument.Errorf("a server needs a certificate with the role %q", pki.RoleServer)
	case c.Grace < minGrace || c.RequestRetention < minGrace:
		return errcode.InvalidArgument.Errorf(
			"the grace window (%s) and the request retention (%s) must be at least %s",
			c.Grace, c.RequestRetention, minGrace,
		)
	case c.StagingBytes != 0 && c.StagingBytes != AutoStagingBytes && c.StagingBytes < packlog.MinSizeBytes:
		return errcode.InvalidArgument.Errorf("the staging size (%d bytes) must be 0, or at least %d bytes",
			c.StagingBytes, packlog.MinSizeBytes)
	case c.ScrubRate < scrub.MinRequestBytes:
		return errcode.InvalidArgument.Errorf("the scrub rate (%d bytes a second) must be at least %d",
			c.ScrubRate, scrub.MinRequestBytes)
	case c.HostRetention < minGrace:
		return errcode.InvalidArgument.Errorf("the host retention (%s) must be at least %s", c.HostRetention, minGrace)
	case c.CollectionRate < 0 || c.BackupCount < 0 || c.MaxConcurrentCommands < 0:
		return errcode.InvalidArgument.Errorf(
			"the collection rate (%d), the backup count (%d) and the limit on concurrent commands (%d) must "+
				"be positive",
			c.CollectionRate, c.BackupCount, c.MaxConcurrentCommands,
		)
	}
	return nil
}

func (c *Config) buildConsensusConfig() consensus.Config {
	identity := c.Credentials.Identity()
	return consensus.Config{
		Directory:         c.Directory,
		ClusterID:         identity.ClusterID,
		Name:              identity.Name,
		StateMachine:      &catalog.StateMachine{},
		Peers:             c.Peers,
		ConfiguredMembers: c.ConfiguredMembers,
		StartsAlone:       c.StartsAlone,
		TLS:               c.Credentials.NewClientConfig(pki.RoleServer),
		ElectionTimeout:   c.ElectionTimeout,
		CacheBytes:        c.CacheBytes,
		Logger:            c.Logger,
		Registerer:        c.Registerer,
		Dial:              c.Dial,
	}
}
