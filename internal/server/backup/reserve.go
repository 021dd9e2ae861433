package backup

import (
	"context"
	"crypto/rand"
	"fmt"
)

// A deletion of packs needs RecordDeletion, and in a recovered catalog RecordRestore, both of which a full store
// rejects. A reserve is an object that no catalog reads, so any may delete it to make room for those records.

const reserveBytes = 1 << 20

func (r Repository) getReservePrefix() string { return r.ClusterID + "/backups/reserves/" }

// EnsureReserve stores a reserve, unless the store has one.
func (r Repository) EnsureReserve(ctx context.Context) error {
	if keys, err := r.ListReserves(ctx); err != nil || len(keys) > 0 {
		return err
	}
	data := make([]byte, reserveBytes)
	_, _ = rand.Read(data) // It never fails. Zeros would take no space in a store that compresses.
	return r.Store.Put(ctx, r.getReservePrefix()+rand.Text()[:8], data)
}

// DeleteReserves deletes every reserve.
func (r Repository) DeleteReserves(ctx context.Context) error {
	keys, err := r.ListReserves(ctx)
	if len(keys) == 0 {
		return err
	}
	return r.Store.Delete(ctx, keys)
}

// ListReserves returns the key of each reserve.
func (r Repository) ListReserves(ctx context.Context) (keys []string, err error) {
	for object, err := range r.Store.List(ctx, r.getReservePrefix(), "") {
		if err != nil {
			return nil, fmt.Errorf("list the reserves of the store: %w", err)
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}
