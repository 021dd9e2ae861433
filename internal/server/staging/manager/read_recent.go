package manager

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

const (
	// maxRecentAge is about how long the servers keep a stored pack at 250 checkpoints a second.
	maxRecentAge      = 15 * time.Minute
	recentReadTimeout = 500 * time.Millisecond
	// recentReadPause follows a failed read, so that a paused server does not delay each miss.
	recentReadPause = 10 * time.Second
)

// ReadRecentPack returns the bytes of extent from a server's copy, which spares the store a request for a small part of
// a bundle. They are short where the pack ends. A copy does not show that the pack is stored, or registered.
func (m *Manager) ReadRecentPack(ctx context.Context, extent pack.Extent) (data []byte, isFound bool) {
	id, hasBundle := extent.Pack.GetBundle()
	if !hasBundle || time.Since(staging.GetSlotEnd(id)).Abs() > maxRecentAge {
		return nil, false
	}
	if m.log != nil {
		if data, _, err := m.log.ReadRange(extent, true); err == nil {
			return data, true
		}
	}
	if failedAt := m.recentReadFailedAt.Load(); failedAt != nil && time.Since(*failedAt) < recentReadPause {
		return nil, false
	}
	readCtx, cancel := context.WithTimeout(ctx, recentReadTimeout)
	defer cancel()
	data, err := m.peers.GetRecent(readCtx, extent)
	if err != nil && !errors.Is(err, errcode.NotFound) && ctx.Err() == nil {
		m.recentReadFailedAt.Store(new(time.Now()))
	}
	return data, err == nil
}
