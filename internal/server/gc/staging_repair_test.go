package gc_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestServerWithOldStateDoesNotFetchPacksThatAreStored(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 3)
	id := f.saveStaged(0, 1)
	require.Eventually(t, func() bool { return f.hasCopy(2, id) }, waitTimeout, pollInterval)
	f.cluster.Stop(2)
	require.NoError(t, os.Remove(filepath.Join(f.cluster.Directories[2], server.StagingFileName)))
	f.endOutage()
	require.Eventually(t, func() bool { return !f.hasCopy(0, id) && !f.hasCopy(1, id) }, waitTimeout, pollInterval)

	var readCount atomic.Int64
	f.setInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
		if strings.HasPrefix(key, contract.DecodePackID(id).Key(f.cluster.ClusterID)) {
			readCount.Add(1)
		}
		return proceed()
	})
	f.cluster.Restart(2)
	f.waitForRepair(2)
	require.Zero(t, readCount.Load(), "in an outage, each of these reads would delay the repair by 20 s")
}
