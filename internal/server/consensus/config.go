// Package consensus replicates a deterministic state machine, stored in Pebble, over 1 to 7 servers.
//
// A Node runs Raft behind a rejoin check, so a server that returns on an old or empty disk cannot lose an
// acknowledged command. docs/design/consensus.md describes the guarantees, the operations and the formats.
package consensus

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
	"github.com/nuvola-labs/tine/internal/server/consensus/transport"
)

const (
	// PathPrefix is the HTTP path under which a server mounts its Node.
	PathPrefix = transport.PathPrefix
	// MaxCommandBytes is the size limit of one command. Heartbeats wait behind an entry, so it must travel well within
	// an election timeout: this takes 70 ms at 1 Gbit/s.
	MaxCommandBytes = 8 << 20
	// MaxMemberCount is the limit on voters and learners together.
	MaxMemberCount = 7

	defaultElectionTimeout  = 400 * time.Millisecond
	minElectionTimeout      = 20 * time.Millisecond
	defaultRetainedLogBytes = 256 << 20
	defaultCacheBytes       = 512 << 20
)

// StateMachine is the replicated application.
type StateMachine interface {
	// Apply executes one command against batch, which is indexed and shows all earlier commands. Its writes and its
	// result must depend on nothing but the arguments. After a crash it is called again for commands that were not
	// flushed.
	//
	// index is unique and increases with every command, also across Recover and Restore. Keys that start with a zero
	// byte are reserved. Nothing is rolled back, so a rejection is a result and comes before any write. An error means
	// that the replica is broken, and stops it. Apply must not modify command.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result any, err error)
}

// Member is a server of the cluster.
type Member struct {
	// Name identifies the server for as long as it is a member.
	Name string
	// Address is the host and port at which it serves PathPrefix.
	Address string
}

// Config describes one server. The first four fields are required.
type Config struct {
	Directory    string
	ClusterID    string
	Name         string
	StateMachine StateMachine

	// Peers override the stored addresses of members, this server included. They do not change the membership.
	Peers []Member
	// ConfiguredMembers are the servers that the operator lists. If they include this one and its disk says that it is
	// the only voter, it waits for one of the others, as it does for a learner: the disk may predate their addition.
	ConfiguredMembers []Member
	// StartsAlone skips that wait.
	StartsAlone bool
	// TLS is the client configuration for connections to other servers. Nil means plain TCP, which is for tests.
	TLS *tls.Config
	// ElectionTimeout is how long a leader may be unresponsive; a follower campaigns shortly after that. The
	// default is 400 ms. It should be at least ten round trips.
	ElectionTimeout time.Duration
	// RetainedLogBytes is how far a server may fall behind before it needs a snapshot. The default is 256 MiB.
	RetainedLogBytes uint64
	// CacheBytes is the size of Pebble's block cache, memtables included. The default is 512 MiB.
	CacheBytes int64
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// FS and Dial replace the disk and the network in tests.
	FS   vfs.FS
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// LastGenerationIndex is for Recover and Restore: the highest command index at which an earlier one is known
	// to have started its generation.
	LastGenerationIndex uint64
	// LaterEntries, unless nil, continue the backup of Restore. They may begin with entries that the backup has.
	LaterEntries EntryBatches
	// ResolveUncertain, unless nil, gets each command of which Recover cannot tell whether it has committed, in place
	// of its application. It may call apply once, which executes a command at an index of the new generation.
	ResolveUncertain func(command []byte, apply func(command []byte) (any, error)) error
	// CheckFormerState, unless nil, gets the state that Recover or Restore continues, which has no uncertain command.
	// An error ends that call.
	CheckFormerState func(members []Member, version Version, rows pebble.Reader) error
}

var namePattern = lazyregexp.New(`^[0-9A-Za-z][0-9A-Za-z._-]{0,252}$`)

func checkName(name string) error {
	if !namePattern.MatchString(name) {
		return errcode.InvalidArgument.Errorf(
			"server name %q must be 1 to 253 letters, digits, '.', '_' or '-', and start with a letter or digit", name,
		)
	}
	return nil
}

func (m Member) check() error {
	if _, port, err := net.SplitHostPort(m.Address); err != nil || port == "" {
		return errcode.InvalidArgument.Errorf("address %q of server %q must have the form HOST:PORT", m.Address, m.Name)
	}
	return checkName(m.Name)
}

// openDirectory checks the configuration, fills in its defaults, and opens the data directory.
func (c *Config) openDirectory() (*storage.Directory, error) {
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, defaultElectionTimeout)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, defaultRetainedLogBytes)
	c.CacheBytes = cmp.Or(c.CacheBytes, defaultCacheBytes)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Directory == "" || c.ClusterID == "" {
		return nil, errcode.InvalidArgument.Errorf(
			"the data directory (%q) and the cluster id (%q) must not be empty", c.Directory, c.ClusterID,
		)
	}
	if c.ElectionTimeout < minElectionTimeout || c.CacheBytes < 0 {
		return nil, errcode.InvalidArgument.Errorf(
			"the election timeout (%s) must be at least %s, and the cache size (%d) positive",
			c.ElectionTimeout, minElectionTimeout, c.CacheBytes,
		)
	}
	if err := checkName(c.Name); err != nil {
		return nil, err
	}
	for _, peer := range c.Peers {
		if err := peer.check(); err != nil {
			return nil, err
		}
	}
	return storage.Open(storage.Config{
		FS:         c.FS,
		Path:       c.Directory,
		ClusterID:  c.ClusterID,
		ServerName: c.Name,
		CacheBytes: c.CacheBytes,
		Logger:     c.Logger,
	})
}
