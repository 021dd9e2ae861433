package bench

import (
	"cmp"
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// mount is a fork or a read-only mount on a real host.
type mount struct {
	host *host
	// reference names the mount in calls: a fork's workspace name, or a read-only mount's path.
	reference string
	path      string
	// source is the checkpoint that a fork was made from, as NAME@SEQUENCE.
	source string
}

// fork forks ref on h. A nil owner is the caller.
func (r *run) fork(ctx context.Context, h *host, ref string, owner *tinev1.Owner) (*mount, error) {
	return r.forkAs(ctx, h, ref, r.generateName(), owner)
}

func (r *run) forkAs(ctx context.Context, h *host, ref, name string, owner *tinev1.Owner) (*mount, error) {
	m := &mount{host: h, reference: name}
	// A call that times out may still create the mount.
	r.mounts.Store(m, nil)
	response, err := h.Fork(ctx, &tinev1.ForkRequest{
		Ref: ref, Name: m.reference, MountOptions: &tinev1.MountOptions{Owner: owner},
		WorkspaceOptions: &tinev1.WorkspaceOptions{Labels: r.getLabels(), KeepLast: r.keepLast},
	})
	m.path = response.GetMount().GetPath()
	m.source = response.GetMount().GetCheckpoint().GetForkedFrom()
	return m, err
}

func (r *run) mountReadOnly(ctx context.Context, h *host, ref string) (*mount, error) {
	path := r.generateScratchPath()
	m := &mount{host: h, reference: path, path: path}
	r.mounts.Store(m, nil)
	_, err := h.MountWorkspace(ctx, &tinev1.MountWorkspaceRequest{Ref: ref, Path: path, ReadOnly: true})
	return m, err
}

func (m *mount) createCheckpoint(ctx context.Context) (*tinev1.CreateCheckpointResponse, error) {
	return m.host.CreateCheckpoint(ctx, &tinev1.CreateCheckpointRequest{Mount: m.reference})
}

func (r *run) unmount(ctx context.Context, m *mount) error {
	_, err := m.host.Unmount(ctx, &tinev1.UnmountRequest{Mount: m.reference})
	if err == nil {
		r.mounts.Delete(m)
	}
	return err
}

func (r *run) discard(ctx context.Context, m *mount) error {
	_, err := m.host.Discard(ctx, &tinev1.DiscardRequest{Mount: m.reference})
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return err
	}
	r.mounts.Delete(m)
	return nil
}

// discardMounts discards every remaining mount of the run. It skips a host that does not respond.
func (r *run) discardMounts(ctx context.Context) error {
	var problems []error
	for _, h := range r.hosts {
		var mounts []*mount
		for key := range r.mounts.Range {
			if m := key.(*mount); m.host == h {
				mounts = append(mounts, m)
			}
		}
		busyErrors := make([]error, len(mounts))
		err := runBounded(ctx, len(mounts), func(ctx context.Context, index int) error {
			err := r.discard(ctx, mounts[index])
			if errors.Is(err, errcode.Busy) {
				busyErrors[index] = err
				err = nil
			}
			return err
		})
		problems = append(problems, err, cmp.Or(busyErrors...))
	}
	return errors.Join(problems...)
}
