package mount

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// gitOpenTimeout bounds how long an open in a .git waits for directories that its own lookups did not need.
const gitOpenTimeout = time.Second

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
		MountPaths: []string{m.record.Path, m.record.JobPath},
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

// attachGit starts to serve git, and never waits for a fetch. If a path needs one, that runs in the background, and
// meanwhile each open in a .git first attaches what is cached by then. git opens HEAD before any watched path.
func (m *Mount) attachGit() {
	head, err := m.getHeadRoot()
	if err != nil {
		m.reportGitFailure(err)
		return
	}
	if !failpoint.Enabled("git-paths-uncached") && m.watchCachedGitPaths(*head) == nil {
		return
	}
	stopHook, err := m.manager.databaseGate.HookOpens(m.layer.OpenAttachedRoot, func(openerPath string) {
		if strings.Contains(openerPath, "/.git/") {
			m.attachGitBeforeOpen(*head)
		}
	})
	if err != nil {
		stopHook = func() {} // The Interceptor needs the same of the kernel, and its failure is logged.
	}
	m.manager.background.Go(func() {
		defer stopHook()
		failpoint.Pause("git-before-fetch")
		m.fetchGitPaths(*head)
	})
}

// attachGitBeforeOpen relies on the opener's lookups, which have fetched the directories of its repository.
func (m *Mount) attachGitBeforeOpen(head tree.Entry) {
	if m.watchCachedGitPaths(head) == nil {
		return
	}
	// The kernel may have served those lookups from its cache, or from the layer.
	ctx, cancel := context.WithTimeout(m.lifetime, gitOpenTimeout)
	defer cancel()
	for _, root := range []tree.Entry{*m.base, head} {
		_, _ = gitmount.IsImported(ctx, m.manager.Reader, root) // This only fills the cache.
	}
	_ = m.watchCachedGitPaths(head) // fetchGitPaths reports a failure.
}

func (m *Mount) fetchGitPaths(head tree.Entry) {
	err := m.watchGitPaths(m.lifetime, head)
	for errors.Is(err, errcode.Unavailable) && tick.Sleep(m.lifetime, resumeDelay) {
		err = m.watchGitPaths(m.lifetime, head)
	}
	m.reportGitFailure(err)
}

func (m *Mount) reportGitFailure(err error) {
	if err != nil && !errors.Is(err, errDetaching) && m.lifetime.Err() == nil {
		m.manager.Logger.Warn("git will examine every file of this mount", "workspace", m.getName(), "error", err)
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

func (m *Mount) attachGitMonitor(watchedPath string) error {
	return m.git.Attach(func() (*os.File, error) {
		if !m.getLifecycle().IsServing() {
			return nil, errDetaching
		}
		return m.layer.OpenAttachedRoot()
	}, []string{watchedPath})
}
