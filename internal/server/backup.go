package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

const (
	maxBackupCheckInterval = time.Minute
	// backupFlushTimeout is below the command line's timeout, so that the error names the store.
	backupFlushTimeout = 55 * time.Second
	backupReplyMargin  = 2 * time.Second
)

func (s *server) Backup(
	ctx context.Context, _ *connect.Request[controlv1.BackupRequest],
) (*connect.Response[controlv1.BackupResponse], error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	manifest, err := s.createBackupBeforeDeadline(ctx)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&controlv1.BackupResponse{
		Name: manifest.Name, Size: uint64(manifest.Size), CreatedAt: timestamppb.New(manifest.CreatedAt),
	}), nil
}

// createBackupBeforeDeadline ends just before its caller gives up, so that the reply can say what it was waiting for.
func (s *server) createBackupBeforeDeadline(ctx context.Context) (*backup.Manifest, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/4, backupReplyMargin)))
		defer cancel()
	}
	manifest, err := s.createBackup(ctx, s.writeFullBackup)
	if err != nil && ctx.Err() != nil {
		return nil, errcode.Unavailable.Errorf("the backup, or an earlier one that it waits for, has not ended within "+
			"the call's timeout: %w: %s", errStoreFailure, err.Error())
	}
	return manifest, err
}

func (s *server) getBackups() backup.Repository {
	return backup.Repository{
		Store: s.store, ClusterID: s.config.Credentials.Identity().ClusterID, StoreID: s.store.GetStoreID(),
	}
}

func (s *server) acquireBackupSlot(ctx context.Context) (release func(), err error) {
	select {
	case s.backupSlot <- struct{}{}:
		return func() { <-s.backupSlot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *server) createBackup(ctx context.Context, produce backup.Producer) (*backup.Manifest, error) {
	release, err := s.acquireBackupSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := s.store.Verify(ctx); err != nil {
		return nil, err
	}
	if err := s.ensureStoreClaimed(ctx); err != nil {
		return nil, err
	}
	// No pack is deleted from the beginning on, so a backup that waited only then would keep a full store full.
	if err := s.waitForStagedPacks(ctx); err != nil {
		return nil, err
	}
	execute := collectedCatalog{s}.Execute
	beginIndex, err := beginBackup(ctx, execute)
	if err != nil {
		return nil, err
	}
	backups := s.getBackups()
	manifest, err := backups.Create(ctx, func(ctx context.Context, next *backup.Manifest, writer io.Writer) error {
		if err := produce(ctx, next, writer); err != nil {
			return err
		}
		return s.prepareManifest(ctx, beginIndex)
	})
	if err == nil {
		err = s.confirmBackup(ctx, manifest)
	}
	var completeName string
	if err == nil {
		completeName = manifest.Name
	}
	if err := endBackup(ctx, execute, beginIndex, completeName); err != nil {
		s.config.Logger.Warn("the packs of the previous backup stay until the next one", "error", err)
	}
	if err != nil {
		return nil, err
	}
	s.metrics.backupTime.Set(float64(manifest.CreatedAt.Unix()))
	s.config.Logger.Info("backed up the catalog", "backup", manifest.Name, "bytes", manifest.Size,
		"is_incremental", manifest.Log != nil)
	if err := s.getBackups().Prune(ctx, s.config.BackupCount); err != nil {
		s.config.Logger.Warn("cannot delete old backups", "error", err)
	}
	s.pruneLogInSlot(ctx)
	if err := s.getBackups().PruneDeletions(ctx, time.Now()); err != nil {
		s.config.Logger.Warn("cannot delete old records of pending deletions", "error", err)
	}
	if err := s.getBackups().EnsureReserve(ctx); err != nil {
		s.config.Logger.Warn("cannot reserve space in the store for the record of a recovery", "error", err)
	}
	return manifest, nil
}

// confirmBackup returns nil once a majority of the voters finds manifest. A backup that a leader has written to a copy
// of the store must not release the packs of the previous one, which is still the newest in the cluster's store.
func (s *server) confirmBackup(ctx context.Context, manifest *backup.Manifest) error {
	return s.confirmKey(ctx, s.getBackups().GetManifestKey(manifest.Name))
}

// writeFullBackup is the backup.Producer of a backup that needs no log.
func (s *server) writeFullBackup(ctx context.Context, manifest *backup.Manifest, writer io.Writer) error {
	version, err := s.node.GetVersion()
	if err != nil {
		return err
	}
	manifest.Generation = version.Generation
	manifest.EntryIndex = version.EntryIndex
	return s.node.Backup(ctx, writer)
}

// writeScheduledBackup is the backup.Producer that names the end of the log, if there is one.
func (s *server) writeScheduledBackup(ctx context.Context, manifest *backup.Manifest, writer io.Writer) error {
	if !s.shipsLog(ctx) {
		return s.writeFullBackup(ctx, manifest, writer)
	}
	return s.shipper.DescribeEnd(ctx, manifest)
}

// prepareManifest returns nil once the store has every pack that the written catalog shows as staged. A backup holds no
// pack, so its manifest must not be written before that.
func (s *server) prepareManifest(ctx context.Context, beginIndex uint64) error {
	if err := s.waitForStagedPacks(ctx); err != nil {
		return err
	}
	// Once a later leader has ended this backup, a pack may stop being staged by its deletion instead of its flush.
	cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	if cluster.GetBackupBeginIndex() != beginIndex || cluster.GetBackupCoveredIndex() != math.MaxUint64 {
		return errcode.Unavailable.Errorf("another leader has ended the backup that began at index %d", beginIndex)
	}
	return s.checkRestores(ctx) // The newest backup is the default of the next restore.
}

// waitForStagedPacks returns nil once the store has every pack that is staged now.
func (s *server) waitForStagedPacks(ctx context.Context) error {
	view, err := s.node.OpenView()
	if err != nil {
		return err
	}
	if err := view.Close(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupFlushTimeout)
	defer cancel()
	if err := s.staging.WaitForFlush(ctx, view.Index); err != nil {
		return fmt.Errorf("%w: %w", errStoreFailure, err)
	}
	return nil
}

// runRestoreRecording makes the last restore or recovery known to the next one, and to every earlier catalog.
func (s *server) runRestoreRecording(ctx context.Context) {
	s.retryTask(ctx, "record the last restore in the store", func() error { return s.ensureRestoreRecorded(ctx) })
}

// runBackups takes its schedule from the store, so that a change of leader neither adds nor delays a backup.
func (s *server) runBackups(ctx context.Context) {
	s.repeatTask(ctx, "back up the catalog", min(s.config.BackupInterval, maxBackupCheckInterval), func() error {
		// A newest backup that is missing or corrupt counts as none.
		previous := s.startedAt
		newest, err := s.getBackups().ReadManifest(ctx, "")
		if err == nil {
			if err := s.confirmBackup(ctx, newest); err != nil {
				return err
			}
			previous = newest.CreatedAt
			s.metrics.backupTime.Set(float64(previous.Unix()))
		} else if !errors.Is(err, errcode.NotFound) && !errors.Is(err, errcode.Corrupt) {
			return err
		}
		// A backup that is dated far ahead by a wrong clock must not stop the schedule.
		if time.Since(previous).Abs() < s.config.BackupInterval {
			return nil
		}
		if _, err := s.createBackup(ctx, s.writeScheduledBackup); err != nil || s.config.ScrubInterval < 0 {
			return err
		}
		return s.shipper.VerifyShare(ctx)
	})
}
