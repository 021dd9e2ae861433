package lowerfs

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// partlyCachedSource blocks the reads of the packs in uncached until recovered is closed.
type partlyCachedSource struct {
	snapshottest.Packs
	uncached  sync.Map
	recovered chan struct{}
}

func (s *partlyCachedSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if _, isUncached := s.uncached.Load(extent.Pack); isUncached {
		<-s.recovered
	}
	return s.Packs.Read(ctx, extent)
}

func TestReadAheadOfOneJobBlocksNoCachedReadOfAnother(t *testing.T) {
	if knownbug.ExpectFailure(t, "read-ahead-blocks-cached-reads", "the cached read has not finished") {
		return
	}
	const fileCount, backgroundRequestCount = 700, 512
	source := &partlyCachedSource{recovered: make(chan struct{})}
	uncachedRoot := buildSnapshot(t, &source.Packs, generateFiles(fileCount, "uncached").GetChange(), nil)
	// The kernel reads a small file without a background request while the connection is congested.
	cachedFiles := snapshottest.Files{"cached": snapshottest.NewFile(strings.Repeat("data", 100<<10))}
	cachedRoot := buildSnapshot(t, &source.Packs, cachedFiles.GetChange(), nil)
	m := startMount(t, source, Config{Observer: nopObserver{}})
	uncachedLower, cachedLower := m.attachSnapshot(uncachedRoot), m.attachSnapshot(cachedRoot)
	var paths []string
	for index := range fileCount {
		path := fmt.Sprintf("uncached/%05d", index)
		entry, err := m.config.Reader.ResolvePath(t.Context(), uncachedRoot, path)
		require.NoError(t, err)
		source.uncached.Store(entry.Ref.Locator.Pack, true)
		paths = append(paths, uncachedLower+"/"+path)
	}
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer close(source.recovered)
	jobs.Go(func() {
		for _, path := range paths {
			if file, err := os.Open(path); assert.NoError(t, err) {
				assert.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_WILLNEED))
				assert.NoError(t, file.Close())
			}
		}
	})
	waitUntil(t, "the read-ahead waits", func() bool { return m.callers.count() >= backgroundRequestCount })

	var hasFinished atomic.Bool
	jobs.Go(func() {
		_, err := os.ReadFile(cachedLower + "/cached")
		assert.NoError(t, err)
		hasFinished.Store(true)
	})
	assert.Eventually(t, hasFinished.Load, 2*time.Second, time.Millisecond, "the cached read has not finished")
}
