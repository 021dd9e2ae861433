package cache

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestStalledFetchesDelayAnotherOnlyBriefly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		release := make(chan struct{})
		f.store.SetInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
			if key != packID.Key(clusterID) {
				<-release
			}
			return proceed()
		})
		var readers sync.WaitGroup
		for nonce := range uint64(1000) {
			readers.Go(func() {
				_, err := f.Read(t.Context(), pack.Extent{Pack: pack.ID{Workspace: 9, Nonce: nonce}, Length: 1})
				assert.Error(t, err)
			})
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := f.Read(ctx, newExtent(0, 100))
		assert.NoError(t, err)
		close(release)
		readers.Wait()
	})
}
