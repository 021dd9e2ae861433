package gc_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
)

// recoverIsolatedLeader sends request to a leader whose followers are paused, and recovers the cluster from it.
func (f *stagingFixture) recoverIsolatedLeader(request *controlv1.PublishRequest) (uncertainCalls []string) {
	leader := f.cluster.WaitForLeader()
	for offset := 1; offset < 3; offset++ {
		f.cluster.Pause((leader + offset) % 3)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	_, err := f.host.Publish(ctx, request)
	require.Error(f.t, err)
	for offset := range 3 {
		f.cluster.Stop((leader + offset) % 3)
	}
	config := f.cluster.BuildConfig(leader)
	config.ReportRestore = func(state server.RestoredState) { uncertainCalls = state.UncertainCalls }
	require.NoError(f.t, server.Recover(config, f.cluster.Members[leader:leader+1]))
	f.endOutage()
	f.cluster.Restart(leader)
	return uncertainCalls
}

func TestRecoveryKeepsBothOutcomesOfAnUncommittedCheckpoint(t *testing.T) {
	t.Parallel()
	// On a loaded machine the leader can step down before it has the request.
	const maxTryCount = 10
	for range maxTryCount {
		f := newStagingFixture(t, 3)
		f.setKeepLast("job", 1)
		f.saveStaged(0, 1, 2)
		edits := contents{"first": "file", "edited": "uncertain"}
		calls := f.recoverIsolatedLeader(f.stage(edits, 0, 1, 2))
		require.Empty(t, f.waitForAudit().GetCorruptCheckpoints())
		f.requireStoredHead(f.job.expected)
		if len(calls) == 0 {
			continue
		}
		ref := fmt.Sprintf("job@%d", f.resolveRef("job").GetSequence()-1)
		require.Contains(t, calls[0], ref)
		_, err := f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
		require.NoError(t, err)
		require.Zero(t, f.collect().GetDamagedWorkspaceCount())
		f.requireContents(f.resolveRef(ref), edits)
		f.requireContents(f.resolveRef("job"), f.job.expected)
		return
	}
	t.Fatalf("the leader had no uncertain checkpoint in %d tries", maxTryCount)
}
