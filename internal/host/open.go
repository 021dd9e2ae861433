package host

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/localdir"
)

const minAutosaveInterval = 100 * time.Millisecond

// takeLeaseFunc takes the lease or pin of a new mount. isNewWorkspace is true if that call created the workspace.
type takeLeaseFunc func(ctx context.Context) (held *lease.Lease, isNewWorkspace bool, err error)

// opening is a mount that is being made, with the steps that undo it.
type opening struct {
	record *record.Mount
	target *os.File
	undo   []func() error
}

// openMount makes a mount, or leaves nothing behind. After a crash, recovery keeps it exactly if its record was saved.
// subject describes the call, so that another call with the same request id is not taken for a repetition.
func (d *daemon) openMount(ctx context.Context, subject, path string, options *tinev1.MountOptions, takeLease takeLeaseFunc) (*tinev1.Mount, error) {
	c := getCall(ctx)
	if repeated := d.mounts.filter(func(m *mount) bool { return m.record.RequestID == c.requestID }); len(repeated) > 0 {
		if first := repeated[0].record.RequestSubject; first != subject {
			return nil, errcode.InvalidArgument.Errorf("request id %q was used for another call (%s): choose a new one", c.requestID, first)
		}
		return d.describeRepeated(ctx, repeated[0]), nil
	}
	saved, err := d.newRecord(c, options)
	if err != nil {
		return nil, err
	}
	saved.RequestSubject = subject
	o := &opening{record: saved}
	m, err := d.runOpening(ctx, o, path, takeLease)
	if o.target != nil {
		_ = o.target.Close() // It was opened read-only.
	}
	if err == nil {
		return m.describe(), nil
	}
	for index := len(o.undo) - 1; index >= 0; index-- {
		if undoErr := o.undo[index](); undoErr != nil {
			d.logger.Warn("cannot undo a step of a failed mount", "path", saved.Path, "error", undoErr)
			if errors.Is(undoErr, errcode.OutcomeUnknown) {
				err = errcode.OutcomeUnknown.Errorf("%w", err)
			}
		}
	}
	return nil, err
}

// describeRepeated lets a restarted worker confirm the lease first, so that the retry of a fork gets a writable mount.
func (d *daemon) describeRepeated(ctx context.Context, m *mount) *tinev1.Mount {
	if m.lease.GetState().Phase == lease.Unconfirmed {
		_, _ = callControl(ctx, m.lease.Confirm, "") // The state says how that went.
	}
	_ = d.enforce(m)
	return m.describe()
}

func (d *daemon) newRecord(c *call, options *tinev1.MountOptions) (*record.Mount, error) {
	saved := &record.Mount{
		RequestID: c.requestID, Creator: c.identity, Owner: caller.Identity{UID: c.identity.UID, GID: c.identity.GID},
		MaxBytes: int64(options.GetMaxBytes()), Autosave: options.GetAutosave().AsDuration(),
	}
	if owner := options.GetOwner(); owner != nil {
		saved.Owner = caller.Identity{UID: owner.GetUid(), GID: owner.GetGid()}
	}
	switch {
	case d.getHost().IsDraining:
		return nil, errcode.Unavailable.Errorf("host %s is draining and takes no new mounts: use another, or run `tine host resume`", d.identity.Name)
	case !c.identity.IsRoot() && (saved.Owner.UID != c.identity.UID || !c.identity.IsMember(saved.Owner.GID)):
		return nil, errcode.PermissionDenied.Errorf("only root may mount for another user or group, but uid %d asked for %d:%d", c.identity.UID, saved.Owner.UID, saved.Owner.GID)
	case saved.Owner.UID == math.MaxUint32 || saved.Owner.GID == math.MaxUint32:
		return nil, errcode.InvalidArgument.Errorf("%d is not a valid uid or gid", uint32(math.MaxUint32))
	case options.GetMaxBytes() > uint64(d.config.MaxLayerBytes):
		return nil, errcode.LimitExceeded.Errorf("max_bytes is %d; this host's limit is %d", options.GetMaxBytes(), d.config.MaxLayerBytes)
	case saved.Autosave != 0 && saved.Autosave < minAutosaveInterval:
		return nil, errcode.InvalidArgument.Errorf("the autosave interval is %s; the minimum is %s", saved.Autosave, minAutosaveInterval)
	}
	// This precedes the mount, so a socket inside it follows no symlink of the snapshot.
	if path := options.GetControlSocket(); path != "" {
		var err error
		if saved.ControlSocket, err = localdir.ResolveParents(path, c.identity); err != nil {
			return nil, fmt.Errorf("control socket: %w", err)
		}
	}
	return saved, nil
}

func (d *daemon) runOpening(ctx context.Context, o *opening, path string, takeLease takeLeaseFunc) (*mount, error) {
	if path != "" {
		if err := d.claimTarget(o, path); err != nil {
			return nil, err
		}
	}
	if err := d.requests.Add(o.record.RequestID); err != nil {
		return nil, err
	}
	failpoint.Reach("mount-before-lease")
	held, isNewWorkspace, err := takeLease(ctx)
	if err != nil {
		return nil, err
	}
	failpoint.Reach("mount-after-lease")
	// The lease is committed, so finishing is cheaper than undoing, whether or not the caller still waits.
	ctx = context.WithoutCancel(ctx)
	state := held.GetState()
	o.undo = append(o.undo, func() error { return d.undoLease(ctx, held, isNewWorkspace) })
	if state.Head == nil {
		return nil, errcode.NotFound.Errorf("workspace %q has no checkpoint: import into it first", state.Name)
	}
	o.record.ID, o.record.Epoch, o.record.Base.Checkpoint = held.GetMountID(), state.Epoch, state.Head
	o.record.IsReadOnly, o.record.ExcludePatterns = state.Phase == lease.Pinned, state.Options.GetExcludePatterns()
	if path == "" {
		if err := d.claimGeneratedTarget(o, state.Name); err != nil {
			return nil, err
		}
	}
	return d.attachNewMount(ctx, o, held)
}

func (d *daemon) undoLease(ctx context.Context, held *lease.Lease, isNewWorkspace bool) error {
	state := held.GetState()
	if held.Release(ctx); !isNewWorkspace {
		return nil
	}
	if _, err := callControl(ctx, d.control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{Name: state.Name, WorkspaceId: state.WorkspaceID}); err != nil {
		return errcode.OutcomeUnknown.Errorf("delete workspace %q: %w", state.Name, err)
	}
	return nil
}

func (d *daemon) attachNewMount(ctx context.Context, o *opening, held *lease.Lease) (*mount, error) {
	m, err := d.newMount(o.record, held)
	if err != nil {
		return nil, err
	}
	o.undo = append(o.undo, func() error {
		m.cancel()
		return d.lower.Detach(m.lowerPath)
	})
	d.prefetcher.ObserveMount(*m.base)
	created, err := d.createLayer(ctx, m)
	if err != nil {
		return nil, err
	}
	d.setLayer(m, created)
	m.savedHead.Checkpoint = o.record.Base
	o.undo = append(o.undo, created.Destroy, func() error { return d.records.DeleteMount(o.record.ID) })
	failpoint.Reach("mount-after-layer")
	if err := d.records.SaveMount(o.record); err != nil {
		return nil, err
	}
	failpoint.Reach("mount-after-record")
	if err := d.attachGate.enter(); err != nil {
		return nil, err
	}
	defer d.attachGate.leave()
	mayWrite := d.mayWrite(m)
	if err := created.Mount(ctx, m.lowerPath, o.target, !mayWrite); err != nil {
		return nil, err
	}
	m.access.isWritable.Store(mayWrite)
	m.access.isSettled.Store(true)
	failpoint.Reach("mount-after-overlay")
	if err := d.startServices(m); err != nil {
		return nil, err
	}
	d.mounts.set(m)
	d.attachGitToNewMount(m)
	return m, nil
}
