package layer

import (
	"context"
	"errors"
	"math"

	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// findUnmarkedFlags makes clearFlags run if a power loss has kept flags that startFlaggingOpenFiles set before the
// marker. It looks first, because clearFlags also removes a job's own flags. It needs mountMutex.
//
// The daemon's start waits for it, so a large layer is searched in the background.
func (l *Layer) findUnmarkedFlags(ctx context.Context) error {
	if !l.mayHaveUnmarkedFlags || l.getRecord().HasFlags {
		return nil
	}
	l.mayHaveUnmarkedFlags = false
	isFlagged, err := immutable.Layer{Root: l.root}.HasFlaggedFile(ctx, maxAwaitedFileCount)
	if isFlagged {
		return setFlagMarker(l.root, true)
	} else if err != nil {
		l.manager.background.Go(func() {
			if err := l.clearUnmarkedFlags(l.manager.lifetime); err != nil && l.manager.lifetime.Err() == nil {
				l.manager.config.Logger.Warn("cannot search a layer for immutable files", "layer", l.id, "error", err)
			}
		})
	}
	return nil
}

// clearUnmarkedFlags holds no lock of the layer during its search. It does nothing in a closed layer.
func (l *Layer) clearUnmarkedFlags(ctx context.Context) (err error) {
	l.manager.flagSearchMutex.Lock()
	defer l.manager.flagSearchMutex.Unlock()
	root := -1
	_ = l.useVolume(func() error { // It fails only for a closed layer.
		root, err = fd.OpenDirectory(l.root, ".")
		return nil
	})
	if root < 0 {
		return err
	}
	isFlagged, searchErr := immutable.Layer{Root: root}.HasFlaggedFile(ctx, math.MaxInt64)
	fd.Close(root)
	_ = l.useMount(func() error { // It fails only for a closed layer.
		err = searchErr
		if isFlagged && !l.getRecord().HasFlags { // Otherwise a switch or a restriction has set the flags.
			err = setFlagMarker(l.root, true)
			if !l.isReadOnly {
				err = errors.Join(err, l.clearFlags(ctx))
			}
		}
		return nil
	})
	return err
}
