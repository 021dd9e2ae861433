package servertest

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	mathrand "math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

const renewalInterval = 20 * time.Millisecond

// Host speaks a host's side of the control protocol. It renews only when the test does.
type Host struct {
	*control.Client
	ID      string
	Session uint64
}

// Mount is a lease that a Host holds.
type Mount struct {
	Host      *Host
	ID        string
	Workspace *controlv1.Workspace
	Attempt   uint64
	// RewriteHint is that of the last reply.
	RewriteHint *controlv1.RewriteHint
}

// NewHost returns a host that has started its first session.
func (c *Cluster) NewHost(t testing.TB, name string) *Host {
	host := &Host{Client: c.NewClient(t, name), ID: rand.Text()}
	_, err := host.StartSession(t.Context())
	require.NoError(t, err)
	return host
}

// StartSession reconciles with claims on mounts, and updates the workspaces of those that are held.
func (h *Host) StartSession(ctx context.Context, mounts ...*Mount) ([]*controlv1.ClaimResult, error) {
	renewal, err := h.Renew(ctx, &controlv1.RenewRequest{HostId: h.ID})
	if err != nil {
		return nil, err
	}
	request := &controlv1.ReconcileRequest{
		HostId:          h.ID,
		ExpectedSession: renewal.GetSession(),
		PeerAddress:     "peer-of-" + h.ID,
	}
	for _, mount := range mounts {
		request.Claims = append(request.Claims, &controlv1.Claim{MountId: mount.ID, SyncedAttempt: mount.Attempt})
	}
	response, err := h.Reconcile(ctx, request)
	if err != nil {
		return nil, err
	}
	h.Session = response.GetSession()
	for index, result := range response.GetResults() {
		if result.GetWorkspace() != nil {
			mounts[index].Workspace = result.GetWorkspace()
		}
	}
	return response.GetResults(), nil
}

// KeepRenewing renews the host's leases in the background, until stop is called or the test ends.
func (h *Host) KeepRenewing(t testing.TB) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for ctx.Err() == nil {
			_, _ = h.Renew(ctx, &controlv1.RenewRequest{HostId: h.ID}) // A lapse fails the test's next call.
			time.Sleep(renewalInterval)
		}
	})
	stop = func() { cancel(); renewer.Wait() }
	t.Cleanup(stop)
	return stop
}

// NewMount returns a mount that the catalog does not know yet.
func (h *Host) NewMount() *Mount { return &Mount{Host: h, ID: rand.Text()} }

// AcquireMount sends request for a new mount.
func (h *Host) AcquireMount(ctx context.Context, request *controlv1.AcquireRequest) (*Mount, error) {
	mount := h.NewMount()
	request.Mount = mount.GetIdentity()
	response, err := h.Acquire(ctx, request)
	mount.Workspace = response.GetWorkspace()
	mount.RewriteHint = response.GetRewriteHint()
	return mount, err
}

// StartImport takes the lease of a workspace, which it creates if that is missing.
func (h *Host) StartImport(ctx context.Context, name string) (*Mount, error) {
	return h.AcquireMount(ctx, &controlv1.AcquireRequest{
		Name:            name,
		Purpose:         controlv1.Purpose_PURPOSE_IMPORT,
		CreateIfMissing: true,
	})
}

// ForkMount sends request for a new mount.
func (h *Host) ForkMount(ctx context.Context, request *controlv1.ForkRequest) (*Mount, error) {
	mount := h.NewMount()
	request.Mount = mount.GetIdentity()
	response, err := h.Fork(ctx, request)
	mount.Workspace = response.GetWorkspace()
	mount.RewriteHint = response.GetRewriteHint()
	return mount, err
}

// GetIdentity names the mount in its host's current session.
func (m *Mount) GetIdentity() *controlv1.MountIdentity {
	return &controlv1.MountIdentity{HostId: m.Host.ID, Session: m.Host.Session, MountId: m.ID}
}

// StartAttempt returns the request of the mount's next attempt, whose root is a unique empty directory.
func (m *Mount) StartAttempt() *controlv1.PublishRequest {
	m.Attempt++
	modTime := tree.Timestamp{Seconds: mathrand.Int64N(1 << 40), Nanoseconds: mathrand.Uint32N(1e9)}
	root := tree.EncodeRoot(tree.Entry{Type: tree.Directory, ModTime: modTime, Ref: tree.EmptyDirectory})
	digest := sha256.Sum256(root)
	return &controlv1.PublishRequest{
		RequestId:      control.NewRequestID(),
		Mount:          m.GetIdentity(),
		WorkspaceId:    m.Workspace.GetId(),
		Epoch:          m.Workspace.GetEpoch(),
		Attempt:        m.Attempt,
		ParentSequence: m.Workspace.GetHead().GetSequence(),
		Root:           root,
		Digest:         digest[:],
	}
}

// Publish sends request, and moves the mount's head if that succeeds.
func (m *Mount) Publish(ctx context.Context, request *controlv1.PublishRequest) (*controlv1.PublishResponse, error) {
	response, err := m.Host.Publish(ctx, request)
	if err == nil {
		m.Workspace.Head = response.GetCheckpoint()
		m.RewriteHint = response.GetRewriteHint()
	}
	return response, err
}

// Release ends the mount's lease and pins.
func (m *Mount) Release(ctx context.Context) error {
	_, err := m.Host.Release(ctx, &controlv1.ReleaseRequest{Mount: m.GetIdentity()})
	return err
}
