package layer

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/layer/backing"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
)

// SealMounted makes every mounted layer in directory read-only, for a process that cannot start a Manager.
// It sends no request to the lower filesystem, which may have no server. No other process may have the layers open.
func SealMounted(ctx context.Context, directory string) (err error) {
	m := &Manager{
		config:  Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)},
		metrics: newMetrics(nil), layers: map[string]*Layer{}, isSealing: true,
	}
	m.guard.manager = m
	if m.backing, err = backing.Open(ctx, directory); err != nil {
		return err
	}
	defer m.backing.Close()
	ids, listErr := m.List()
	if m.startupMounts, err = overlay.ReadTable(); err != nil || listErr != nil {
		return errors.Join(err, listErr)
	}
	var group errgroup.Group
	group.SetLimit(recoveryParallelism)
	for _, id := range ids {
		group.Go(func() error {
			mount := m.startupMounts.Find(getSource(id))
			if mount == nil {
				return nil
			}
			mount.Close()
			opened, err := m.Open(ctx, id)
			if err != nil {
				return err
			}
			defer opened.Close()
			return opened.SetReadOnly(ctx)
		})
	}
	return group.Wait()
}
