package gc_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestFlushedPackIsRecordedBeforeTheRestOfItsBatch(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	other := f.job.fork("other")
	fastKey := contract.DecodePackID(f.saveStaged(0)).Key(f.cluster.ClusterID)
	f.job = other
	slowKey := contract.DecodePackID(f.saveStaged(0)).Key(f.cluster.ClusterID)

	// The fast pack is written only in the batch of the slow one, whose PUT lasts until the test ends.
	isSlowRunning := make(chan struct{})
	reportSlow := sync.OnceFunc(func() { close(isSlowRunning) })
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.HasPrefix(key, slowKey) {
			reportSlow()
			<-t.Context().Done()
		} else if operation == store.OperationPut && strings.HasPrefix(key, fastKey) {
			select {
			case <-isSlowRunning:
			case <-time.After(time.Second):
				return errcode.Unavailable.Errorf("injected failure of a batch with one pack")
			}
		}
		return proceed()
	})
	<-isSlowRunning
	require.Eventually(t, func() bool {
		response, err := f.host.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job"})
		return err == nil && !response.GetCheckpoint().GetIncomplete()
	}, waitTimeout, pollInterval, "the flushed pack waits for the rest of its batch")
}
