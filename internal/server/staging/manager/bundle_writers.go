package manager

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// No further write is given to a server that has this many, or this many bytes.
	maxWriteCountPerServer = 8
	maxWriteBytesPerServer = 24 << 20
	// A server that has a write is asked for its state at this interval. Without a reply in writerTimeout, another
	// server takes over.
	writerPollInterval = 500 * time.Millisecond
	writerTimeout      = 2 * time.Second
)

// writerLoad is what the leader knows of one server as a writer of bundles.
type writerLoad struct {
	writeCount int
	byteCount  uint64
	// hasFailed is set by a failed write, and cleared by a probe of the same size. A store that is down must not use up
	// the bundles' numbers.
	hasFailed bool
}

func (w writerLoad) isBusy() bool {
	return w.writeCount >= maxWriteCountPerServer || w.byteCount >= maxWriteBytesPerServer
}

// chooseWriter returns the first of names that has not failed, or "" if that is busy. The packs of an overdue bundle
// are on every server, so it goes to the next follower instead. The leader is the last of names.
func chooseWriter(names []string, loads map[string]writerLoad, isOverdue bool) string {
	hasBusyFollower := false
	for index, name := range names {
		switch load := loads[name]; {
		case load.hasFailed:
		case hasBusyFollower && (!isOverdue || index == len(names)-1):
			return ""
		case load.isBusy():
			hasBusyFollower = true
		default:
			return name
		}
	}
	return ""
}

// askWriter sends request to the server name. It waits for as long as that server runs, however slow the store is.
func (m *Manager) askWriter(
	ctx context.Context, name string, request *controlv1.WriteBundleRequest,
) (*controlv1.BundleContent, error) {
	if name == m.config.ServerName {
		return m.WriteBundle(ctx, request)
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() { cancel(m.watchServer(ctx, name)) })
	content, err := m.peers.WriteBundle(ctx, name, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return content, nil
}

// watchServer returns an error once the server name does not reply, or nil when ctx ends.
func (m *Manager) watchServer(ctx context.Context, name string) error {
	for tick.Sleep(ctx, writerPollInterval); ctx.Err() == nil; tick.Sleep(ctx, writerPollInterval) {
		pollCtx, cancel := context.WithTimeout(ctx, writerTimeout)
		_, err := m.peers.GetState(pollCtx, name)
		cancel()
		if err != nil {
			return errcode.Unavailable.Errorf("the writer of the bundle does not reply: %s", err.Error())
		}
	}
	return nil
}
