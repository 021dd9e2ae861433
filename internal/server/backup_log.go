package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/gc"
)

const (
	firstWorkspacePollInterval = 100 * time.Millisecond
	logFlushTimeout            = 20 * time.Second
	// maxDeletionDelay is how long a store that rejects the log stops the collection. It may be nearly full.
	maxDeletionDelay = time.Minute
	// A leader whose backups have failed for suspectBackupFailureDuration tests whether it alone has lost the store.
	suspectBackupFailureDuration = time.Second
	// maxSegmentDuration is what a working store takes to write and confirm a segment.
	maxSegmentDuration = time.Second
)

func (s *server) newShipper() *backup.Shipper {
	return backup.NewShipper(backup.ShipperConfig{
		Node: s.node, GetRepository: s.getBackups, Interval: s.config.BackupLogInterval,
		MinLogBytes: s.config.MinBackupLogBytes, DescribeCommand: describeCommand, PrepareStore: s.prepareBackupStore,
		ConfirmKey: s.confirmKey, PruneLog: s.pruneLog, Logger: s.config.Logger,
	})
}

// describeCommand implements backup.ShipperConfig.DescribeCommand. An idle cluster logs only maintenance.
func describeCommand(encoded []byte) (loggedAt time.Time, isMaintenance bool) {
	command := &catalogv1.Command{}
	_ = proto.Unmarshal(encoded, command) // It has been applied, so it is valid.
	switch command.GetOperation().(type) {
	case *catalogv1.Command_ExpireRequests, *catalogv1.Command_Collect, *catalogv1.Command_RecordScrub:
		isMaintenance = true
	}
	return time.Unix(0, command.GetTime()), isMaintenance
}

// prepareBackupStore returns nil if the store is the cluster's, and this catalog is its newest.
func (s *server) prepareBackupStore(ctx context.Context) error {
	cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	s.store.SetStoreID(cluster.GetStoreId()) // followStoreID may lag behind a restore.
	if err := s.store.Verify(ctx); err != nil {
		return err
	}
	if err := s.ensureStoreClaimed(ctx); err != nil {
		return err
	}
	return s.checkRestores(ctx)
}

// shipsLog is false until the catalog has had a workspace, since the log claims the store.
func (s *server) shipsLog(ctx context.Context) bool {
	if s.config.BackupInterval < 0 {
		return false
	}
	cluster, _ := readLocal(ctx, s, (*catalog.Reader).GetCluster) // A replica that fails stops the server.
	return max(cluster.GetEventCount(), cluster.GetCheckpointCount(), cluster.GetFenceIndex()) > 0
}

func (s *server) runLogShipping(ctx context.Context) {
	for s.config.BackupInterval >= 0 && ctx.Err() == nil {
		if s.shipsLog(ctx) {
			s.shipper.Run(ctx)
		}
		tick.Sleep(ctx, firstWorkspacePollInterval)
	}
}

func (s *server) pruneLog(ctx context.Context) {
	release, err := s.acquireBackupSlot(ctx)
	if err != nil {
		return
	}
	defer release()
	s.pruneLogInSlot(ctx)
}

// pruneLogInSlot deletes nothing while collection is suspended. Each restore writes a base, and the operator may still
// return to the end of the log from before the first.
func (s *server) pruneLogInSlot(ctx context.Context) {
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil || cluster.GetCollectionSuspended() {
		return
	}
	if err := s.getBackups().PruneLog(ctx); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("cannot delete the old parts of the backups' log", "error", err)
	}
}

// flushLogForDeletion returns nil once the end of the log needs no pack that is garbage now, or the store is too full
// for that log. The audit of a restore then finds the checkpoints that have lost packs.
func (s *server) flushLogForDeletion(ctx context.Context) error {
	if !s.shipsLog(ctx) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, logFlushTimeout)
	defer cancel()
	err := s.shipper.Flush(ctx)
	if err == nil || errors.Is(err, errcode.NoSpace) || s.shipper.GetStatus().FailingFor > maxDeletionDelay {
		return nil
	}
	if !errors.Is(err, errStoreFailure) {
		err = fmt.Errorf("%w: %w", errStoreFailure, err)
	}
	return fmt.Errorf("%w, which is the backup of the catalog's last changes: %w", gc.ErrDeletionUnrecorded, err)
}

func (s *server) closeDeletedLog(ctx context.Context) error { return s.shipper.CloseDeletedLog(ctx) }

// getBackupLagSeconds returns the age of the oldest change that a restore would lose, or 0 on a follower.
// The log has the command of a staged pack, but not its data.
func (s *server) getBackupLagSeconds(ctx context.Context) float64 {
	if leadership, _ := s.node.GetLeadership(); !leadership.IsLeader || !s.shipsLog(ctx) {
		return 0
	}
	staged, _ := s.staging.GetStatus(nil) // A replica that fails stops the server.
	return max(s.shipper.GetStatus().Lag.Seconds(), staged.GetOldestSeconds())
}

// describeBackups returns nil if this server ships no log.
func (s *server) describeBackups(ctx context.Context) *controlv1.BackupStatus {
	if !s.shipsLog(ctx) {
		return nil
	}
	status := s.shipper.GetStatus()
	described := &controlv1.BackupStatus{LagSeconds: s.getBackupLagSeconds(ctx)}
	if !status.ChangedAt.IsZero() {
		described.NewestChangeAt = timestamppb.New(status.ChangedAt)
	}
	if status.Err != nil {
		described.Error = strings.ToValidUTF8(status.Err.Error(), "\uFFFD")
	}
	return described
}

func (s *server) newBackupGauges() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tine_server_backup_lag_seconds",
			Help: "Age of the oldest change of the catalog or staged pack that the store lacks. It is 0 on a follower.",
		}, func() float64 { return s.getBackupLagSeconds(context.Background()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tine_server_backed_up_change_timestamp_seconds",
			Help: "Time of the newest change of the catalog that is backed up. It is 0 on a follower.",
		}, func() float64 { return float64(max(s.shipper.GetStatus().ChangedAt.Unix(), 0)) }),
	}
}
