package simulated

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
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
	root, err := tree.DecodeRoot(held.GetState().Head.GetRoot())
	return &Mount{h, held, root}, err
}

// GetState returns what the host knows about the lease.
func (m *Mount) GetState() lease.State { return m.lease.GetState() }

// Release ends the lease and its pins with one request, as a discard does.
func (m *Mount) Release(ctx context.Context) { m.lease.Release(ctx) }

// Unmount ends them with the requests of a real unmount: two within the call, and two for the check after it.
func (m *Mount) Unmount(ctx context.Context) error {
	defer m.lease.Release(ctx)
	if _, err := m.lease.Confirm(ctx, ""); err != nil {
		return err
	}
	m.lease.SetUnmountCall(&controlv1.UnmountCall{RequestId: client.NewRequestID()})
	m.lease.ReleaseKeepingPins(ctx)
	head := m.lease.GetState().Head
	_, err := m.host.config.Service.ConfirmCheckpoint(ctx, &controlv1.ConfirmCheckpointRequest{
		Id: &controlv1.CheckpointID{
			WorkspaceId: head.GetWorkspaceId(), Sequence: head.GetSequence(), Epoch: head.GetEpoch(),
		},
	})
	return err
}

// Publish makes a checkpoint with one new pack, as the daemon does once it has captured a change.
func (m *Mount) Publish(ctx context.Context) (published Checkpoint, err error) {
	// Without uploads a host only fills or loads the catalog, with more calls at once than a real one has.
	mayBeRejected := m.host.uploads != nil
	err = m.host.backlog.Run(mayBeRejected, func() (err error) {
		published, err = m.publishPack(ctx)
		return err
	})
	return published, err
}

func (m *Mount) publishPack(ctx context.Context) (Checkpoint, error) {
	attempt, err := m.lease.BeginAttempt(ctx)
	if err != nil {
		return Checkpoint{}, err
	}
	m.root.ModTime = tree.NewTimestamp(time.Now())
	size := cmp.Or(m.host.config.PackSize, PackSize)
	id, hedged, err := m.host.uploads.uploadPack(ctx, attempt, size)
	if err != nil {
		return Checkpoint{}, err
	}
	expected := Checkpoint{Sequence: attempt.Head.GetSequence() + 1, Digest: tree.HashRoot(m.root), Pack: id}
	request := &controlv1.PublishRequest{
		RequestId: client.NewRequestID(), Root: tree.EncodeRoot(m.root), Digest: expected.Digest[:],
		Packs: []*controlv1.Pack{{Id: contract.EncodePackID(id), Size: uint64(size)}},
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

// Check returns a measure.ErrWrongResult unless actual, which may be nil, is the same checkpoint.
func (c Checkpoint) Check(actual *controlv1.Checkpoint) error {
	if actual.GetSequence() == c.Sequence && bytes.Equal(actual.GetDigest(), c.Digest[:]) {
		return nil
	}
	return fmt.Errorf("workspace %d has sequence %d with digest %x, expected %d with %x: %w",
		c.Pack.Workspace, actual.GetSequence(), actual.GetDigest(), c.Sequence, c.Digest[:], measure.ErrWrongResult)
}
