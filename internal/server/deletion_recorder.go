package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/internal/backup"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	deletionRecordTimeout = 10 * time.Second
	maxRecordAttemptCount = 3
	maxRecordedKeyCount   = 100_000
)

// deletionRecorder is a store that records each DELETE of packs until that is acknowledged.
//
// The record precedes the inner store's check for a later restore, and a restored catalog reads the records after it
// has recorded itself. So either the DELETE is not sent, or the restored catalog knows of it.
type deletionRecorder struct {
	store.Store
	// records is on the store without that check.
	records backup.Repository
	logger  *slog.Logger
	// recordTimes has the keys of the records that were left, so that a retried DELETE leaves no further one.
	recordTimes *lru.Cache[string, time.Time]
}

func newDeletionRecorder(guarded store.Store, records backup.Repository, logger *slog.Logger) *deletionRecorder {
	recordTimes, _ := lru.New[string, time.Time](maxRecordedKeyCount) // It fails only for a size below 1.
	return &deletionRecorder{Store: guarded, records: records, logger: logger, recordTimes: recordTimes}
}

func (r *deletionRecorder) needsRecord(key string) bool {
	id, _, err := pack.ParseNumberedKey(r.records.ClusterID, key)
	if err != nil || id.Workspace == 0 { // No workspace has the id 0.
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
	if !slices.ContainsFunc(keys, r.needsRecord) {
		return r.Store.Delete(ctx, keys)
	}
	recordKeys, recordErr := r.recordDeletion(ctx, keys)
	if recordErr != nil {
		// A store that deletes but does not write is full, whatever its error says, and only deletions can free it.
		if err := r.records.Store.Delete(ctx, recordKeys); err != nil {
			return recordErr
		}
		r.logger.Warn("the store accepts no write, so packs are deleted without a record", "error", recordErr)
		return r.Store.Delete(ctx, keys)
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
