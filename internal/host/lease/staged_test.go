package lease_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

func TestOnlyPacksAfterTheLastCompleteBaseMayBeStaged(t *testing.T) {
	keeper := lease.NewKeeper(lease.Config{})
	incomplete := &controlv1.Checkpoint{Incomplete: true}
	base := &controlv1.Checkpoint{WorkspaceId: 1, Epoch: 5}
	// This lease has lapsed and resumed twice.
	keeper.Adopt("staged", lease.State{Phase: lease.Held, WorkspaceID: 1, Epoch: 7, Head: incomplete, Base: base}, 0)
	keeper.Adopt("restored", lease.State{Phase: lease.Held, WorkspaceID: 4, Epoch: 2, Head: incomplete, Base: base}, 0)
	keeper.Adopt("stored", lease.State{Phase: lease.Held, WorkspaceID: 2, Epoch: 5, Head: &controlv1.Checkpoint{}}, 0)
	keeper.Adopt("export", lease.State{Phase: lease.Pinned, WorkspaceID: 3, Head: incomplete}, 0)
	for _, epoch := range []uint64{5, 6, 7} {
		require.True(t, keeper.MayBeStaged(pack.NewID(1, epoch, 1)), "epoch %d", epoch)
	}
	require.True(t, keeper.MayBeStaged(pack.NewID(4, 1, 1)), "the base belongs to another workspace")
	require.False(t, keeper.MayBeStaged(pack.NewID(1, 4, 1)))
	require.False(t, keeper.MayBeStaged(pack.NewID(2, 5, 1)))
	require.True(t, keeper.MayBeStaged(pack.NewID(3, 4, 1)))
}

var flushBases = []uint64{1000, 2000}

type restoredService struct{ slowService }

func (s restoredService) Reconcile(
	ctx context.Context, request *controlv1.ReconcileRequest,
) (*controlv1.ReconcileResponse, error) {
	response, err := s.slowService.Reconcile(ctx, request)
	response.FlushBases = flushBases
	return response, err
}

func TestNoSessionStartsUntilItsFlushBasesAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isWritable atomic.Bool
		keeper := lease.NewKeeper(lease.Config{Service: restoredService{}, SaveFlushBases: func(bases []uint64) error {
			assert.Equal(t, flushBases, bases)
			if !isWritable.Load() {
				return errcode.PermissionDenied
			}
			return nil
		}})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { keeper.Run(ctx) })
		require.Error(t, keeper.WaitForSession(ctx))
		isWritable.Store(true)
		require.NoError(t, keeper.WaitForSession(ctx))
	})
}

func TestFullDiskDelaysOnlyTheSaveOfFlushBases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasSpace atomic.Bool
		saved := make(chan []uint64, 1)
		keeper := lease.NewKeeper(lease.Config{Service: restoredService{}, SaveFlushBases: func(bases []uint64) error {
			if !hasSpace.Load() {
				return errcode.NoSpace
			}
			saved <- bases
			return nil
		}})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { keeper.Run(ctx) })
		require.NoError(t, keeper.WaitForSession(ctx))
		hasSpace.Store(true)
		require.Equal(t, flushBases, <-saved)
	})
}
