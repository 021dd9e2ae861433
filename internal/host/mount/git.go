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
	return gitmount.NewMonitor(gitmount.MonitorConfig{
		ChangeLog: m.layer, GetHead: m.getHeadRoot, OpenRoot: m.layer.OpenRoot, IsOmitted: m.excluded.IsOmitted,
		GetStoredTime: m.views.GetStoredTime, Base: *m.base, Owner: gitindex.Owner{
			UID: m.record.Owner.UID, GID: m.record.Owner.GID,
		},
		Reader: m.manager.Reader, Interceptor: m.manager.gitInterceptor, DiffMount: m.diffMount,
		Logger: m.manager.Logger.With("workspace", m.getName()),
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
	withoutFetching, cancel := context.WithCancel(m.lifetime)
	cancel()
	watchedPaths, err := m.manager.gitInterceptor.FindWatchedPaths(withoutFetching, m.manager.Reader, *m.base)
	if err != nil || (len(watchedPaths) > 0 && m.attachGitMonitor(watchedPaths) != nil) {
		m.attachGit()
	}
}

// attachGit starts to serve git in the background.
func (m *Mount) attachGit() {
	m.manager.background.Go(func() {
		head, err := m.getHeadRoot()
		var watchedPaths []string
		// Reading both first leaves Attach, which an unmount waits for, nothing to fetch.
		for _, root := range []*tree.Entry{m.base, head} {
			if err == nil {
				watchedPaths, err = m.manager.gitInterceptor.FindWatchedPaths(m.lifetime, m.manager.Reader, *root)
			}
		}
		if err == nil && len(watchedPaths) > 0 {
			err = m.attachGitMonitor(watchedPaths)
		}
		if err != nil && !errors.Is(err, errDetaching) && m.lifetime.Err() == nil {
			m.manager.Logger.Warn("git will examine every file of this mount", "workspace", m.getName(), "error", err)
		}
	})
}

func (m *Mount) attachGitMonitor(watchedPaths []string) error {
	return m.git.Attach(func() (*os.File, error) {
		if !m.getLifecycle().IsServing() {
			return nil, errDetaching
		}
		return m.layer.OpenAttachedRoot()
	}, watchedPaths)
}
