package verify

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// minLargeTraceNodeCount is the number of new nodes from which a trace is large.
const minLargeTraceNodeCount = 256

// readAheadSource fetches the whole stripe of each read, since a large trace goes on to most of its frames.
type readAheadSource struct{ pack.Source }

func (s readAheadSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	s.Prefetch(cache.GetStripe(extent))
	return s.Source.Read(ctx, extent)
}

// traceGate pauses one trace while another, large one runs. Otherwise the traces of a trunk's forks would split the
// trunk among themselves, and evict the stripes that each has read ahead.
type traceGate struct {
	// largeTraceMutex is shared by the gates of one verification. A large trace holds it until it ends.
	largeTraceMutex *sync.Mutex

	// mutex serializes admitNode, and is taken before largeTraceMutex.
	mutex     sync.Mutex
	nodeCount atomic.Int64
}

// admitNode blocks while another large trace runs. It is safe for concurrent use.
func (g *traceGate) admitNode() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	nodeCount := g.nodeCount.Add(1)
	if nodeCount <= minLargeTraceNodeCount {
		g.largeTraceMutex.Lock()
	}
	if nodeCount < minLargeTraceNodeCount {
		g.largeTraceMutex.Unlock()
	}
}

func (g *traceGate) isLarge() bool { return g.nodeCount.Load() >= minLargeTraceNodeCount }

// finishTrace must follow the last call of admitNode.
func (g *traceGate) finishTrace() {
	if g.isLarge() {
		g.largeTraceMutex.Unlock()
	}
}
