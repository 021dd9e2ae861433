package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/gc"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	deletionRecordTimeout = 10 * time.Second
	maxRecordAttemptCount = 3
	memberWaitTimeout     = 3 * time.Second
	memberPollInterval    = 20 * time.Millisecond
	maxRecordedKeyCount   = 100_000
)

// deletionRecorder is a store that records each DELETE of packs until that is acknowledged.
//
// The record precedes the inner store's check for a later restore, and a restored catalog reads the records after it
// has recorded itself. So either the DELETE is not sent, or the restored catalog knows of it.
//
// Only deletions free a store that accepts no write. There the recorder first deletes the reserve. If that is not
// enough, it deletes without a record, but only once no state is left that needs the packs and that an operator could
// return to: no backup but the newest, which keeps its packs unless they were compacted, no later end of the
// backups' log, and no member whose log is behind.
type deletionRecorder struct {
	store.Store
	// records is on the store without that check.
	records backup.Repository
	states  earlierStates
	logger  *slog.Logger
	// recordTimes has the keys of the records that were left, so that a retried DELETE leaves no further one.
	recordTimes *lru.Cache[string, time.Time]
}

// earlierStates are the states of the catalog, apart from its backups, to which an operator could return.
type earlierStates interface {
	// waitForMembers returns nil once every member has the leader's whole log.
	waitForMembers(context.Context) error
	// flushLogForDeletion precedes a recorded deletion, and closeDeletedLog one that has no record.
	flushLogForDeletion(context.Context) error
	closeDeletedLog(context.Context) error
}

func newDeletionRecorder(
	guarded store.Store, records backup.Repository, states earlierStates, logger *slog.Logger,
) *deletionRecorder {
	recordTimes, _ := lru.New[string, time.Time](maxRecordedKeyCount) // It fails only for a size below 1.
	return &deletionRecorder{
		Store: guarded, records: records, states: states, logger: logger, recordTimes: recordTimes,
	}
}

// holdsPacks reports whether key is that of a pack or of an object of a bundle. Probes are packs of the workspace id 0,
// which no workspace has.
func holdsPacks(clusterID, key string) bool {
	if id, _, err := pack.ParseNumberedKey(clusterID, key); err == nil {
		return id.Workspace != 0
	}
	_, _, err := pack.ParseBundleKey(clusterID, key)
	return err == nil
}

func (r *deletionRecorder) needsRecord(key string) bool {
	if !holdsPacks(r.records.ClusterID, key) {
		return false
	}
	recordedAt, isRecorded := r.recordTimes.Get(key)
	return !isRecorded || time.Since(recordedAt) > backup.DeletionRetention/2
}

// recordDeletion tries again after any error but errcode.NoSpace, since one lost or slow reply is no sign of a full
// store. recordKeys has the key of each try, with an error too.
func (r *deletionRecorder) recordDeletion(ctx context.Context, keys []string) (recordKeys []string, err error) {
	for range maxRecordAttemptCount {
		recordCtx, cancel := context.WithTimeout(ctx, deletionRecordTimeout)
		var recordKey string
		recordKey, err = r.records.RecordDeletion(recordCtx, keys)
		cancel()
		recordKeys = append(recordKeys, recordKey)
		if err == nil || errcode.Classify(err) == errcode.NoSpace {
			break
		}
	}
	return recordKeys, err
}

func (r *deletionRecorder) Delete(ctx context.Context, keys []string) error {
	// A key that has its record has also had its flush of the log.
	if !slices.ContainsFunc(keys, r.needsRecord) {
		return r.Store.Delete(ctx, keys)
	}
	flushCtx, cancelFlush := context.WithCancel(ctx)
	var flush errgroup.Group
	defer func() { cancelFlush(); _ = flush.Wait() }() // Its error matters only where the deletion waits for it.
	flush.Go(func() error { return r.states.flushLogForDeletion(flushCtx) })
	recordKeys, recordErr := r.recordDeletion(ctx, keys)
	// A store that deletes but does not write is full, whatever its error says.
	if recordErr != nil && r.records.Store.Delete(ctx, recordKeys) == nil && r.records.DeleteReserves(ctx) == nil {
		recordKeys, recordErr = r.recordDeletion(ctx, keys)
		if recordErr != nil && r.records.Store.Delete(ctx, recordKeys) == nil {
			cancelFlush()
			return r.deleteUnrecorded(ctx, keys, recordErr)
		}
	}
	if recordErr != nil {
		return recordErr
	}
	if flush.Wait() != nil { // One reply may have been lost, or the reserve may have made room since.
		if err := r.states.flushLogForDeletion(ctx); err != nil {
			_ = r.records.Store.Delete(ctx, recordKeys) // PruneDeletions removes what remains.
			return err
		}
	}
	if err := r.Store.Delete(ctx, keys); err != nil {
		for _, key := range keys {
			r.recordTimes.Add(key, time.Now())
		}
		return err
	}
	_ = r.records.Store.Delete(ctx, recordKeys) // PruneDeletions removes what remains.
	return nil
}

// deleteUnrecorded deletes keys from a store that has rejected their record with recordErr.
func (r *deletionRecorder) deleteUnrecorded(ctx context.Context, keys []string, recordErr error) error {
	names, err := r.records.ListNames(store.WithConfirmedListing(ctx))
	if err != nil {
		return err
	}
	if len(names) > 1 {
		return fmt.Errorf("%w, which a restore of an older backup would need; "+
			"if the store is full, delete by hand every manifest that precedes %s, and run `tine gc`: %w",
			gc.ErrDeletionUnrecorded, r.records.GetManifestKey(names[len(names)-1]), recordErr)
	}
	if len(names) == 1 && gc.MayBackupNameKeys(ctx) {
		return fmt.Errorf("%w, which a restore of the newest backup would need for compacted bundles: %w",
			gc.ErrDeletionUnrecorded, recordErr)
	}
	if err := r.states.waitForMembers(ctx); err != nil {
		return fmt.Errorf("%w, which a recovery from a server that lags would need: %s: %w",
			gc.ErrDeletionUnrecorded, err.Error(), recordErr)
	}
	if err := r.states.closeDeletedLog(ctx); err != nil {
		return fmt.Errorf("%w, which a restore of the backups' log would need: %s: %w",
			gc.ErrDeletionUnrecorded, err.Error(), recordErr)
	}
	r.logger.Warn("the store accepts no write, so packs are deleted without a record", "error", recordErr)
	return r.Store.Delete(ctx, keys)
}

// waitForMembers returns nil once every member has each entry that this leader had at the call.
func (s *server) waitForMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, memberWaitTimeout)
	defer cancel()
	startTime := time.Now()
	var requiredIndex uint64
	err := errors.New("this server is not the leader")
	for tick.Sleep(ctx, memberPollInterval) {
		status := s.node.GetStatus()
		if !status.IsLeader || status.RefreshedAt.Before(startTime) {
			continue
		}
		requiredIndex = cmp.Or(requiredIndex, status.CommitIndex)
		index := slices.IndexFunc(status.Members, func(member consensus.MemberStatus) bool {
			return member.MatchIndex < requiredIndex
		})
		if index < 0 {
			return nil
		}
		err = fmt.Errorf("server %q is behind; start it, or run `tine cluster remove-server`",
			status.Members[index].Name)
	}
	return err
}
