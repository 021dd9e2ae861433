package gc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// The sizes of a graph's parts, with their map slots at the lowest load factor.
	graphNodeBytes = 80
	graphEdgeBytes = 5
	graphPackBytes = 128
	// entryWeight is about what an entry adds to the size of its node.
	entryWeight = 100
)

var errGraphFull = errors.New("the graph has reached its limit on nodes")

// graph holds the own nodes of one workspace, each with only its own child nodes and the own packs that it points into.
// That is enough to find the live packs, in about 100 bytes a node.
//
// A node never changes, so a graph is never stale, whatever the catalog does. It can only lack nodes, which extend
// reads, or have dead ones, which mark does not reach. Between calls, every child of a node is in the graph.
// A graph is not safe for concurrent use.
type graph struct {
	workspaceID uint64
	nodeIndexes map[nodeHash]uint32
	nodes       []graphNode
	// edges has, for each node, the indexes of its children in nodes and then those of its packs in packIDs.
	edges       []uint32
	packIndexes map[pack.ID]uint32
	packIDs     []pack.ID
}

type graphNode struct {
	// weight estimates the uncompressed bytes of the node and of its own blobs.
	weight                uint64
	firstEdge             uint32
	childCount, packCount uint16
}

func newGraph(workspaceID uint64) *graph {
	return &graph{workspaceID: workspaceID, nodeIndexes: map[nodeHash]uint32{}, packIndexes: map[pack.ID]uint32{}}
}

// getMemoryBytes returns 0 for a nil graph.
func (g *graph) getMemoryBytes() int {
	if g == nil {
		return 0
	}
	return len(g.nodes)*graphNodeBytes + len(g.edges)*graphEdgeBytes + len(g.packIDs)*graphPackBytes
}

func (g *graph) isOwn(ref tree.Ref) bool {
	return ref.Locator.IsStored() && ref.Locator.Pack.Workspace == g.workspaceID
}

func (g *graph) getNodeIndex(n node) uint32 {
	hash := hashNode(n)
	index, exists := g.nodeIndexes[hash]
	if !exists {
		index = uint32(len(g.nodes))
		g.nodeIndexes[hash] = index
		g.nodes = append(g.nodes, graphNode{})
	}
	return index
}

func (g *graph) getPackIndex(id pack.ID) uint32 {
	index, exists := g.packIndexes[id]
	if !exists {
		index = uint32(len(g.packIDs))
		g.packIndexes[id] = index
		g.packIDs = append(g.packIDs, id)
	}
	return index
}

// addNode records an own node. The caller must also add each of its own child nodes.
func (g *graph) addNode(parent snapshot.Object, decoded *tree.Node) {
	index := g.getNodeIndex(node{entryType: parent.Type, ref: parent.Ref})
	added := graphNode{firstEdge: uint32(len(g.edges)), weight: entryWeight}
	packs := []uint32{g.getPackIndex(parent.Ref.Locator.Pack)}
	addChild := func(entryType tree.Type, ref tree.Ref) {
		added.weight += entryWeight
		switch {
		case !g.isOwn(ref):
		case ref.IsNode(entryType):
			g.edges = append(g.edges, g.getNodeIndex(node{entryType: entryType, ref: ref}))
			added.childCount++
		default:
			packs = append(packs, g.getPackIndex(ref.Locator.Pack))
			added.weight += ref.Size
		}
	}
	if decoded.Delta != nil {
		addChild(tree.File, decoded.Delta.Base)
	}
	for position := range decoded.Children {
		addChild(parent.Type, decoded.Children[position].Ref)
	}
	for position := range decoded.Entries {
		addChild(decoded.Entries[position].Type, decoded.Entries[position].Ref)
	}
	slices.Sort(packs)
	packs = slices.Compact(packs)
	g.edges = append(g.edges, packs...)
	added.packCount = uint16(len(packs))
	g.nodes[index] = added
}

// extend reads the own nodes that starts reach and g lacks, and returns their number. It fails with errGraphFull
// past maxNewNodeCount of them. After an error g has the nodes that it had before.
func (g *graph) extend(
	ctx context.Context, trees *snapshot.Reader, starts []node, maxNewNodeCount int,
) (readNodeCount int, err error) {
	oldNodeCount, oldEdgeCount := len(g.nodes), len(g.edges)
	var mutex sync.Mutex
	newNodes := map[nodeHash]bool{}
	visit := func(_ context.Context, object snapshot.Object) (descend bool, err error) {
		if !g.isOwn(object.Ref) || !object.Ref.IsNode(object.Type) {
			return false, nil
		}
		hash := hashNode(node{entryType: object.Type, ref: object.Ref})
		mutex.Lock()
		defer mutex.Unlock()
		if index, exists := g.nodeIndexes[hash]; newNodes[hash] || (exists && int(index) < oldNodeCount) {
			return false, nil
		}
		newNodes[hash] = true
		if len(newNodes) > maxNewNodeCount {
			return false, errGraphFull
		}
		return true, nil
	}
	visitNode := func(object snapshot.Object, decoded *tree.Node) {
		mutex.Lock()
		defer mutex.Unlock()
		g.addNode(object, decoded)
	}
	if err := traceNodes(ctx, trees, starts, snapshot.TraceConfig{Visit: visit, VisitNode: visitNode}); err != nil {
		// No old node has a new child.
		maps.DeleteFunc(g.nodeIndexes, func(_ nodeHash, index uint32) bool { return int(index) >= oldNodeCount })
		g.nodes, g.edges = g.nodes[:oldNodeCount], g.edges[:oldEdgeCount]
		return 0, err
	}
	return len(newNodes), nil
}

// graphMarks says what some start nodes reach in a graph.
type graphMarks struct {
	// isPackLive is indexed like graph.packIDs.
	isPackLive                   []bool
	liveWeight, deadWeight       uint64
	liveNodeCount, deadNodeCount int
}

// mark follows extend with the same starts. It does no I/O.
func (g *graph) mark(starts []node) graphMarks {
	marks := graphMarks{isPackLive: make([]bool, len(g.packIDs))}
	isNodeLive := make([]bool, len(g.nodes))
	var stack []uint32
	for _, start := range starts {
		if g.isOwn(start.ref) {
			stack = append(stack, g.nodeIndexes[hashNode(start)])
		}
	}
	for len(stack) > 0 {
		index := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if isNodeLive[index] {
			continue
		}
		isNodeLive[index] = true
		n := g.nodes[index]
		edges := g.edges[n.firstEdge:]
		stack = append(stack, edges[:n.childCount]...)
		for _, packIndex := range edges[n.childCount:][:n.packCount] {
			marks.isPackLive[packIndex] = true
		}
	}
	for index, n := range g.nodes {
		if isNodeLive[index] {
			marks.liveWeight += n.weight
			marks.liveNodeCount++
		} else {
			marks.deadWeight += n.weight
			marks.deadNodeCount++
		}
	}
	return marks
}
