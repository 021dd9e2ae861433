package host

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/net/netutil"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/supervisor"
)

// maxJobConnectionCount keeps one job from using up the daemon's descriptors.
const maxJobConnectionCount = 16

// serveControlSocket gives a job the API for its own workspace. The socket's file permissions say who the job is,
// so it works from any user namespace into which the socket is mounted.
func (d *daemon) serveControlSocket(ctx context.Context, m *mount) (closeSocket func(), err error) {
	owner := m.record.Owner
	listener, err := d.listenForJob(ctx, m.record)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle(d.newAPIHandler(func(ctx context.Context, message any) (caller.Identity, error) {
		return owner, d.restrictToMount(newCall(owner, "", nil).attachTo(ctx), m, message)
	}))
	server := newSocketServer(mux)
	d.background.Go(func() {
		_ = d.servers.serve(server, netutil.LimitListener(listener, maxJobConnectionCount)) // It ends by Close or Shutdown.
	})
	return func() {
		listener.Release()
		_ = server.Close()
	}, nil
}

// listenForJob returns the control socket of an earlier worker if its path still accepts connections, or else a new one.
func (d *daemon) listenForJob(ctx context.Context, saved *record.Mount) (*supervisor.KeptListener, error) {
	kept := d.worker.TakeKeptListener(saved.ID)
	listener, err := listenUnix(ctx, saved.ControlSocket, socketAccess{creator: saved.Creator, uid: saved.Owner.UID, gid: saved.Owner.GID, mode: 0o600})
	if kept != nil && errors.Is(err, errSocketInUse) {
		return kept, nil
	}
	kept.Release()
	if err != nil {
		return nil, err
	}
	return d.worker.KeepListener(saved.ID, listener)
}

func (d *daemon) removeControlSocket(m *mount) error {
	if m.record.ControlSocket == "" {
		return nil
	}
	err := localdir.UseResolvedPath(m.record.ControlSocket, m.record.Creator, func(pinnedPath string) error {
		if info, err := os.Lstat(pinnedPath); err != nil || info.Mode().Type() != fs.ModeSocket {
			return err
		}
		return os.Remove(pinnedPath)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// restrictToMount rewrites a job's request so that it names m and nothing else, or refuses it.
func (d *daemon) restrictToMount(ctx context.Context, m *mount, message any) error {
	// Request ids are global, so each job gets its own range of them.
	idSuffix := "/" + m.record.ID
	switch request := message.(type) {
	case *tinev1.GetProgressRequest:
		request.RequestId += idSuffix
		return nil
	case *tinev1.GetStatusRequest:
		return restrictSelector(m, &request.Mount)
	case *tinev1.CreateCheckpointRequest:
		request.RequestId += idSuffix
		return restrictSelector(m, &request.Mount)
	case *tinev1.RestoreRequest:
		request.RequestId += idSuffix
		return errors.Join(restrictSelector(m, &request.Mount), d.restrictRefs(ctx, m, &request.Ref))
	case *tinev1.ListCheckpointsRequest:
		return d.restrictRefs(ctx, m, &request.Name)
	case *tinev1.DiffRequest:
		return d.restrictComparison(ctx, m, &request.OldRef, &request.NewRef)
	case *tinev1.StreamPatchRequest:
		return d.restrictComparison(ctx, m, &request.OldRef, &request.NewRef)
	default:
		return errcode.PermissionDenied.Errorf("this socket allows only status, checkpoint, log, diff and restore of workspace %q", m.getName())
	}
}

func newForeignError(m *mount, name string) error {
	return errcode.PermissionDenied.Errorf("this socket reaches only workspace %q, not %q", m.getName(), name)
}

// restrictSelector accepts any path, since a container sees the mount at a path of its own.
func restrictSelector(m *mount, selector *string) error {
	if *selector != "" && *selector != m.getName() && !filepath.IsAbs(*selector) {
		return newForeignError(m, *selector)
	}
	*selector = m.record.Path
	return nil
}

func (d *daemon) restrictComparison(ctx context.Context, m *mount, oldRef, newRef *string) error {
	if *oldRef == "" {
		return d.restrictRefs(ctx, m, newRef)
	}
	return d.restrictRefs(ctx, m, oldRef, newRef)
}

// restrictRefs accepts the forms that start with the workspace's name, which may be left out. A digest could name anything.
func (d *daemon) restrictRefs(ctx context.Context, m *mount, refs ...*string) error {
	for _, ref := range refs {
		if name, _, _ := strings.Cut(*ref, "@"); name == "" {
			*ref = m.getName() + *ref
		} else if name != m.getName() {
			return newForeignError(m, *ref)
		}
	}
	// Once the lease is lost, the workspace may be deleted and its name given to another.
	head, err := d.resolve(ctx, m.getName())
	if err == nil && head.GetWorkspaceId() != m.record.Base.GetWorkspaceId() {
		return errcode.NotFound.Errorf("workspace %q has been deleted", m.getName())
	}
	return err
}
