package manager

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// putFunc writes data under key, and proves that the cluster's store has it.
type putFunc func(ctx context.Context, key string, data []byte) error

// putAndConfirm is the putFunc that reads the object back, and has a majority of the voters find it.
func (m *Manager) putAndConfirm(ctx context.Context, key string, data []byte) error {
	putCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The time in this server's own queue does not count, or an overload would waste the PUTs that it has sent.
	timeout := time.AfterFunc(requestTimeout, cancel)
	defer timeout.Stop()
	putCtx = store.WithTrace(putCtx, func(event store.Event) {
		switch event {
		case store.EventQueued:
			timeout.Stop()
		case store.EventActive:
			timeout.Reset(requestTimeout)
		}
	})
	if err := m.config.Store.Put(putCtx, key, data); err != nil {
		return err
	}
	return m.ConfirmKey(ctx, key)
}

// putProbe writes and deletes an object of size.
func (m *Manager) putProbe(ctx context.Context, size int, put putFunc) error {
	key := pack.NewProbeID(time.Now()).Key(m.config.ClusterID)
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails. A store that deduplicates would write no block for known data.
	if err := put(ctx, key, data); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeValidity)
	defer cancel()
	_ = m.config.Store.Delete(ctx, []string{key}) // The collector deletes what remains.
	return nil
}
