package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/storeid"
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
func Recover(config Config, members []consensus.Member) (err error) {
	if err := config.complete(); err != nil {
		return err
	}
	if _, err := config.requireStopped(context.Background(), members, hasReplica); err != nil {
		return err
	}
	fence, err := encodeFence("")
	if err != nil {
		return err
	}
	replica := config.buildConsensusConfig()
	replica.CheckFormerState = func(former []consensus.Member, version consensus.Version, rows pebble.Reader) error {
		if err := config.requireFormerStopped(context.Background(), former, hasLeader); err != nil {
			return err
		}
		return config.checkRecoveredState(version, rows)
	}
	var recovered RestoredState
	replica.ResolveUncertain = func(command []byte, apply func([]byte) (any, error)) error {
		description, err := catalog.ResolveUncertain(command, apply)
		if description != "" {
			recovered.UncertainCalls = append(recovered.UncertainCalls, description)
		}
		return err
	}
	defer func() {
		if err == nil && config.ReportRestore != nil {
			config.ReportRestore(recovered)
		}
	}()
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

// checkRecoveredState compares the state that a recovery continues with the store. An outage of the store must not
// prevent a recovery, so its errors reject nothing.
func (c *Config) checkRecoveredState(version consensus.Version, rows pebble.Reader) error {
	cluster, err := catalog.NewReader(rows).GetCluster()
	if err != nil || c.Store == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryListTimeout)
	defer cancel()
	if err := c.checkUnrecordedDeletions(ctx, cluster.GetBackupName()); err != nil || c.AcceptsLoss {
		return err
	}
	return c.checkLaterChanges(ctx, version)
}

// checkLaterChanges rejects a state of which the store shows that it lacks committed changes.
func (c *Config) checkLaterChanges(ctx context.Context, version consensus.Version) error {
	const advice = "; run `tine cluster recover` on a server with newer data, or `tine cluster restore` on an empty " +
		"data directory. If neither is possible, add --accept-loss"
	owner, ownerErr := c.getBackups().FindOwner(ctx)
	if owner.Generation > version.Generation {
		return errcode.FailedPrecondition.Errorf("this server's data precedes an earlier restore or recovery of the " +
			"catalog, so a recovery would lose all changes since" + advice)
	}
	backedUpIndex, err := c.getBackups().FindLastEntryIndex(ctx, version.Generation, version.EntryIndex)
	if backedUpIndex > version.EntryIndex {
		return errcode.FailedPrecondition.Errorf("this server's committed log ends at entry %d, and the store has "+
			"entry %d, so a recovery would lose the changes between them"+advice, version.EntryIndex, backedUpIndex)
	}
	if err := errors.Join(ownerErr, err); err != nil {
		c.Logger.Warn("the store fails, so it cannot show whether this disk is current", "error", err)
	}
	return nil
}

// checkUnrecordedDeletions rejects a state whose backup, backupName, is not the newest, if the store has been full
// since that. deletionRecorder may then have sent a DELETE without a record, for a pack that the state still needs.
func (c *Config) checkUnrecordedDeletions(ctx context.Context, backupName string) error {
	names, _ := c.getBackups().ListNames(ctx)
	if len(names) == 0 || names[len(names)-1] <= backupName {
		return nil
	}
	if reserves, err := c.getBackups().ListReserves(ctx); err == nil && len(reserves) == 0 {
		return errcode.FailedPrecondition.Errorf("this server's data is older than backup %s, and the store has been "+
			"full since; run `tine cluster recover` on a server with newer data, or `tine cluster restore` on an "+
			"empty data directory", names[len(names)-1])
	}
	return nil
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

// RestoredState describes the state to which Restore has returned. Recover sets only UncertainCalls.
type RestoredState struct {
	// BackupName is that of the backup, or of the base whose log was replayed.
	BackupName string
	// ChangedAt is about the time of its newest change.
	ChangedAt time.Time
	// Warnings say which later states the store has, or had.
	Warnings []string
	// UncertainCalls say what became of each call of which the server cannot tell whether it has committed.
	UncertainCalls []string
}

// Restore is Recover from a backup in config.Store, into an empty directory. The empty name selects the newest state,
// which is normally the end of the backups' log.
func Restore(ctx context.Context, config Config, backupName string, members []consensus.Member) error {
	if err := config.complete(); err != nil {
		return err
	}
	if _, err := config.requireStopped(ctx, members, hasReplica); err != nil {
		return err
	}
	ctx = store.WithConfirmedListing(ctx)
	clusterID := config.Credentials.Identity().ClusterID
	replay, err := config.getBackups().PlanReplay(ctx, backupName)
	if err == nil && backupName == "" && config.StopsAtGap {
		replay, err = replay.PreferFullBackup(ctx)
	}
	if err != nil {
		return err
	}
	replay.StopsAtGap = config.StopsAtGap
	manifest := replay.Manifest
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
	replica.CheckFormerState = func(former []consensus.Member, _ consensus.Version, _ pebble.Reader) error {
		return config.requireFormerStopped(ctx, former, config.newSharedStoreCheck(ctx))
	}
	config.Logger.Info(
		"restoring the catalog", "backup", manifest.Name, "created_at", manifest.CreatedAt, "bytes", manifest.Size,
	)
	replica.LaterEntries = replay.Entries(ctx)
	contents := config.getBackups().OpenParts(ctx, manifest)
	err = consensus.Restore(replica, contents, members, slices.Insert(removals, 0, fence)...)
	if err == nil && config.ReportRestore != nil {
		config.ReportRestore(config.describeRestore(ctx, replay))
	}
	return config.finishRestore(ctx, reservationKey, err)
}

func (c *Config) describeRestore(ctx context.Context, replay *backup.Replay) RestoredState {
	state := RestoredState{BackupName: replay.Manifest.Name, ChangedAt: replay.ChangedAt}
	if replay.Gap != nil {
		state.Warnings = append(state.Warnings, "later changes are lost: "+replay.Gap.Error())
	}
	owner, _ := c.getBackups().FindOwner(ctx) // The restore has succeeded, with or without this warning.
	if generation := replay.Manifest.Generation; generation != 0 && owner.Generation > generation {
		state.Warnings = append(state.Warnings, "this state precedes an earlier restore or recovery of the catalog, "+
			"and has none of the changes that followed that")
	}
	return state
}

// getBackups is for a stopped server, which has no verifier on its store.
func (c *Config) getBackups() backup.Repository {
	return backup.Repository{Store: c.Store, ClusterID: c.Credentials.Identity().ClusterID}
}

func encodeFence(storeID string) ([]byte, error) {
	operation := &catalogv1.Command_Fence{Fence: &catalogv1.Fence{StoreId: storeID}}
	return catalog.EncodeCommand(&catalogv1.Command{Time: time.Now().UnixNano(), Operation: operation})
}
