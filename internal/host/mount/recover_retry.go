package mount

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
)

const maxRecoveryDelay = 4 * time.Second

// mayRecover reports whether cause can pass, as a failure of the disk does. The layer may then be up to date.
func mayRecover(cause error) bool {
	return !errors.Is(cause, errNoRecord) && !errors.Is(cause, errNoLayer)
}

// runRecoveryRetries returns once no mount is left that may recover.
func (g *Manager) runRecoveryRetries(ctx context.Context) {
	isPending := true
	for delay := enforceRetryDelay; isPending && call.Sleep(ctx, delay); delay = min(2*delay, maxRecoveryDelay) {
		isPending = false
		for _, value := range g.unrecovered.Range {
			if u := value.(*unrecoveredMount); mayRecover(u.cause) {
				isPending = true
				g.retryRecovery(ctx, u)
			}
		}
	}
}

func (g *Manager) retryRecovery(ctx context.Context, u *unrecoveredMount) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	_, isKept := g.unrecovered.Load(u.id)
	saved, _, loadErr := g.Records.LoadMount(u.id)
	placeholders, listErr := placeholder.List()
	if !isKept || loadErr != nil || listErr != nil || g.attachGate.enter() != nil {
		return
	}
	defer g.attachGate.leave()
	isPathTaken := len(g.mounts.filter(func(m *Mount) bool { return m.record.Path == saved.Path })) > 0
	found := recovered{id: u.id, stage: u.stage, placeholders: placeholders[u.id], isOverlayDead: true}
	if isPathTaken || g.recoverMount(ctx, found) != nil {
		return
	}
	u.isRecovered = true
	g.unrecovered.Delete(u.id)
	g.unrecoveredGauge.Dec()
	g.Logger.Info("recovered a mount at a later try", "mount_id", u.id)
	for _, m := range g.mounts.filter(func(m *Mount) bool { return m.record.ID == u.id }) {
		m.resume()
	}
}

// removeOrphans frees the selected paths of mounts that this host no longer knows, as after the loss of its records.
func (g *Manager) removeOrphans(isSelected func(path string) bool) (removedCount int) {
	return placeholder.RemoveOrphans(func(id, path string) bool { return isSelected(path) && !g.hasMount(id) })
}
