package mount

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	// packCheckTimeout ends a check that gets no reply, so it is what a store outage adds to an unmount.
	packCheckTimeout     = 5 * time.Second
	packCheckConcurrency = 16
)

// checkNoPackLost returns errcode.UnsavedChanges if the leader misses a pack that head has beyond the base.
// The layer may then be the last copy. Each pack was confirmed before, so only a definite miss is an error.
func (m *Mount) checkNoPackLost(parent context.Context, c *call.Call, head *controlv1.Checkpoint) error {
	root, err := checkpoint.DecodeRoot(head)
	if root == nil || m.record.IsReadOnly {
		return err
	}
	var replyCount atomic.Uint64
	subcall := c.NewSubcall()
	subcall.IdleTimeout = min(packCheckTimeout, c.IdleTimeout/2)
	ctx, cancel := subcall.WithSharedProgress(parent, replyCount.Load)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packCheckConcurrency)
	m.visitPacksBeyondBase(ctx, *root, func(id pack.ID) {
		group.Go(func() error {
			request := &controlv1.ConfirmPackRequest{Id: catalog.EncodePackID(id), IsReadMiss: true}
			response, err := m.manager.Catalog.Control.ConfirmPack(ctx, request)
			if err == nil { // An error is neither a miss nor progress.
				replyCount.Add(1)
			}
			if response.GetState() != controlv1.PackState_PACK_STATE_MISSING {
				return nil
			}
			return errcode.UnsavedChanges.Errorf("the store has lost pack %s of checkpoint %s, so this mount may "+
				"hold its last copy: restore that pack, or save the files with `tine import` under a new name "+
				"and remove the mount with `tine discard`", id, checkpoint.FormatRef(head))
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return parent.Err() // A canceled call has not finished its check.
}

// visitPacksBeyondBase calls visit once for each pack of the entries of head that the base lacks, as far as it can
// read them before ctx ends.
func (m *Mount) visitPacksBeyondBase(ctx context.Context, head tree.Entry, visit func(pack.ID)) {
	reader := m.manager.Reader.WithRetryTimeout(0)
	var visitedPacks sync.Map
	visitObject := func(ctx context.Context, object snapshot.Object) (bool, error) {
		entry, _ := reader.ResolvePath(ctx, *m.base, object.Path) // After an error the object counts as new.
		if entry != nil && entry.Ref.Locator == object.Ref.Locator {
			return false, nil
		}
		if _, isVisited := visitedPacks.LoadOrStore(object.Ref.Locator.Pack, nil); !isVisited {
			visit(object.Ref.Locator.Pack)
		}
		return true, nil
	}
	_ = reader.Trace(ctx, snapshot.Object{Type: tree.Directory, Ref: head.Ref}, snapshot.TraceConfig{
		Visit: visitObject, HandleUnreadable: func(snapshot.Object, error) error { return nil },
	}) // Only the end of ctx fails it.
}
