package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/backup"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/storeid"
)

// recoveryListTimeout keeps an outage of the store from delaying a recovery.
const recoveryListTimeout = 5 * time.Second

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
	if err := config.requireStopped(context.Background(), members, hasReplica); err != nil {
		return err
	}
	fence, err := encodeFence("")
	if err != nil {
		return err
	}
	replica := config.buildConsensusConfig()
	replica.CheckFormerMembers = func(former []consensus.Member) error {
		return config.requireStopped(context.Background(), former, hasLeader)
	}
	if config.Store == nil {
		return consensus.Recover(replica, members, fence)
	}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryListTimeout)
	defer cancel()
	reservationKey, err := config.reserveRestore(ctx, &replica)
	if errors.Is(err, errcode.AlreadyExists) {
		return err
	}
	if err != nil {
		config.Logger.Warn("the store fails, so only the clock separates this recovery from earlier ones", "error", err)
	}
	removals, _ := config.encodeRemovals(ctx) // After a failure the leader applies them, once the store is back.
	err = consensus.Recover(replica, members, slices.Insert(removals, 0, fence)...)
	return config.finishRestore(context.Background(), reservationKey, err)
}

// reserveRestore also tells replica of the last restore that the store records.
func (c *Config) reserveRestore(ctx context.Context, replica *consensus.Config) (reservationKey string, err error) {
	last, err := c.getBackups().FindLastRestore(ctx)
	if err != nil {
		return "", err
	}
	replica.LastGenerationIndex = last.CommandIndex
	return c.getBackups().ReserveRestore(ctx, last, replica.Name)
}

// finishRestore returns restoreErr, after which another server may try at once.
func (c *Config) finishRestore(ctx context.Context, reservationKey string, restoreErr error) error {
	if restoreErr != nil && reservationKey != "" {
		_ = c.Store.Delete(ctx, []string{reservationKey}) // It expires by itself.
	}
	return restoreErr
}

// Restore is Recover from a backup in config.Store, into an empty directory. The empty name selects the newest backup.
func Restore(ctx context.Context, config Config, backupName string, members []consensus.Member) error {
	if err := config.complete(); err != nil {
		return err
	}
	if err := config.requireStopped(ctx, members, hasReplica); err != nil {
		return err
	}
	ctx = store.WithConfirmedListing(ctx)
	clusterID := config.Credentials.Identity().ClusterID
	manifest, contents, err := config.getBackups().Open(ctx, backupName)
	if err != nil {
		return err
	}
	// A backup of release 0.1.0 names no marker, and its packs may have been collected, so it is itself the proof.
	if manifest.StoreID != "" {
		if err := storeid.CheckMarker(ctx, config.Store, clusterID, manifest.StoreID); err != nil {
			return err
		}
	}
	// config.Store may be a copy. The new marker keeps the restored catalog from collecting in the original.
	storeID, err := storeid.CreateMarker(ctx, config.Store, clusterID)
	if err != nil {
		return err
	}
	fence, err := encodeFence(storeID)
	if err != nil {
		return err
	}
	removals, err := config.encodeRemovals(ctx)
	if err != nil {
		return err
	}
	replica := config.buildConsensusConfig()
	reservationKey, err := config.reserveRestore(ctx, &replica)
	if err != nil {
		return err
	}
	replica.CheckFormerMembers = func(former []consensus.Member) error {
		return config.requireStopped(ctx, former, config.newSharedStoreCheck(ctx))
	}
	config.Logger.Info(
		"restoring the catalog", "backup", manifest.Name, "created_at", manifest.CreatedAt, "bytes", manifest.Size,
	)
	err = consensus.Restore(replica, contents, members, slices.Insert(removals, 0, fence)...)
	return config.finishRestore(ctx, reservationKey, err)
}

// getBackups is for a stopped server, which has no verifier on its store.
func (c *Config) getBackups() backup.Repository {
	return backup.Repository{Store: c.Store, ClusterID: c.Credentials.Identity().ClusterID}
}

func encodeFence(storeID string) ([]byte, error) {
	operation := &catalogv1.Command_Fence{Fence: &catalogv1.Fence{StoreId: storeID}}
	return catalog.EncodeCommand(&catalogv1.Command{Time: time.Now().UnixNano(), Operation: operation})
}
