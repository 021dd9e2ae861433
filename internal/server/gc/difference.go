package gc

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// A full trace of a large workspace leaves its graph in memory, and later traces read only the nodes that are new.
// They find exactly the same dead packs. But only a full trace finds sparse packs, so one is repeated once the
// workspace has changed by a fixed share, which keeps its cost in proportion to the change too.

const (
	// minGraphNodeCount leaves out the workspaces whose full trace takes a few store reads.
	minGraphNodeCount = 1024
	// maxGraphCacheBytes holds the graphs of about 15 trunks of 2M files.
	maxGraphCacheBytes = 256 << 20
	// A full trace follows once 1/changeDivisor of the live data has died or is new.
	changeDivisor = 16
	// A trace that finds more than 1/growthDivisor new nodes starts again as a full one.
	growthDivisor = 4
	// rowsPerNode counts the rows of an inventory as a part of the cost of a trace.
	rowsPerNode = 16
)

// fullTrace is what the last full trace of a workspace has left.
type fullTrace struct {
	graph   *graph
	endedAt time.Time
	// packCount is the number of packs that graph had then.
	packCount int
	hint      *controlv1.RewriteHint
	lastRoot  []byte
}

// graphCache is safe for concurrent use. A fullTrace belongs to the goroutine that has taken it.
type graphCache struct {
	mutex      sync.Mutex
	traces     *simplelru.LRU[uint64, *fullTrace]
	totalBytes int
}

func newGraphCache() (cache *graphCache, err error) {
	cache = &graphCache{}
	cache.traces, err = simplelru.NewLRU(math.MaxInt, func(_ uint64, trace *fullTrace) {
		cache.totalBytes -= trace.graph.getMemoryBytes()
	})
	return cache, err
}

// take removes and returns the trace of a workspace, or nil.
func (c *graphCache) take(workspaceID uint64) *fullTrace {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	trace, _ := c.traces.Peek(workspaceID)
	c.traces.Remove(workspaceID)
	return trace
}

// put needs the cache to have no trace of the same workspace.
func (c *graphCache) put(trace *fullTrace) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.traces.Add(trace.graph.workspaceID, trace)
	c.totalBytes += trace.graph.getMemoryBytes()
	for c.totalBytes > maxGraphCacheBytes {
		c.traces.RemoveOldest()
	}
}

// replaceGraph follows a full trace, or the end of a workspace, for which g is nil.
func (c *cycle) replaceGraph(inventory *catalog.Inventory, g *graph, hint *controlv1.RewriteHint) {
	if c.isDryRun { // The cluster has not received its hint.
		return
	}
	c.graphs.take(inventory.Workspace.GetId())
	if g != nil && len(g.nodes) >= minGraphNodeCount {
		c.graphs.put(&fullTrace{
			graph: g, endedAt: time.Now(), packCount: len(g.packIDs), hint: hint, lastRoot: getLastRoot(inventory),
		})
	}
}

func getLastRoot(inventory *catalog.Inventory) []byte {
	if len(inventory.Roots) == 0 {
		return nil
	}
	return inventory.Roots[len(inventory.Roots)-1]
}

// planDifference completes p from the graph of its workspace, unless a full trace is needed.
func (c *cycle) planDifference(ctx context.Context, inventory *catalog.Inventory, p *plan) (isPlanned bool, err error) {
	last := c.graphs.take(inventory.Workspace.GetId())
	if last == nil {
		return false, nil
	}
	defer c.graphs.put(last)
	if c.isNextHintDue(last, inventory) {
		return false, nil
	}
	live := newUsage()
	live.dropFrames()
	starts, err := listStarts(inventory, live)
	if err != nil {
		return false, err
	}
	readNodeCount, err := last.graph.extend(ctx, c.uncachedTrees, starts, len(last.graph.nodes)/growthDivisor)
	if errors.Is(err, errGraphFull) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	c.metrics.nodeCount.Add(float64(readNodeCount))
	marks := last.graph.mark(starts)
	if last.hasChangedMuch(marks, inventory) {
		return false, nil
	}
	for index, id := range last.graph.packIDs {
		if marks.isPackLive[index] {
			live.getPack(id)
		}
	}
	p.addDeadPacks(inventory, live)
	p.completion.TraceCost = uint64(1 + readNodeCount + (len(inventory.Roots)+len(inventory.Packs))/rowsPerNode)
	if inventory.Workspace.GetHasRewriteHint() { // The completion would otherwise remove it.
		p.completion.RewriteHint = last.hint
	}
	return true, nil
}

// isNextHintDue reports whether the writer may have followed the last hint, which covers only some of the sparse packs.
func (c *cycle) isNextHintDue(last *fullTrace, inventory *catalog.Inventory) bool {
	if last.hint == nil || bytes.Equal(last.lastRoot, getLastRoot(inventory)) {
		return false
	}
	return time.Since(last.endedAt) >= maxDeferredCycleCount*c.interval
}

func (t *fullTrace) hasChangedMuch(marks graphMarks, inventory *catalog.Inventory) bool {
	var liveBytes, newBytes uint64
	for index, id := range t.graph.packIDs {
		if marks.isPackLive[index] {
			liveBytes += inventory.Packs[id].GetSize()
			if index >= t.packCount {
				newBytes += inventory.Packs[id].GetSize()
			}
		}
	}
	if marks.deadNodeCount > marks.liveNodeCount { // This bounds the graph's memory.
		return true
	}
	return marks.deadWeight*changeDivisor > marks.liveWeight || newBytes*changeDivisor > liveBytes
}
