package server

import (
	"context"
	"math"
	"time"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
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

// endBackup releases the packs of earlier backups if isComplete is set. Otherwise the manifest may or may not exist,
// and the packs of both this backup and the previous one stay.
func (s *server) endBackup(ctx context.Context, beginIndex uint64, isComplete bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endBackupTimeout)
	defer cancel()
	end := &catalogv1.EndBackup{BeginIndex: beginIndex, IsComplete: isComplete}
	_, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: &catalogv1.Command_EndBackup{EndBackup: end}})
	return err
}

// protectNewestBackup makes the catalog account for the store's newest backup before the collector deletes.
func (s *server) protectNewestBackup(ctx context.Context) error {
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	isPending := cluster.GetBackupCoveredIndex() == math.MaxUint64
	if cluster.GetBackupBeginIndex() > cluster.GetFenceIndex() {
		if isPending && len(s.backupSlot) == 0 {
			return s.endBackup(ctx, cluster.GetBackupBeginIndex(), false) // An earlier leader has abandoned it.
		}
		return nil
	}
	// This catalog has made no backup, so the newest is of a lost history or of release 0.2.0.
	names, err := s.getBackups().ListNames(ctx)
	if err != nil || (len(names) == 0 && !isPending) {
		return err
	}
	if cluster.GetFenceIndex() != 0 {
		_, err := s.createBackup(ctx) // The lost history's packs are about to go as orphans.
		return err
	}
	release, err := s.acquireBackupSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	beginIndex, err := s.beginBackup(ctx)
	if err != nil {
		return err
	}
	return s.endBackup(ctx, beginIndex, false)
}
