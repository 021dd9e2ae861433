package config

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

func (n *Node) addServerFlags(flags *pflag.FlagSet) {
	settings := &n.Server
	settings.Grace = server.DefaultGrace
	settings.RequestRetention = server.DefaultRequestRetention
	settings.CollectionInterval = server.DefaultCollectionInterval
	settings.BackupInterval = server.DefaultBackupInterval
	flags.Var(
		(*Duration)(&settings.Grace), "grace",
		"how long mounts stay writable without the control service; equal on all servers",
	)
	flags.Var(
		(*Duration)(&settings.CollectionInterval), "collection-interval",
		"time between garbage collections; 0 for none",
	)
	flags.IntVar(
		&settings.CollectionRate, "collection-rate", server.DefaultCollectionRate,
		"limit on the `count` of store requests and catalog rows that collection handles a second",
	)
	settings.ScrubInterval = server.DefaultScrubInterval
	flags.Var((*Duration)(&settings.ScrubInterval), "scrub-interval",
		"least time between the starts of two passes that read all stored packs; 0 for none")
	settings.ScrubRate = server.DefaultScrubRate
	flags.Var((*ByteSize)(&settings.ScrubRate), "scrub-rate",
		"limit on what the scrub reads a second, of which a request takes at least 64KiB")
	settings.StagingBytes = server.AutoStagingBytes
	flags.Var((*stagingSize)(&settings.StagingBytes), "staging-size",
		"disk space in which small checkpoints wait for a slow or failed store; auto follows the disk, 0 is none")
	flags.Var(
		(*Duration)(&settings.BackupInterval), "backup-interval",
		"time between named backups of the catalog; 0 for none, and no backup of its changes in between",
	)
	flags.IntVar(&settings.BackupCount, "backup-count", server.DefaultBackupCount, "`count` of backups to keep")
	flags.Var(
		(*Duration)(&settings.RequestRetention), "request-retention", "how long a request id returns its first result",
	)
	settings.HostRetention = server.DefaultHostRetention
	flags.Var((*Duration)(&settings.HostRetention), "host-retention", "how long a lapsed host with no mount is listed")
	flags.IntVar(
		&settings.MaxConcurrentCommands, "max-concurrent-commands", 0,
		"limit on the `count` of calls that wait for a commit (default 512)",
	)
	flags.Var(
		(*Duration)(&settings.ElectionTimeout), "election-timeout",
		"how long a leader may be unresponsive; at least ten round trips (default 400ms)",
	)
	flags.Var(
		(*ByteSize)(&settings.CacheBytes), "catalog-cache-size",
		"memory for the catalog's block cache (default 512MiB)",
	)
	flags.BoolVar(
		&settings.StartsAlone, "start-alone", false,
		"as the only voter, lead before another server has responded; only for a disk that is known to be current",
	)
	flags.StringSliceVar(
		&n.PeerAddresses, "peer-addresses", nil,
		"reach these servers at `NAME=HOST:PORT,...` instead of their registered addresses",
	)
}

// OpenServerConfig loads a server's credentials and opens its store. It also returns the configured servers,
// which are the members of a new, recovered or restored cluster. The registerer may be nil.
func (n *Node) OpenServerConfig(
	logger *slog.Logger, registerer prometheus.Registerer,
) (server.Config, []consensus.Member, error) {
	settings := n.Server
	settings.Directory = string(n.DataDirectory)
	settings.ListenAddress = n.ListenAddress
	settings.Logger = logger
	settings.Registerer = registerer
	// For package server a negative interval means never, and 0 the default.
	settings.CollectionInterval = cmp.Or(settings.CollectionInterval, -1)
	settings.ScrubInterval = cmp.Or(settings.ScrubInterval, -1)
	settings.BackupInterval = cmp.Or(settings.BackupInterval, -1)
	if settings.Grace == 0 {
		return settings, nil, errcode.InvalidArgument.Errorf("grace is 0; expected a duration such as 2m")
	}
	members, err := ParseMembers(n.Servers)
	if err != nil {
		return settings, nil, err
	}
	settings.ConfiguredMembers = members
	settings.Peers, err = ParseMembers(n.PeerAddresses)
	if err != nil {
		return settings, nil, err
	}
	settings.Credentials, err = n.LoadCredentials(logger)
	if err != nil {
		return settings, nil, err
	}
	// One file serves all servers, even if their ports differ.
	index := slices.IndexFunc(members, func(member consensus.Member) bool {
		return member.Name == settings.Credentials.Identity().Name
	})
	if index >= 0 && !n.Flags.Changed("listen") {
		settings.ListenAddress = members[index].Address[strings.LastIndexByte(members[index].Address, ':'):]
	}
	store := n.Store
	store.Logger = logger
	store.Registerer = registerer
	store.Limiter = limit.New(limit.Config{HostCount: limit.UnknownHostCount, Registerer: registerer})
	settings.Store, err = backend.Open(store)
	return settings, members, err
}

// stagingSize is a ByteSize that may be "auto".
type stagingSize ByteSize

const autoSize = "auto"

// Set implements pflag.Value.
func (s *stagingSize) Set(text string) error {
	if text == autoSize {
		*s = server.AutoStagingBytes
		return nil
	}
	return (*ByteSize)(s).Set(text)
}

// String implements pflag.Value.
func (s *stagingSize) String() string {
	if *s == server.AutoStagingBytes {
		return autoSize
	}
	return (*ByteSize)(s).String()
}

// Type implements pflag.Value.
func (*stagingSize) Type() string { return "size" }
