package mount

import (
	"context"
	"errors"
	"os"

	"github.com/nuvola-labs/tine/internal/gitrepo/gitindex"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

var errDetaching = errors.New("the mount is being detached")

func (m *Mount) getHeadRoot() (*tree.Entry, error) {
	return checkpoint.DecodeRoot(m.lease.GetState().Head)
}

func (m *Mount) newGitMonitor() *gitmount.Monitor {
	var workspaceID uint64
	if !m.record.IsReadOnly {
		workspaceID = m.record.Base.GetWorkspaceId()
	}
	return gitmount.NewMonitor(gitmount.MonitorConfig{
		ChangeLog: m.layer, GetHead: m.getHeadRoot, OpenRoot: m.layer.OpenRoot, IsOmitted: m.excluded.IsOmitted,
		GetStoredTime: m.views.GetStoredTime, Base: *m.base, Owner: gitindex.Owner{
			UID: m.record.Owner.UID, GID: m.record.Owner.GID,
		},
		Reader: m.manager.Reader, Interceptor: m.manager.gitInterceptor, DiffMount: m.diffMount,
		Logger: m.manager.Logger.With("workspace", m.getName()), WorkspaceID: workspaceID,
	})
}

// diffMount serves as gitmount.MonitorConfig.DiffMount. It needs the operation lock.
func (m *Mount) diffMount(ctx context.Context, root tree.Entry, visit func(snapshot.Difference) error) error {
	m.rebase(m.lease.GetState().Head)
	head, err := m.getHeadRoot()
	if err != nil {
		return err
	}
	capture, err := m.layer.Capture(ctx, layer.CaptureOptions{})
	if err != nil {
		return err
	}
	defer capture.Close()
	reader := m.manager.Reader
	if capture.Change == nil {
		return reader.Diff(ctx, root, *head, visit)
	}
	config := snapshot.BuildConfig{Head: head, Base: m.base}
	c := call.New(m.record.Owner)
	return m.manager.previews.Run(ctx, c, checkpoint.SourceCapture, capture.ContentBytes, &config, func() error {
		current, previewReader, err := snapshot.Preview(ctx, reader, *capture.Change, config)
		if err != nil {
			return err
		}
		return previewReader.Diff(ctx, root, current, visit)
	})
}

// attachGitToNewMount attaches before the job can start if the snapshot's directories are cached, and never waits for
// a fetch. A git command that came first would examine every file. On a cold host git needs the same fetches, and more.
func (m *Mount) attachGitToNewMount() {
	if m.watchCachedGitPaths(*m.base) != nil {
		m.attachGit()
	}
}

// attachGitAfterRestore watches the new files before the restore returns, if their directories are cached.
func (m *Mount) attachGitAfterRestore() {
	if head, err := m.getHeadRoot(); err != nil || m.watchCachedGitPaths(*head) != nil {
		m.attachGit()
	}
}

// watchCachedGitPaths fails if a path needs a fetch, but watches the others.
func (m *Mount) watchCachedGitPaths(head tree.Entry) error {
	withoutFetching, cancel := context.WithCancel(m.lifetime)
	cancel()
	return m.watchGitPaths(withoutFetching, head)
}

func (m *Mount) watchGitPaths(ctx context.Context, head tree.Entry) error {
	return m.manager.gitInterceptor.FindWatchedPaths(ctx, m.manager.Reader, *m.base, head, m.attachGitMonitor)
}

// attachGit starts to serve git in the background.
func (m *Mount) attachGit() {
	m.manager.background.Go(func() {
		head, err := m.getHeadRoot()
		if err == nil && m.watchCachedGitPaths(*head) != nil {
			err = m.watchGitPaths(m.lifetime, *head)
		}
		if err != nil && !errors.Is(err, errDetaching) && m.lifetime.Err() == nil {
			m.manager.Logger.Warn("git will examine every file of this mount", "workspace", m.getName(), "error", err)
		}
	})
}

func (m *Mount) attachGitMonitor(watchedPath string) error {
	return m.git.Attach(func() (*os.File, error) {
		if !m.getLifecycle().IsServing() {
			return nil, errDetaching
		}
		return m.layer.OpenAttachedRoot()
	}, []string{watchedPath})
}
