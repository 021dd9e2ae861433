package importer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

const (
	minSharedPollInterval = 20 * time.Millisecond
	maxSharedPollInterval = 500 * time.Millisecond

	historyPageSize     = 100
	maxHistoryPageCount = 10
)

// sharedWorkspace holds one checkpoint that many calls may need at once. Its name follows from its content, so its
// lease elects the one call of the cluster that computes it. It expires, and its forks keep their data.
type sharedWorkspace struct {
	// source and suffix make up the name.
	source, suffix string
	commit         string
	ttl            time.Duration
	// options, if not nil, replaces the label that names source.
	options *controlv1.WorkspaceOptions
	// sourceID may be the id of source. A workspace with a lower id derives from an earlier one of that name.
	sourceID uint64
	// listPins returns the checkpoints that publish gets, in that order, as the publication's References.
	listPins func() ([]*controlv1.Checkpoint, error)
	publish  func(p *checkpoint.Publication) (checkpoint.Outcome, error)
}

func (w *sharedWorkspace) getName() string {
	return w.source[:min(len(w.source), limits.MaxNameLength-len(w.suffix))] + w.suffix
}

func (w *sharedWorkspace) getRef() string { return w.getName() + "@git:" + w.commit }

func (w *sharedWorkspace) getOptions() *controlv1.WorkspaceOptions {
	options := cmp.Or(w.options,
		&controlv1.WorkspaceOptions{Labels: map[string]string{naming.DerivedFromLabel: w.source}})
	options.Ttl = durationpb.New(w.ttl)
	return options
}

// resolveShared returns the checkpoint of w. If that has lost packs, or precedes w.sourceID,
// resolveShared deletes the workspace and fails with errcode.NotFound, so that the caller computes it again.
func (i *Importer) resolveShared(ctx context.Context, c *call.Call, w *sharedWorkspace) (*controlv1.Checkpoint, error) {
	response, err := call.Control(ctx, c, i.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: w.getRef()})
	found := response.GetCheckpoint()
	if err != nil || (!found.GetCorrupt() && found.GetWorkspaceId() > w.sourceID) {
		return found, err
	}
	// A later checkpoint is a user's, and cannot be computed again.
	isDerived := response.GetWorkspace().GetOptions().GetLabels()[naming.DerivedFromLabel] != ""
	if !isDerived || !checkpoint.IsSame(found, response.GetWorkspace().GetHead()) {
		if !found.GetCorrupt() {
			return nil, errcode.FailedPrecondition.Errorf("workspace %q derives from an earlier %q; delete it",
				w.getName(), w.source)
		}
		return nil, errcode.Corrupt.Errorf("checkpoint %s has lost packs; delete its workspace",
			checkpoint.FormatRef(found))
	}
	_, err = call.Control(ctx, c, i.Catalog.Control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{
		RequestId: control.NewRequestID(), Name: w.getName(), WorkspaceId: found.GetWorkspaceId(),
		Epoch: response.GetWorkspace().GetEpoch(),
	})
	return nil, cmp.Or(err, errcode.NotFound.Errorf("checkpoint %s was unusable", checkpoint.FormatRef(found)))
}

// ensureShared returns the checkpoint of w, which it publishes unless another call does. Of the calls on one host, only
// one polls the control service.
func (i *Importer) ensureShared(ctx context.Context, c *call.Call, w *sharedWorkspace) (checkpoint.Outcome, error) {
	for {
		found, err := i.resolveShared(ctx, c, w)
		if !errors.Is(err, errcode.NotFound) {
			return checkpoint.Outcome{Checkpoint: found}, err
		}
		own := &sharedCall{Call: c, isDone: make(chan struct{})}
		running, isRunning := i.sharedCalls.LoadOrStore(w.getName(), own)
		if !isRunning {
			outcome, err := i.publishOrWait(ctx, c, w)
			i.sharedCalls.Delete(w.getName())
			close(own.isDone)
			return outcome, err
		}
		if !running.(*sharedCall).waitUntilDone(ctx, c) {
			return checkpoint.Outcome{}, newSharedTimeoutError(w)
		}
	}
}

// sharedCall is the call that works on a sharedWorkspace for this host.
type sharedCall struct {
	*call.Call
	isDone chan struct{}
}

// waitUntilDone waits for as long as s makes progress, and reports whether s has ended.
func (s *sharedCall) waitUntilDone(ctx context.Context, c *call.Call) bool {
	ctx, cancel := c.WithSharedProgress(ctx, func() uint64 { return uint64(s.ItemCount.Load() + s.ByteCount.Load()) })
	defer cancel()
	select {
	case <-s.isDone:
		return true
	case <-ctx.Done():
		return false
	}
}

func newSharedTimeoutError(w *sharedWorkspace) error {
	return errcode.Unavailable.Errorf(
		"another call holds workspace %q, and did not save commit %s there before the timeout", w.getName(), w.commit)
}

func (i *Importer) publishOrWait(ctx context.Context, c *call.Call, w *sharedWorkspace) (checkpoint.Outcome, error) {
	deadline := time.Now().Add(c.IdleTimeout)
	for interval := minSharedPollInterval; ; interval = min(2*interval, maxSharedPollInterval) {
		outcome, err := i.publishShared(ctx, c, w)
		if !errors.Is(err, errcode.AlreadyExists) {
			return outcome, err
		}
		if time.Until(deadline) < interval || !tick.Sleep(ctx, interval) {
			return checkpoint.Outcome{}, newSharedTimeoutError(w)
		}
		found, err := i.resolveShared(ctx, c, w)
		if !errors.Is(err, errcode.NotFound) {
			return checkpoint.Outcome{Checkpoint: found}, err
		}
	}
}

// publishShared fails with errcode.AlreadyExists if another call has created the workspace.
func (i *Importer) publishShared(
	ctx context.Context, parent *call.Call, w *sharedWorkspace,
) (checkpoint.Outcome, error) {
	c := parent.NewSubcall()
	c.RequestID = control.NewRequestID()
	run := func(acquire checkpoint.AcquireFunc) (checkpoint.Outcome, error) {
		held, err := acquire(&controlv1.AcquireRequest{MustCreate: true, Options: w.getOptions()})
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		pins, err := w.listPins()
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		for index, source := range pins {
			pins[index], err = i.Catalog.AddPin(ctx, c, held, checkpoint.FormatRef(source))
			if err != nil {
				return checkpoint.Outcome{}, err
			} else if !checkpoint.IsSame(pins[index], source) {
				return checkpoint.Outcome{}, errcode.NotFound.Errorf("workspace %q was replaced", source.GetWorkspace())
			}
		}
		return checkpoint.RunAttempts(ctx, c, held, func(attempt lease.Attempt, _ error) (checkpoint.Outcome, error) {
			return w.publish(&checkpoint.Publication{
				Call: c, Lease: held, Attempt: attempt, RequestID: c.RequestID, References: pins,
			})
		})
	}
	return i.Catalog.RunWithNewLease(ctx, c, w.getName(), run)
}

// findCheckpoint returns the newest of a workspace's last 1,000 checkpoints that isMatch accepts, or nil.
func (i *Importer) findCheckpoint(
	ctx context.Context, c *call.Call, name string, isMatch func(*controlv1.Checkpoint) bool,
) (*controlv1.Checkpoint, error) {
	request := &controlv1.ListCheckpointsRequest{Name: name, PageSize: historyPageSize}
	for range maxHistoryPageCount {
		page, err := call.Control(ctx, c, i.Catalog.Control.ListCheckpoints, request)
		for _, candidate := range page.GetCheckpoints() {
			if !candidate.GetCorrupt() && isMatch(candidate) {
				return candidate, nil
			}
		}
		if err != nil || page.GetNextPageToken() == "" {
			return nil, err
		}
		request.PageToken = page.GetNextPageToken()
	}
	return nil, nil
}
