package gc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestPackThatIsBeingCollectedIsNotReportedAsMissing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, servertest.Options{})
	w := f.importContents("main", contents{"file": "data"})
	id := contract.EncodePackID(f.getRootPack(w))
	checkState := func(expected controlv1.PackState) {
		response, err := f.host.ConfirmPack(t.Context(), &controlv1.ConfirmPackRequest{Id: id})
		assert.NoError(t, err)
		assert.Equal(t, expected, response.GetState())
	}
	w.releaseAndDelete()
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(t, err)
	checkState(controlv1.PackState_PACK_STATE_STORED)

	// Each deletion takes effect and then fails, so the pack's row outlives its object and the cycle.
	f.setInterceptor(func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
		if err := proceed(); err != nil || operation != store.OperationDelete {
			return err
		}
		checkState(controlv1.PackState_PACK_STATE_ORPHANED)
		return errcode.Unavailable
	})
	_, err = f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorIs(t, err, errcode.Unavailable)
	require.False(t, f.hasPack(id))
	checkState(controlv1.PackState_PACK_STATE_ORPHANED)
}

func (f *fixture) requirePackState(expected controlv1.PackState, id *controlv1.PackID, isReadMiss bool) {
	f.t.Helper()
	response, err := f.host.ConfirmPack(f.t.Context(), &controlv1.ConfirmPackRequest{Id: id, IsReadMiss: isReadMiss})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, response.GetState())
}

func TestPackThatAnEarlierLeaderCollectedIsNotReportedAsMissing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, servertest.Options{Size: 1})
	w := f.importContents("main", contents{"file": "first"}).fork("job")
	deadID := w.save(contents{"file": "second"}).GetPacks()[0].GetId()
	liveID := w.save(contents{"file": "third"}).GetPacks()[0].GetId()
	w.release()
	f.setKeepLast("job", 1)
	f.setInterceptor(func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
		if err := proceed(); err != nil || operation != store.OperationDelete {
			return err
		}
		return errcode.Unavailable
	})
	_, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorIs(t, err, errcode.Unavailable)
	require.False(t, f.hasPack(deadID))
	restartLeader := func() {
		f.cluster.Stop(0)
		f.cluster.Restart(0)
		f.cluster.WaitForLeader()
	}
	restartLeader()
	for _, isReadMiss := range []bool{false, true} {
		f.requirePackState(controlv1.PackState_PACK_STATE_ORPHANED, deadID, isReadMiss)
	}

	// The workspace is still queued. Its live pack is missing whether or not the leader has cached the trees.
	require.NoError(t, f.store.Delete(t.Context(), []string{contract.DecodePackID(liveID).Key(f.cluster.ClusterID)}))
	f.requirePackState(controlv1.PackState_PACK_STATE_MISSING, liveID, true)
	restartLeader()
	f.requirePackState(controlv1.PackState_PACK_STATE_MISSING, liveID, false)
}

func TestReadMissOfAStagedOrFlushedPackIsNotReportedAsMissing(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	id := f.saveStaged(0)
	f.requirePackState(controlv1.PackState_PACK_STATE_PENDING, id, true)
	f.endOutage()
	f.requireStoredHead(f.job.expected)
	f.requirePackState(controlv1.PackState_PACK_STATE_STORED, id, true)
	// A flush says nothing about the store that acknowledged a host's PUT.
	f.requirePackState(controlv1.PackState_PACK_STATE_MISSING, id, false)
}
