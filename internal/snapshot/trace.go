package snapshot

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Object is a blob or node, with the path and type of the entry whose content it is or is a part of.
type Object struct {
	Path string
	Type tree.Type
	Ref  tree.Ref
	// IsDeltaBase marks the blob that is the tree.Delta.Base of a node of the directory Path. Its Type is tree.File.
	IsDeltaBase bool
}

// TraceConfig holds the callbacks of Trace, which calls them concurrently. An error from either ends the trace.
type TraceConfig struct {
	// Visit is called for each reference to a stored object. If the object is a node and descend is true,
	// Trace reads it and visits its children.
	Visit func(ctx context.Context, object Object) (descend bool, err error)
	// VisitNode, if it is set, is called for each node that Trace has read, before Visit is for its children.
	VisitNode func(object Object, node *tree.Node)
	// HandleUnreadable is called for a node that cannot be read. If it is nil, that error ends the trace.
	HandleUnreadable func(object Object, err error) error
	// Concurrency is the number of goroutines besides the caller's.
	Concurrency int
}

// Trace visits start and the objects that it reaches. It reads nodes only, never file data.
// To trace a snapshot, start at Object{Type: tree.Directory, Ref: root.Ref}.
func (r *Reader) Trace(ctx context.Context, start Object, config TraceConfig) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(config.Concurrency + 1)
	tracer := &tracer{reader: r, config: config, group: group}
	group.Go(func() error { return tracer.trace(ctx, start, 0) })
	return group.Wait()
}

type tracer struct {
	reader *Reader
	config TraceConfig
	group  *errgroup.Group
}

func (t *tracer) trace(ctx context.Context, parent Object, depth int) error {
	if ctx.Err() != nil || !parent.Ref.Locator.IsStored() {
		return ctx.Err()
	}
	if descend, err := t.config.Visit(ctx, parent); err != nil || !descend || !parent.Ref.IsNode(parent.Type) {
		return err
	}
	node, err := t.reader.ReadNode(ctx, parent.Ref, parent.Type)
	if err == nil {
		err = checkStoredDepth(depth)
	}
	if err != nil {
		if t.config.HandleUnreadable == nil || ctx.Err() != nil {
			return err
		}
		return t.config.HandleUnreadable(parent, err)
	}
	if t.config.VisitNode != nil {
		t.config.VisitNode(parent, node)
	}
	if node.Delta != nil {
		base := Object{Path: parent.Path, Type: tree.File, Ref: node.Delta.Base, IsDeltaBase: true}
		if err := t.trace(ctx, base, depth); err != nil {
			return err
		}
	}
	for index := range node.Children {
		err := t.traceChild(ctx, Object{Path: parent.Path, Type: parent.Type, Ref: node.Children[index].Ref}, depth)
		if err != nil {
			return err
		}
	}
	for index := range node.Entries {
		entry := &node.Entries[index]
		err := t.traceChild(
			ctx, Object{Path: JoinPath(parent.Path, entry.Name), Type: entry.Type, Ref: entry.Ref}, depth+1,
		)
		if err != nil {
			return err
		}
	}
	return nil
}

// traceChild hands a node to an idle goroutine if there is one. Blobs stay with their parent, since they share frames.
func (t *tracer) traceChild(ctx context.Context, child Object, depth int) error {
	if child.Ref.IsNode(child.Type) && t.group.TryGo(func() error { return t.trace(ctx, child, depth) }) {
		return nil
	}
	return t.trace(ctx, child, depth)
}

// checkStoredDepth bounds recursion into an untrusted tree.
// Moving a subtree can take it past tree.MaxDepth without Build reading it, so the bound is looser than that.
func checkStoredDepth(depth int) error {
	if limit := 8 * tree.MaxDepth; depth > limit {
		return errcode.LimitExceeded.Errorf("stored directories are nested more than %d deep", limit)
	}
	return nil
}
