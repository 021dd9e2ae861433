package gc_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

// BenchmarkScrubSearch changes one byte of a trunk of 20,000 files, and waits until all of its forks are marked.
func BenchmarkScrubSearch(b *testing.B) {
	for _, forkCount := range []int{100, 1000} {
		b.Run(fmt.Sprint(forkCount, " forks"), func(b *testing.B) {
			objects := memory.New()
			f := newFixture(b, servertest.Options{Store: objects, Configure: scrubContinuously})
			trunk := f.importContents("trunk", generateContents(1, 20_000, 100))
			key := f.getPackKey(trunk.save(contents{"last/file": uncompressedText}))
			for index := range forkCount {
				trunk.fork(fmt.Sprint("job", index)).save(contents{"edit": fmt.Sprint(index)})
			}
			var treeReadCount atomic.Int64
			f.setInterceptor(func(ctx context.Context, _ store.Operation, key string, proceed func() error) error {
				if strings.Contains(key, "/packs/") && store.GetRound(ctx) == nil {
					treeReadCount.Add(1)
				}
				return proceed()
			})
			for b.Loop() {
				for _, expectedCount := range []int{1 + 2*forkCount, 0} {
					objects.FlipByte(key, firstObjectOffset)
					f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
						return status.GetCorruptCheckpointCount() == uint64(expectedCount)
					})
				}
			}
			require.NotZero(b, treeReadCount.Load())
			b.ReportMetric(float64(treeReadCount.Load())/float64(b.N), "tree-reads/op")
		})
	}
}
