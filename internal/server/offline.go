package server

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/backup"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/consensus"
)

// Bootstrap prepares the directory of one of a new cluster's first servers. Call it once for each of members.
// It fails with errcode.AlreadyExists if the directory has a state.
func Bootstrap(config Config, members []consensus.Member) error {
	if err := config.complete(); err != nil {
		return err
	}
	return consensus.Bootstrap(config.buildConsensusConfig(), members)
}

// Recover forces a new cluster out of this stopped server, when too few are left to rejoin. The other members start on
// empty directories. Acknowledged commands may be lost, so it fences every mount and suspends collection.
func Recover(config Config, members []consensus.Member) error {
	if err := config.complete(); err != nil {
		return err
	}
	fence, err := encodeFence()
	if err != nil {
		return err
	}
	return consensus.Recover(config.buildConsensusConfig(), members, fence)
}

// Restore is Recover from a backup in config.Store, into an empty directory. The empty name selects the newest backup.
func Restore(ctx context.Context, config Config, backupName string, members []consensus.Member) error {
	if err := config.complete(); err != nil {
		return err
	}
	fence, err := encodeFence()
	if err != nil {
		return err
	}
	manifest, contents, err := config.getBackups().Open(ctx, backupName)
	if err != nil {
		return err
	}
	config.Logger.Info("restoring the catalog", "backup", manifest.Name, "created_at", manifest.CreatedAt, "bytes", manifest.Size)
	return consensus.Restore(config.buildConsensusConfig(), contents, members, fence)
}

func (c *Config) getBackups() backup.Repository {
	return backup.Repository{Store: c.Store, ClusterID: c.Credentials.Identity().ClusterID}
}

func encodeFence() ([]byte, error) {
	return catalog.EncodeCommand(&catalogv1.Command{Time: time.Now().UnixNano(), Operation: &catalogv1.Command_Fence{Fence: &catalogv1.Fence{}}})
}
