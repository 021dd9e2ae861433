package config

import (
	"time"

	"github.com/spf13/pflag"
)

// Server holds the settings that only a control server has.
type Server struct {
	Grace              Duration
	CollectionInterval Duration
	BackupInterval     Duration
	// PeerAddresses are NAME=HOST:PORT.
	PeerAddresses []string
}

func (s *Server) addFlags(flags *pflag.FlagSet) {
	s.Grace, s.CollectionInterval, s.BackupInterval = Duration(2*time.Minute), Duration(time.Minute), Duration(time.Hour)
	flags.Var(&s.Grace, "grace", "how long mounts stay writable without the control service; equal on all servers")
	flags.Var(&s.CollectionInterval, "collection-interval", "time between garbage collections; 0 for none")
	flags.Var(&s.BackupInterval, "backup-interval", "time between backups of the catalog to the store; 0 for none")
	flags.StringSliceVar(&s.PeerAddresses, "peer-addresses", nil, "reach these servers at `NAME=HOST:PORT,...` instead of their registered addresses")
}
