package simulated

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/bench/measure"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/staging"
	"github.com/nuvola-labs/tine/internal/tree"
)

// PackSize is the size of a simulated checkpoint's pack:
// real ones average 17 to 28 KB in `tine bench storm` and `checkpoint`.
const PackSize = 20 << 10

// Mount is a lease on a fork. It is not safe for concurrent use.
type Mount struct {
	host  *Host
	lease *lease.Lease
	root  tree.Entry
}

// Checkpoint is an acknowledged checkpoint.
type Checkpoint struct {
	Sequence uint64
	Digest   object.Digest
	Pack     pack.ID
}

// Fork creates a workspace from ref and takes its lease.
func (h *Host) Fork(ctx context.Context, ref, name string, labels map[string]string) (*Mount, error) {
	held, _, err := h.keeper.Fork(ctx, &controlv1.ForkRequest{
		RequestId: client.NewRequestID(), Ref: ref, Name: name, Options: &controlv1.WorkspaceOptions{Labels: labels},
	})
	if err != nil {
		return nil, err
	}
	if err := held.Activate(ctx); err != nil {
		held.Release(ctx)
		return nil, err
	}
	root, err := tree.DecodeRoot(held.GetState().Head.GetRoot())
	return &Mount{h, held, root}, err
}

// GetState returns what the host knows about the lease.
func (m *Mount) GetState() lease.State { return m.lease.GetState() }

// Release ends the lease.
func (m *Mount) Release(ctx context.Context) { m.lease.Release(ctx) }

// Publish makes a checkpoint with one new pack, as the daemon does once it has captured a change.
func (m *Mount) Publish(ctx context.Context) (Checkpoint, error) {
	attempt, err := m.lease.BeginAttempt(ctx)
	if err != nil {
		return Checkpoint{}, err
	}
	m.root.ModTime = tree.NewTimestamp(time.Now())
	expected := Checkpoint{
		attempt.Head.GetSequence() + 1,
		tree.HashRoot(m.root),
		pack.NewID(attempt.WorkspaceID, attempt.Epoch, attempt.Number),
	}
	size := cmp.Or(m.host.config.PackSize, PackSize)
	hedged, err := m.host.uploadPack(ctx, expected.Pack, size)
	if err != nil {
		return Checkpoint{}, err
	}
	id := &controlv1.PackID{
		WorkspaceId: attempt.WorkspaceID,
		Epoch:       attempt.Epoch,
		Attempt:     attempt.Number,
		Nonce:       expected.Pack.Nonce,
	}
	request := &controlv1.PublishRequest{
		RequestId: client.NewRequestID(), Root: tree.EncodeRoot(m.root), Digest: expected.Digest[:],
		Packs: []*controlv1.Pack{{Id: id, Size: uint64(size)}},
	}
	var response *controlv1.PublishResponse
	err = hedged.Publish(ctx, func(staged *controlv1.Staging) (err error) {
		request.Staging = staged
		response, _, err = m.lease.Publish(ctx, attempt, request)
		return err
	})
	if err != nil {
		return Checkpoint{}, err
	}
	return expected, expected.Check(response.GetCheckpoint())
}

// uploadPack makes a random pack durable. The result is nil unless its PUT was hedged.
func (h *Host) uploadPack(ctx context.Context, id pack.ID, size int) (*staging.HedgedPack, error) {
	if h.config.Upload == nil {
		return nil, nil
	}
	data := make([]byte, size)
	_, _ = rand.Read(data) // crypto/rand.Read never returns an error.
	if !h.hedger.CanStage(size) {
		return nil, h.config.Upload(ctx, id, data)
	}
	put := func(ctx context.Context) error { return h.config.Upload(ctx, id, data) }
	return h.hedger.Upload(ctx, id, data, false, put)
}

// Check returns a measure.ErrWrongResult unless actual, which may be nil, is the same checkpoint.
func (c Checkpoint) Check(actual *controlv1.Checkpoint) error {
	if actual.GetSequence() == c.Sequence && bytes.Equal(actual.GetDigest(), c.Digest[:]) {
		return nil
	}
	return fmt.Errorf("workspace %d has sequence %d with digest %x, expected %d with %x: %w",
		c.Pack.Workspace, actual.GetSequence(), actual.GetDigest(), c.Sequence, c.Digest[:], measure.ErrWrongResult)
}
