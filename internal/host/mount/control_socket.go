package mount

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/socket"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// serveControlSocket gives a job the API for its own workspace. The socket's file permissions say who the job is,
// so it works from any user namespace into which the socket is mounted.
func (m *Mount) serveControlSocket(ctx context.Context) (closeSocket func(), err error) {
	listener, err := m.manager.listenForJob(ctx, m.record)
	if err != nil {
		return nil, err
	}
	stopServing := m.manager.ServeJob(m.getScope(), listener)
	return func() {
		listener.Release()
		stopServing()
	}, nil
}

// listenForJob returns the control socket of an earlier worker if its path still accepts connections, or else a new
// one.
func (g *Manager) listenForJob(ctx context.Context, saved *record.Mount) (*supervisor.KeptListener, error) {
	kept := g.Worker.TakeKeptListener(saved.ID)
	if err := g.checkSocketUnclaimed(saved); err != nil {
		kept.Release()
		return nil, err
	}
	listener, err := listenAtControlSocket(ctx, saved)
	if kept != nil && errors.Is(err, socket.ErrInUse) {
		return kept, nil
	}
	kept.Release()
	if err != nil {
		return nil, err
	}
	return g.Worker.KeepListener(saved.ID, listener)
}

// checkSocketUnclaimed fails if the control socket's path belongs to another mount, whether or not its file exists: a
// restart would create it again. Release 0.2.0 let mounts share one, which then belongs to the newest.
func (g *Manager) checkSocketUnclaimed(saved *record.Mount) error {
	if saved.ControlSocket == "" {
		return nil
	}
	isNew := g.mounts.findByID(saved.ID) == nil
	others := g.listRecordsWithPath()
	index := slices.IndexFunc(others, func(other *record.Mount) bool {
		return other.ControlSocket == saved.ControlSocket && (isNew || other.CreatedAt.After(saved.CreatedAt))
	})
	if index < 0 {
		return nil
	}
	return errcode.AlreadyExists.Errorf(
		"%q is the control socket of the mount at %q: remove that, or choose another path",
		saved.ControlSocket, others[index].Path)
}

// listRecordsWithPath includes the unrecovered mounts, which a later worker may recover.
func (g *Manager) listRecordsWithPath() (records []*record.Mount) {
	for _, m := range g.mounts.list() {
		if g.mounts.findByPath(m.record.Path) == m {
			records = append(records, m.record)
		}
	}
	for _, value := range g.unrecovered.Range {
		if u := value.(*unrecoveredMount); u.record != nil {
			records = append(records, u.record)
		}
	}
	return records
}

func removeControlSocket(saved *record.Mount) error {
	if saved.ControlSocket == "" {
		return nil
	}
	err := localdir.UseResolvedPath(saved.ControlSocket, saved.Creator, func(pinnedPath string) error {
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

func listenAtControlSocket(ctx context.Context, saved *record.Mount) (*net.UnixListener, error) {
	access := socket.Access{Creator: saved.Creator, UID: saved.Owner.UID, GID: saved.Owner.GID, Mode: 0o600}
	listener, err := socket.Listen(ctx, saved.ControlSocket, access)
	// The socket's own mount is read-only only for a while.
	isInside := saved.Path != "" && strings.HasPrefix(saved.ControlSocket, saved.Path+"/")
	if errors.Is(err, syscall.EROFS) && !isInside {
		return nil, errcode.InvalidArgument.Errorf("%w: choose a path outside that read-only filesystem", err)
	}
	return listener, err
}

// Scope is what a mount's control socket reaches.
type Scope struct {
	MountID, Name string
	WorkspaceID   uint64
	Owner         caller.Identity
	// DigestRef is set for a read-only mount by digest. Its socket reaches that snapshot, and no workspace.
	DigestRef string
}

func (m *Mount) getScope() Scope {
	scope := Scope{
		MountID: m.record.ID, Name: m.getName(), WorkspaceID: m.record.Base.GetWorkspaceId(), Owner: m.record.Owner,
	}
	if m.record.IsReadOnly && m.record.IsByDigest() {
		scope.DigestRef = naming.Ref{Digest: m.record.Base.GetDigest()}.String()
	}
	return scope
}
