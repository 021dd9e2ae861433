package config

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/server"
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
	flags.Int("confirmations-per-minute", 0, "deprecated: the `count` has no effect, since every pack is confirmed")
	settings.StagingBytes = server.DefaultStagingBytes
	flags.Var((*ByteSize)(&settings.StagingBytes), "staging-size",
		"disk space in which small checkpoints wait for a slow or failed store; 0 for none")
	flags.Var(
		(*Duration)(&settings.BackupInterval), "backup-interval",
		"time between backups of the catalog to the store; 0 for none",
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
