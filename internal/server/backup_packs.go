package server

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/gc"
)

// The catalog records when each backup begins and ends, so that the collector keeps the packs of the newest one.

// endBackupTimeout applies after the backup's own context, which may have ended.
const endBackupTimeout = 5 * time.Second

func beginBackup(ctx context.Context, execute gc.Executor) (beginIndex uint64, err error) {
	operation := &catalogv1.Command_BeginBackup{BeginBackup: &catalogv1.BeginBackup{}}
	result, err := execute(ctx, &catalogv1.Command{Operation: operation})
	beginIndex, _ = result.(uint64)
	return beginIndex, err
}

// endBackup releases the packs of earlier backups if completeName is set. Otherwise the manifest may or may not
// exist, and the packs of both this backup and the previous one stay.
func endBackup(ctx context.Context, execute gc.Executor, beginIndex uint64, completeName string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endBackupTimeout)
	defer cancel()
	end := &catalogv1.EndBackup{BeginIndex: beginIndex, IsComplete: completeName != "", Name: completeName}
	_, err := execute(ctx, &catalogv1.Command{Operation: &catalogv1.Command_EndBackup{EndBackup: end}})
	return err
}

// protectNewestBackup makes the catalog account for the store's newest backup before the collector deletes.
// keepsOrphans is set while that backup may be of a lost history, whose packs are orphans.
// A dry run, which has a simulation, assumes that a backup would succeed.
func (s *server) protectNewestBackup(ctx context.Context, simulation gc.Executor) (keepsOrphans bool, err error) {
	execute := simulation
	if simulation == nil {
		execute = collectedCatalog{s}.Execute
	}
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return false, err
	}
	// Until this catalog has completed a backup, the newest is of a lost history or of release 0.2.0.
	var unknownNames []string
	if cluster.GetBackupReleasedIndex() <= cluster.GetFenceIndex() {
		unknownNames, err = s.getBackups().ListNames(ctx)
	}
	switch {
	case err != nil:
	case len(unknownNames) > 0 && cluster.GetFenceIndex() != 0 && simulation != nil:
		err = recordBackup(ctx, simulation, "simulated")
	case len(unknownNames) > 0 && cluster.GetFenceIndex() != 0:
		if _, err := s.createBackup(ctx, s.writeScheduledBackup); err != nil {
			s.config.Logger.Warn("no orphan is deleted until the restored catalog has a backup", "error", err)
			return true, s.coverAllPacks(ctx, execute)
		}
	case len(unknownNames) > 0 && cluster.GetBackupCoveredIndex() == 0:
		err = s.coverAllPacks(ctx, execute)
	case cluster.GetBackupCoveredIndex() == math.MaxUint64 && len(s.backupSlot) == 0:
		err = endBackup(ctx, execute, cluster.GetBackupBeginIndex(), "") // An earlier leader has abandoned it.
	default:
		err = s.releaseDeletedBackup(ctx, execute, cluster)
	}
	return false, err
}

// coverAllPacks keeps every registered pack until the next complete backup.
func (s *server) coverAllPacks(ctx context.Context, execute gc.Executor) error {
	release, err := s.acquireBackupSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	return recordBackup(ctx, execute, "")
}

// recordBackup begins and ends a backup in the catalog, and writes none. completeName is that of endBackup.
func recordBackup(ctx context.Context, execute gc.Executor, completeName string) error {
	beginIndex, err := beginBackup(ctx, execute)
	if err != nil {
		return err
	}
	return endBackup(ctx, execute, beginIndex, completeName)
}

// releaseDeletedBackup frees the packs of the newest backup if the store has neither that nor a later one. Deleting it
// is the way out of a store that is too full for another backup.
func (s *server) releaseDeletedBackup(ctx context.Context, execute gc.Executor, cluster *catalogv1.Cluster) error {
	beginIndex := cluster.GetBackupBeginIndex()
	isRunning := cluster.GetBackupCoveredIndex() == math.MaxUint64
	name := cluster.GetBackupName()
	if cluster.GetBackupCoveredIndex() == 0 || (isRunning && cluster.GetBackupReleasedIndex() >= beginIndex) {
		return nil
	}
	if name != "" {
		// A listing may omit a manifest. After any other error the packs stay.
		if _, err := s.getBackups().ReadManifest(ctx, name); errcode.Classify(err) != errcode.NotFound {
			return nil
		}
	}
	names, err := s.getBackups().ListNames(ctx)
	if err != nil || slices.ContainsFunc(names, func(listed string) bool { return listed > name }) {
		return err
	}
	s.config.Logger.Warn("the store lacks the newest backup, so no pack is kept for it", "backup", name)
	command := &catalogv1.Command{}
	if isRunning {
		release := &catalogv1.ReleaseEarlierBackups{BeginIndex: beginIndex}
		command.Operation = &catalogv1.Command_ReleaseEarlierBackups{ReleaseEarlierBackups: release}
	} else {
		release := &catalogv1.ReleaseBackup{BeginIndex: beginIndex}
		command.Operation = &catalogv1.Command_ReleaseBackup{ReleaseBackup: release}
	}
	_, err = execute(ctx, command)
	return err
}
