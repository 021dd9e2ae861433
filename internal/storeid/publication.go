package storeid

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// maxRememberedCheckCount covers the packs of an import of 500 GB.
	maxRememberedCheckCount = 1 << 16
	// A Confirmer runs at most maxRunningCheckCount packChecks, and one publication at most a quarter of them.
	maxRunningCheckCount = 256
	// packCheckTimeout is as long as a host repeats one call of the control service.
	packCheckTimeout = time.Minute
)

// ErrCheckPending says that the context of CheckPublication ended first. Its reads continue, for a repeated call.
var ErrCheckPending = errcode.Unavailable.Errorf("the servers are still reading the upload from their store")

// packCheck is one confirmation of a pack that an earlier release has uploaded. err is valid once done is closed.
type packCheck struct {
	done chan struct{}
	err  error
}

// CheckPublication confirms the packs of a host of release 0.2.0 or earlier, which has no proof that they are stored.
// It reads each of unreadIDs whole, and one byte of each of otherIDs unless ConfirmPack has found that pack.
func (c *Confirmer) CheckPublication(ctx context.Context, unreadIDs, otherIDs []pack.ID) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxRunningCheckCount / 4)
	for _, id := range unreadIDs {
		group.Go(func() error { return c.waitForCheck(groupCtx, id, reasonUpload) })
	}
	for _, id := range otherIDs {
		group.Go(func() error { return c.waitForCheck(groupCtx, id, reasonReadBack) })
	}
	if err := group.Wait(); errors.Is(err, ErrCheckPending) {
		return err
	} else if err != nil {
		return fmt.Errorf("nothing was saved, because the leader did not confirm the upload: %w", err)
	}
	for _, id := range unreadIDs {
		c.checks.Remove(id)
	}
	return nil
}

// waitForCheck returns the result of the check of the pack id, which it starts unless one has succeeded or is running.
func (c *Confirmer) waitForCheck(ctx context.Context, id pack.ID, reason checkReason) error {
	started, isStarted := c.checks.Get(id)
	if !isStarted {
		if c.checkSlots.Acquire(ctx, 1) != nil {
			return ErrCheckPending
		}
		started = &packCheck{done: make(chan struct{})}
		c.checks.Add(id, started)
		go c.runCheck(context.WithoutCancel(ctx), started, id, reason)
	}
	select {
	case <-started.done:
		return started.err
	case <-ctx.Done():
		return ErrCheckPending
	}
}

// runCheck releases one of c.checkSlots.
func (c *Confirmer) runCheck(ctx context.Context, started *packCheck, id pack.ID, reason checkReason) {
	defer c.checkSlots.Release(1)
	defer close(started.done)
	ctx, cancel := context.WithTimeout(ctx, packCheckTimeout)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	// The limit of the pack's host has admitted its PUT.
	state, err := c.confirmAwaitedPack(store.WithRemotePacing(ctx), id, reason)
	if state == controlv1.PackState_PACK_STATE_MISSING {
		err = NewMissingObjectError(id.Key(c.verifier.clusterID))
	}
	if err != nil {
		c.checks.Remove(id)
	}
	started.err = err
}

// recordWholeRead spares a later CheckPublication the pack id.
func (c *Confirmer) recordWholeRead(id pack.ID) {
	finished := &packCheck{done: make(chan struct{})}
	close(finished.done)
	c.checks.Add(id, finished)
}

// Close stops the reads that outlast their CheckPublication, and waits for them.
func (c *Confirmer) Close() {
	c.endLifetime()
	_ = c.checkSlots.Acquire(context.Background(), maxRunningCheckCount) // Only the end of a context fails it.
}
