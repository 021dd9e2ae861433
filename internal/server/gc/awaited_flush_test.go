package gc_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestAwaitedPackDoesNotWaitForABatchOfTheBacklog(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	job := f.job
	f.job = job.fork("backlog")
	backlogKey := contract.DecodePackID(f.saveStaged(0)).Key(f.cluster.ClusterID)
	f.job = job

	// The first flush of the backlog's pack lasts until the test ends.
	isFlushing := make(chan struct{})
	var firstFlush sync.Once
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		var isFirst bool
		if operation == store.OperationPut && strings.HasPrefix(key, backlogKey) {
			firstFlush.Do(func() { isFirst = true })
		}
		if isFirst {
			close(isFlushing)
			<-t.Context().Done()
		}
		return proceed()
	})
	<-isFlushing
	f.saveStaged(0)
	for _, ref := range []string{"job", "backlog"} {
		require.Eventually(t, func() bool {
			response, _ := f.host.WaitForStored(t.Context(), &controlv1.WaitForStoredRequest{Ref: ref})
			return response.GetIsStored()
		}, waitTimeout, pollInterval, ref)
	}
	f.requireStoredHead(job.expected)
}
