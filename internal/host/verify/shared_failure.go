package verify

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxSearchDepth bounds the recursion into an untrusted tree.
const maxSearchDepth = 4 * tree.MaxDepth

type checkpointID struct{ workspaceID, sequence uint64 }

func getCheckpointID(retained *controlv1.Checkpoint) checkpointID {
	return checkpointID{retained.GetWorkspaceId(), retained.GetSequence()}
}

// failure is one corrupt object at or below a node or blob. path is relative to that.
type failure struct {
	path string
	err  error
}

// failureSearch finds the checkpoints that reach an object in verifier.failures. It reads nodes only.
type failureSearch struct {
	*verifier
	intactNodes *objectSet
	// workers bounds the goroutines besides those of the checkpoints.
	workers *semaphore.Weighted
}

func (v *verifier) newFailureSearch() *failureSearch {
	v.visitedNodes = nil // The search needs as much memory.
	return &failureSearch{v, newObjectSet(maxRememberedCount), semaphore.NewWeighted(verifyConcurrency)}
}

// reportSharedFailures follows verifyAll, which reports a corrupt subtree only for the first checkpoint that has it.
// It adds one error for each other checkpoint that is corrupt.
func (v *verifier) reportSharedFailures(ctx context.Context) error {
	search := v.newFailureSearch()
	for request := (&controlv1.ListRetainedRequest{PageSize: checkpoint.MaxPageSize}); ; {
		page, err := call.Control(ctx, v.call, v.control.ListRetained, request)
		if err != nil {
			return err
		}
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentCheckpoints)
		for _, retained := range page.GetCheckpoints() {
			group.Go(func() error { return search.reportCheckpoint(groupCtx, retained) })
		}
		if err := group.Wait(); err != nil || page.GetNextPageToken() == "" {
			return err
		}
		request.PageToken = page.GetNextPageToken()
	}
}

func (s *failureSearch) reportCheckpoint(ctx context.Context, retained *controlv1.Checkpoint) error {
	s.mutex.Lock()
	isReported := s.reportedIDs[getCheckpointID(retained)]
	s.mutex.Unlock()
	if isReported {
		return nil
	}
	s.staged.addCheckpoint(retained)
	root, err := checkpoint.DecodeRoot(retained)
	if err != nil {
		return err
	}
	found, err := s.findFailure(ctx, snapshot.Object{Type: tree.Directory, Ref: root.Ref}, 0)
	if found != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addError(retained, found.path, found.err)
	}
	return err
}

// findFailure returns a failure at or below object, or nil. Its path starts with that of object, which is one name.
func (s *failureSearch) findFailure(ctx context.Context, object snapshot.Object, depth int) (*failure, error) {
	if !object.Ref.Locator.IsStored() {
		return nil, nil
	}
	key := s.intactBlobs.computeKey(object.Ref)
	s.mutex.Lock()
	found := s.failures[key]
	s.mutex.Unlock()
	if found == nil {
		if !object.Ref.IsNode(object.Type) || depth > maxSearchDepth || s.intactNodes.contains(object.Ref) {
			return nil, nil
		}
		var err error
		if found, err = s.searchChildren(ctx, object, depth); err != nil {
			return nil, err
		} else if found == nil {
			s.intactNodes.add(object.Ref)
			return nil, nil
		}
		s.mutex.Lock()
		s.failures[key] = found
		s.mutex.Unlock()
	}
	if found.path == "" {
		return &failure{path: object.Path, err: found.err}, nil
	}
	return &failure{path: snapshot.JoinPath(object.Path, found.path), err: found.err}, nil
}

func (s *failureSearch) searchChildren(ctx context.Context, parent snapshot.Object, depth int) (*failure, error) {
	if s.unreadable.hasPackOf(parent) {
		return nil, nil
	}
	node, err := s.reader.ReadNode(ctx, parent.Ref, parent.Type)
	if errors.Is(err, errcode.Corrupt) {
		return nil, nil // verifyAll has not failed on it, so its checkpoint has been collected since.
	} else if err != nil {
		return nil, err
	}
	s.call.ReportProgress(1, int64(parent.Ref.Size))
	var children []snapshot.Object
	if node.Delta != nil {
		children = append(children, snapshot.Object{Type: tree.File, Ref: node.Delta.Base})
	}
	for index := range node.Children {
		children = append(children, snapshot.Object{Type: parent.Type, Ref: node.Children[index].Ref})
	}
	for index := range node.Entries {
		entry := &node.Entries[index]
		children = append(children, snapshot.Object{Path: entry.Name, Type: entry.Type, Ref: entry.Ref})
	}
	var first atomic.Pointer[failure]
	var group errgroup.Group
	for _, child := range children {
		searchChild := func() error {
			found, err := s.findFailure(ctx, child, depth+1)
			first.CompareAndSwap(nil, found)
			return err
		}
		if child.Ref.IsNode(child.Type) && s.workers.TryAcquire(1) {
			group.Go(func() error {
				defer s.workers.Release(1)
				return searchChild()
			})
		} else if err = searchChild(); err != nil || first.Load() != nil {
			break
		}
	}
	err = errors.Join(err, group.Wait())
	return first.Load(), err
}
