package host

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

var errDetaching = errors.New("the mount is being detached")

// openGitRelocator leaves d.gitRelocator nil on a kernel without the feature, which costs git time only.
func (d *daemon) openGitRelocator() {
	var err error
	if d.gitRelocator, err = gitmount.NewRelocator(d.logger); err != nil {
		d.logger.Warn("the first git status in each fork will list every directory", "error", err)
	}
}

func (m *mount) getHeadRoot() (*tree.Entry, error) { return decodeRoot(m.lease.GetState().Head) }

func (d *daemon) newGitMonitor(m *mount) *gitmount.Monitor {
	return gitmount.NewMonitor(gitmount.MonitorConfig{
		ChangeLog: m.layer, GetHead: m.getHeadRoot, Reader: d.reader, Relocator: d.gitRelocator, Logger: d.logger.With("workspace", m.getName()),
	})
}

// attachGitToNewMount attaches before the job can start if the snapshot's directories are cached, and never waits for
// a fetch. A git command that came first would list every directory. On a cold host git needs the same fetches, and more.
func (d *daemon) attachGitToNewMount(m *mount) {
	withoutFetching, cancel := context.WithCancel(m.lifetime)
	cancel()
	isImported, err := gitmount.IsImported(withoutFetching, d.reader, *m.base)
	if err != nil || (isImported && m.attachGitMonitor() != nil) {
		d.attachGit(m)
	}
}

// attachGit starts to serve git in the background. git's hook waits for that.
func (d *daemon) attachGit(m *mount) {
	d.background.Go(func() {
		head, err := m.getHeadRoot()
		isImported := false
		// Reading both first leaves Attach, which an unmount waits for, nothing to fetch.
		for _, root := range []*tree.Entry{m.base, head} {
			if err == nil {
				isImported, err = gitmount.IsImported(m.lifetime, d.reader, *root)
			}
		}
		if err == nil && isImported {
			err = m.attachGitMonitor()
		}
		if err != nil && !errors.Is(err, errDetaching) && m.lifetime.Err() == nil {
			d.logger.Warn("git will examine every file of this mount", "workspace", m.getName(), "error", err)
		}
	})
}

func (m *mount) attachGitMonitor() error {
	return m.git.Attach(func() (*os.File, error) {
		if m.access.isDetaching.Load() {
			return nil, errDetaching
		}
		return m.layer.OpenAttachedRoot()
	})
}

// restoreWithGit is localdir.Restore, after which git can trust the index that the target came with.
// The caller attaches git again.
func (d *daemon) restoreWithGit(ctx context.Context, m *mount, root *os.File, config localdir.RestoreConfig) error {
	m.git.BeginRestore(root)
	var mutex sync.Mutex
	var skippedPaths []string
	isExcluded := config.IsExcluded
	config.IsExcluded = func(path string, isDirectory bool) bool {
		if !isExcluded(path, isDirectory) {
			return path == gitmount.RecordPath
		}
		mutex.Lock()
		defer mutex.Unlock()
		skippedPaths = append(skippedPaths, path)
		return true
	}
	if err := localdir.Restore(ctx, d.reader, root, config); err != nil {
		return err
	}
	return m.git.FinishRestore(ctx, config.To, skippedPaths)
}

// isOnlyGitRecordChanged looks only at a result that is small enough to be in the cache.
func (d *daemon) isOnlyGitRecordChanged(ctx context.Context, p *publication, head tree.Entry, result *snapshot.BuildResult) bool {
	return p.git != nil && result.GetUploadedBytes() <= maxCachedPackBytes && gitmount.IsOnlyRecordChanged(ctx, d.reader.WithRetryTimeout(0), head, result.Root)
}

// omitGitRecord removes Tine's own file from a list of changes.
func omitGitRecord(changes []snapshot.PathChange) []snapshot.PathChange {
	return slices.DeleteFunc(changes, func(change snapshot.PathChange) bool { return change.Path == gitmount.RecordPath })
}
