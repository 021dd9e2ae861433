package gc

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const traceConcurrency = 8

// node identifies a tree by its locator as well as its digest: two copies may point into different packs.
type node struct {
	entryType tree.Type
	ref       tree.Ref
}

// marks is the result of tracing one workspace. The trace stops where it leaves the workspace's own packs: what lies
// beyond is another workspace's to keep, for the references or frontiers that this one holds there.
type marks struct {
	workspaceID uint64
	isNarrowing bool

	mutex        sync.Mutex
	own          usage
	visitedNodes map[node]bool
	// foreignBlobs and foreignNodes are the frontier. They are filled only if isNarrowing is set.
	foreignBlobs usage
	foreignNodes map[node]bool
}

// traceWorkspace marks the live objects of a workspace. It fails if any node on the way is unreadable.
func traceWorkspace(ctx context.Context, trees *snapshot.Reader, inventory *catalog.Inventory, isNarrowing bool) (*marks, error) {
	m := &marks{
		workspaceID: inventory.Workspace.GetId(), isNarrowing: isNarrowing,
		own: usage{}, visitedNodes: map[node]bool{}, foreignBlobs: usage{}, foreignNodes: map[node]bool{},
	}
	var starts []node
	for _, encoded := range inventory.Roots {
		root, err := tree.DecodeRoot(encoded)
		if err != nil {
			return nil, err
		}
		starts = append(starts, node{entryType: tree.Directory, ref: root.Ref})
	}
	for _, frontier := range inventory.Inbound {
		for _, use := range frontier.GetPacks() {
			m.own.addPackUse(use)
		}
		for _, encoded := range frontier.GetNodes() {
			start, err := decodeNode(encoded)
			if err != nil {
				return nil, err
			}
			starts = append(starts, start)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(traceConcurrency)
	for _, start := range starts {
		group.Go(func() error {
			config := snapshot.TraceConfig{Visit: m.visitObject, Concurrency: traceConcurrency}
			return trees.Trace(ctx, snapshot.Object{Type: start.entryType, Ref: start.ref}, config)
		})
	}
	return m, group.Wait()
}

func (m *marks) visitObject(_ context.Context, object snapshot.Object) (descend bool, err error) {
	isOwn := object.Ref.Locator.Pack.Workspace == m.workspaceID
	if !isOwn && !m.isNarrowing {
		return false, nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch visited, isNode := (node{entryType: object.Type, ref: object.Ref}), object.Ref.IsNode(object.Type); {
	case isOwn && isNode:
		descend = !m.visitedNodes[visited]
		m.visitedNodes[visited] = true
		m.own.addNode(object.Ref)
	case isOwn:
		m.own.addBlob(object.Ref)
	case isNode:
		m.foreignNodes[visited] = true
	default:
		m.foreignBlobs.addBlob(object.Ref)
	}
	return descend, nil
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
	for _, id := range slices.SortedFunc(maps.Keys(m.foreignBlobs), pack.ID.Compare) {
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
	return slices.SortedFunc(maps.Values(byOwner), func(a, b *catalogv1.Frontier) int { return cmp.Compare(a.GetOwnerId(), b.GetOwnerId()) })
}
