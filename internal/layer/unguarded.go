package layer

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// adoptionTickCount is for how long an unguarded volume is expected to be opened. The backing filesystem then grows
// by its grant, which would otherwise be missing from the other layers' allowances.
const adoptionTickCount = 500

// unguardedVolume is a mounted volume whose layer is not open. Its overlay may still write up to its last limit.
type unguardedVolume struct {
	pendingBytes, grantedBytes int64
	sinceTick                  int
}

// findUnguardedVolumes measures the volumes that an earlier Manager left mounted.
func (g *spaceGuard) findUnguardedVolumes(ctx context.Context) {
	ids, _ := g.manager.List() // A new backing filesystem has no such directory.
	var group errgroup.Group
	group.SetLimit(recoveryParallelism)
	for _, id := range ids {
		group.Go(func() error {
			if path := g.manager.getImagePath(id); volume.IsAttached(path) {
				found, err := measureUnguardedVolume(ctx, path)
				if err != nil {
					g.manager.config.Logger.Warn("cannot read the limit of a mounted layer", "layer", id, "error", err)
				}
				g.addUnguardedVolume(id, found)
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

func measureUnguardedVolume(ctx context.Context, path string) (unguardedVolume, error) {
	opened, err := volume.Open(ctx, path)
	if err != nil {
		return unguardedVolume{}, err
	}
	defer opened.Close()
	usage, usageErr := opened.GetUsage()
	limit, limitErr := opened.GetLimit()
	unbackedBytes, unbackedErr := volume.GetUnbackedBytes(path, usage)
	if err := errors.Join(usageErr, limitErr, unbackedErr); err != nil || !opened.WasAttached {
		return unguardedVolume{}, err
	}
	treeBytes := volume.GetTreeBytes(max(limit.UnmaskedBytes, usage.UsedBytes))
	return unguardedVolume{pendingBytes: unbackedBytes + treeBytes, grantedBytes: max(limit.Bytes-usage.UsedBytes, 0)}, nil
}

func (g *spaceGuard) addUnguardedVolume(id string, added unguardedVolume) {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	if g.unguarded == nil {
		g.unguarded = map[string]unguardedVolume{}
	}
	if _, isKnown := g.unguarded[id]; !isKnown { // A layer can be closed before it was measured.
		added.sinceTick = g.getTick()
		g.unguarded[id] = added
	}
}

// sumUnguardedVolumes returns what the unguarded volumes may still take. The caller holds limitMutex.
func (g *spaceGuard) sumUnguardedVolumes(tick int) (pendingBytes, grantedBytes int64) {
	for _, unguarded := range g.unguarded {
		if pendingBytes += unguarded.pendingBytes; tick-unguarded.sinceTick > adoptionTickCount {
			pendingBytes += unguarded.grantedBytes
		} else {
			grantedBytes += unguarded.grantedBytes
		}
	}
	return pendingBytes, grantedBytes
}

// endAdoption makes the budget treat the unguarded volumes' grants as taken, because they cannot be lowered to make
// room for a new layer's reserve.
func (g *spaceGuard) endAdoption() {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	for id, unguarded := range g.unguarded {
		g.unguarded[id] = unguardedVolume{pendingBytes: unguarded.pendingBytes + unguarded.grantedBytes}
	}
	if len(g.unguarded) > 0 {
		g.updateLimitsLocked()
	}
}

// forgetUnmountedVolumes drops the unguarded volumes that were unmounted, or whose image is not among imageIDs.
func (g *spaceGuard) forgetUnmountedVolumes(imageIDs []string) {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	maps.DeleteFunc(g.unguarded, func(id string, _ unguardedVolume) bool {
		return !slices.Contains(imageIDs, id) || !volume.IsAttached(g.manager.getImagePath(id))
	})
}
