package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// A backup knows nothing of the DELETEs that were sent after it. So the store has one object for each DELETE of packs
// that it has not acknowledged, with one key on each line after the header.

const (
	deletionHeader = "Tine pending deletion, format version 1.\n"
	// DeletionRetention is how long a request is taken to be able to arrive.
	DeletionRetention = 7 * 24 * time.Hour
)

func (r Repository) getDeletionPrefix() string { return r.ClusterID + "/backups/deletions/" }

// RecordDeletion stores the keys of a DELETE that is about to be sent. Every call writes a new recordKey, which the
// caller deletes once the store has acknowledged that DELETE. It is valid with an error too.
func (r Repository) RecordDeletion(ctx context.Context, keys []string) (recordKey string, err error) {
	recordKey = r.getDeletionPrefix() + time.Now().UTC().Format(timeLayout) + "-" + rand.Text()[:8]
	return recordKey, r.Store.Put(ctx, recordKey, []byte(deletionHeader+strings.Join(keys, "\n")+"\n"))
}

// ListDeletions yields the keys of each record of RecordDeletion that still exists.
func (r Repository) ListDeletions(ctx context.Context) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for object, err := range r.Store.List(ctx, r.getDeletionPrefix(), "") {
			var record []byte
			if err == nil {
				record, err = store.GetConfirmed(ctx, r.Store, object.Key, 0, store.ToEnd)
			}
			if err != nil && errcode.Classify(err) != errcode.NotFound {
				yield(nil, fmt.Errorf("read the pending deletions: %w", err))
				return
			}
			if !yield(strings.Fields(strings.TrimPrefix(string(record), deletionHeader)), nil) {
				return
			}
		}
	}
}

// PruneDeletions deletes the records that are older than DeletionRetention at now.
func (r Repository) PruneDeletions(ctx context.Context, now time.Time) error {
	var keys []string
	for object, err := range r.Store.List(ctx, r.getDeletionPrefix(), "") {
		if err != nil {
			return err
		}
		if now.Sub(parseNameTime(strings.TrimPrefix(object.Key, r.getDeletionPrefix()))) > DeletionRetention {
			keys = append(keys, object.Key)
		}
	}
	return r.Store.Delete(ctx, keys)
}
