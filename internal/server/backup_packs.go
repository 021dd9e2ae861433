package server

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// The catalog records when each backup begins and ends, so that the collector keeps the packs of the newest one.

// endBackupTimeout applies after the backup's own context, which may have ended.
const endBackupTimeout = 5 * time.Second

func (s *server) beginBackup(ctx context.Context) (beginIndex uint64, err error) {
	operation := &catalogv1.Command_BeginBackup{BeginBackup: &catalogv1.BeginBackup{}}
	result, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: operation})
	beginIndex, _ = result.(uint64)
	return beginIndex, err
}

// endBackup releases the packs of earlier backups if completeName is set. Otherwise the manifest may or may not
// exist, and the packs of both this backup and the previous one stay.
func (s *server) endBackup(ctx context.Context, beginIndex uint64, completeName string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endBackupTimeout)
	defer cancel()
	end := &catalogv1.EndBackup{BeginIndex: beginIndex, IsComplete: completeName != "", Name: completeName}
	_, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: &catalogv1.Command_EndBackup{EndBackup: end}})
	return err
}

// protectNewestBackup makes the catalog account for the store's newest backup before the collector deletes.
// keepsOrphans is set while that backup may be of a lost history, whose packs are orphans.
func (s *server) protectNewestBackup(ctx context.Context) (keepsOrphans bool, err error) {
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
	case len(unknownNames) > 0 && cluster.GetFenceIndex() != 0:
		if _, err := s.createBackup(ctx, s.writeScheduledBackup); err != nil {
			s.config.Logger.Warn("no orphan is deleted until the restored catalog has a backup", "error", err)
			return true, s.coverAllPacks(ctx)
		}
	case len(unknownNames) > 0 && cluster.GetBackupCoveredIndex() == 0:
		err = s.coverAllPacks(ctx)
	case cluster.GetBackupCoveredIndex() == math.MaxUint64 && len(s.backupSlot) == 0:
		err = s.endBackup(ctx, cluster.GetBackupBeginIndex(), "") // An earlier leader has abandoned it.
	default:
		err = s.releaseDeletedBackup(ctx, cluster)
	}
	return false, err
}

// coverAllPacks keeps every registered pack until the next complete backup.
func (s *server) coverAllPacks(ctx context.Context) error {
	release, err := s.acquireBackupSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	beginIndex, err := s.beginBackup(ctx)
	if err != nil {
		return err
	}
	return s.endBackup(ctx, beginIndex, "")
}

// releaseDeletedBackup frees the packs of the newest backup if the store has neither that nor a later one. Deleting it
// is the way out of a store that is too full for another backup.
func (s *server) releaseDeletedBackup(ctx context.Context, cluster *catalogv1.Cluster) error {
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
	_, err = s.proposeCommand(ctx, 0, command)
	return err
}
