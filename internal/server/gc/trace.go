package gc

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const maxTraceConcurrency = 8

func getTraceConcurrency() int { return min(runtime.GOMAXPROCS(0), maxTraceConcurrency) }

// node identifies a tree by its locator as well as its digest: two copies may point into different packs.
type node struct {
	entryType tree.Type
	ref       tree.Ref
}

// marks is the result of tracing one workspace. The trace stops where it leaves the workspace's own packs: what lies
// beyond is kept by another workspace, for the references or frontiers that this one holds there.
//
// Marks that exceed largeBytes drop, in this order, the frames that guide rewriting, the frontier, the graph, and the
// set of visited nodes. Each loss costs space in the store or time, and none makes a live pack look dead.
type marks struct {
	workspaceID            uint64
	smallBytes, largeBytes int

	mutex         sync.Mutex
	slot          largeSlot
	own           *usage
	visitedNodes  map[nodeHash]struct{}
	readNodeCount uint64
	// graph, unless it is nil, receives every node that the trace reads.
	graph *graph
	// foreignBlobs and foreignNodes are the frontier. They are valid only while isNarrowing is set.
	isNarrowing  bool
	foreignBlobs *usage
	foreignNodes map[node]bool
}

// newMarks returns empty marks. The caller releases their slot when it has finished with them.
func newMarks(workspaceID uint64, isNarrowing bool, largeSlots slots) *marks {
	return &marks{
		workspaceID: workspaceID, smallBytes: smallTraceBytes, largeBytes: largeTraceBytes,
		slot: largeSlot{slots: largeSlots}, own: newUsage(), visitedNodes: map[nodeHash]struct{}{},
		isNarrowing: isNarrowing, foreignBlobs: newUsage(), foreignNodes: map[node]bool{},
	}
}

// trace marks the live objects of a workspace. It fails if any node on the way is unreadable.
func (m *marks) trace(ctx context.Context, trees *snapshot.Reader, inventory *catalog.Inventory) error {
	starts, err := listStarts(inventory, m.own)
	if err != nil {
		return err
	}
	return traceNodes(ctx, trees, starts, snapshot.TraceConfig{Visit: m.visitObject, VisitNode: m.addToGraph})
}

// listStarts returns the nodes at which a trace begins, and adds the blobs of the inbound frontiers to live.
func listStarts(inventory *catalog.Inventory, live *usage) (starts []node, err error) {
	for _, encoded := range inventory.Roots {
		root, err := tree.DecodeRoot(encoded)
		if err != nil {
			return nil, err
		}
		starts = append(starts, node{entryType: tree.Directory, ref: root.Ref})
	}
	for _, frontier := range inventory.Inbound {
		for _, use := range frontier.GetPacks() {
			live.addPackUse(use)
		}
		for _, encoded := range frontier.GetNodes() {
			start, err := decodeNode(encoded)
			if err != nil {
				return nil, err
			}
			starts = append(starts, start)
		}
	}
	return starts, nil
}

func traceNodes(ctx context.Context, trees *snapshot.Reader, starts []node, config snapshot.TraceConfig) error {
	config.Concurrency = getTraceConcurrency()
	visitNode := config.VisitNode
	config.VisitNode = func(object snapshot.Object, decoded *tree.Node) {
		visitNode(object, decoded)
		waitForTraceWork(ctx, decoded.GetChildCount())
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(config.Concurrency)
	for _, start := range starts {
		group.Go(func() error {
			return trees.Trace(ctx, snapshot.Object{Type: start.entryType, Ref: start.ref}, config)
		})
	}
	return group.Wait()
}

func (m *marks) addToGraph(object snapshot.Object, decoded *tree.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.graph != nil {
		m.graph.addNode(object, decoded)
	}
}

func (m *marks) visitObject(ctx context.Context, object snapshot.Object) (descend bool, err error) {
	isOwn := object.Ref.Locator.Pack.Workspace == m.workspaceID
	isNode := object.Ref.IsNode(object.Type)
	if isOwn && isNode {
		runtime.Gosched() // A trace of cached nodes never blocks, and would run for 10 ms ahead of each heartbeat.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	visited := node{entryType: object.Type, ref: object.Ref}
	switch {
	case isOwn && isNode:
		descend = m.addOwnNode(visited)
	case isOwn:
		m.own.addBlob(object.Ref)
	case !m.isNarrowing:
	case isNode:
		m.foreignNodes[visited] = true
	default:
		m.foreignBlobs.addBlob(object.Ref)
	}
	return descend, m.limitMemory(ctx)
}

// addOwnNode reports whether the children of visited have yet to be marked.
func (m *marks) addOwnNode(visited node) bool {
	hash := hashNode(visited)
	if _, isVisited := m.visitedNodes[hash]; isVisited {
		return false
	}
	m.visitedNodes[hash] = struct{}{}
	m.readNodeCount++
	m.own.addNode(visited.ref)
	return true
}

// getOptionalBytes leaves out the workspace's own packs, which are no more than the rows in its inventory.
func (m *marks) getOptionalBytes() int {
	return m.own.frameBytes + len(m.visitedNodes)*visitedNodeBytes + m.graph.getMemoryBytes() +
		m.foreignBlobs.getMemoryBytes() + len(m.foreignNodes)*foreignNodeBytes
}

func (m *marks) limitMemory(ctx context.Context) error {
	switch byteCount := m.getOptionalBytes(); {
	case byteCount <= m.smallBytes:
		return nil
	case byteCount <= m.largeBytes:
	case !m.own.isSummary:
		m.own.dropFrames()
	case m.isNarrowing:
		m.isNarrowing = false
		m.foreignBlobs = newUsage()
		m.foreignNodes = nil
	case m.graph != nil:
		m.graph = nil
	default:
		m.visitedNodes = map[nodeHash]struct{}{}
	}
	return m.slot.acquire(ctx)
}

// buildFrontiers returns the frontiers in a canonical order, so that an unchanged one has unchanged bytes.
func (m *marks) buildFrontiers() []*catalogv1.Frontier {
	byOwner := map[uint64]*catalogv1.Frontier{}
	getFrontier := func(ownerID uint64) *catalogv1.Frontier {
		if byOwner[ownerID] == nil {
			byOwner[ownerID] = &catalogv1.Frontier{OwnerId: ownerID}
		}
		return byOwner[ownerID]
	}
	for _, id := range slices.SortedFunc(maps.Keys(m.foreignBlobs.packs), pack.ID.Compare) {
		frontier := getFrontier(id.Workspace)
		frontier.Packs = append(frontier.Packs, m.foreignBlobs.encodePackUse(id))
	}
	for foreign := range m.foreignNodes {
		frontier := getFrontier(foreign.ref.Locator.Pack.Workspace)
		frontier.Nodes = append(frontier.Nodes, encodeNode(foreign))
	}
	for _, frontier := range byOwner {
		slices.SortFunc(frontier.Nodes, bytes.Compare)
	}
	return slices.SortedFunc(maps.Values(byOwner), func(a, b *catalogv1.Frontier) int {
		return cmp.Compare(a.GetOwnerId(), b.GetOwnerId())
	})
}
