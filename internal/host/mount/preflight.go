package mount

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

// checkLocalSteps claims the mount's path, and tries what else can fail on this host, before any lease is taken.
func (g *Manager) checkLocalSteps(ctx context.Context, c *call.Call, o *opening, request openRequest) error {
	var err error
	if request.path != "" {
		err = g.claimTarget(o, request.path)
	} else if name := cmp.Or(request.takeover, request.placedFork); name != "" {
		err = limits.CheckName(name)
		if err == nil {
			err = g.claimGeneratedTarget(o, name)
		}
	}
	if err != nil {
		return err
	}
	if err := g.tryControlSocket(ctx, c, o.record, request.takeover); err != nil {
		return err
	}
	if request.takeover == "" {
		return nil // A later failure is undone in full.
	}
	return g.tryLayer(ctx, o.record)
}

func (g *Manager) tryControlSocket(ctx context.Context, c *call.Call, saved *record.Mount, takeover string) error {
	if err := g.checkSocketUnclaimed(saved); err != nil {
		return err
	}
	trial := *saved
	innerPath, isInside := strings.CutPrefix(saved.ControlSocket, saved.Path+"/")
	switch {
	case saved.ControlSocket == "":
		return nil
	case saved.Path == "":
		// The socket may lie inside the mount, whose path follows from the workspace's name.
		parent, err := filepath.EvalSymlinks(g.MountDirectory)
		if err != nil || strings.HasPrefix(saved.ControlSocket, parent+"/") {
			return err
		}
	case isInside && takeover == "":
		return nil
	case isInside:
		if err := g.checkSocketInSnapshot(ctx, c, takeover, innerPath); err != nil {
			return fmt.Errorf("create socket %q: %w", saved.ControlSocket, err)
		}
		// The empty mount point stands in for the socket's directory.
		trial.ControlSocket = filepath.Join(saved.Path, filepath.Base(innerPath))
		trial.Creator = getPathCreator(saved)
	}
	listener, err := listenAtControlSocket(ctx, &trial)
	if err != nil {
		return err
	}
	return errors.Join(listener.Close(), removeControlSocket(&trial))
}

// checkSocketInSnapshot fails unless the head of workspace has the parent directory of path, and nothing at path.
func (g *Manager) checkSocketInSnapshot(ctx context.Context, c *call.Call, workspace, path string) error {
	return g.Catalog.ReadPinned(ctx, c, workspace, func(_ *controlv1.Checkpoint, root tree.Entry) error {
		entry := &root
		for name := range strings.SplitSeq(path, "/") {
			if entry == nil || entry.Type != tree.Directory {
				return errcode.NotFound.Errorf("its parent is not a directory in workspace %q", workspace)
			}
			var err error
			entry, err = g.Reader.Lookup(ctx, entry.Ref, name)
			if err != nil {
				return err
			}
		}
		if entry != nil {
			return errcode.AlreadyExists.Errorf("workspace %q has a file there: choose another path", workspace)
		}
		return nil
	})
}

// tryLayer writes a record and creates a layer, and deletes both.
func (g *Manager) tryLayer(ctx context.Context, saved *record.Mount) error {
	id := rand.Text()
	if err := g.Records.SetStage(id, record.Removed); err != nil {
		return err
	}
	r := g.addReconciler(id, reconcilerState{stage: record.Removed})
	defer r.start(0)
	defer r.unlock()
	created, err := g.Layers.Create(ctx, id, layer.CreateOptions{MaxBytes: saved.MaxBytes, RootMode: 0o700})
	if err == nil && created.Destroy() != nil {
		created.Close()
		r.update(func(state *reconcilerState) { state.hasLayer = true })
	}
	return err
}
