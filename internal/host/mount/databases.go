package mount

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// maxNarrowCount bounds how often the databases are looked for while the job renames their directories.
const maxNarrowCount = 3

// watchDatabases makes the first open of a database of the base, or of a file of the option copy_up, copy it up;
// see gate.DatabaseWatch.
// Call it when the overlay is new or new to this worker, and after a restore, which can bring files of the base back
// at the paths that they have in latest. It never waits for the store.
func (m *Mount) watchDatabases(latest *controlv1.Checkpoint) {
	withoutFetching, cancel := context.WithCancel(m.lifetime)
	cancel()
	hasDatabase, err := m.manager.Reader.HasDatabase(withoutFetching, *m.base)
	selection := m.getCopyUpSelection()
	hasSelection := selection.Matches != nil
	if m.record.IsReadOnly || (err == nil && !hasDatabase && !hasSelection) {
		return
	}
	ctx, stop := context.WithCancel(m.lifetime)
	watch, err := m.manager.databaseGate.WatchDatabases(ctx, m.layer.OpenAttachedRoot, selection, func(err error) {
		m.reportDatabaseGap(fmt.Sprintf("its copy to the layer failed (%v)", err))
	})
	if err != nil {
		stop()
		m.reportDatabaseGap(fmt.Sprintf("the daemon cannot intercept opens (%v)", err))
		m.manager.Logger.Warn("a read-only mapping of a database may miss writes",
			"workspace", m.getName(), "error", err)
		return
	}
	if hasSelection {
		context.AfterFunc(m.lifetime, stop)
		return
	}
	m.manager.background.Go(func() {
		pathCount, err := m.narrowDatabaseWatch(ctx, watch, latest)
		if err == nil && pathCount == 0 {
			stop()
		} else if err != nil && ctx.Err() == nil && m.getLifecycle().IsServing() {
			m.manager.Logger.Warn("every open in this mount waits for the daemon",
				"workspace", m.getName(), "error", err)
		}
	})
}

// getCopyUpSelection returns the files of the option copy_up.
func (m *Mount) getCopyUpSelection() (selection gate.Selection) {
	patterns, _ := exclude.Compile(m.record.CopyUpPatterns) // checkCopyUpPatterns has accepted them.
	if patterns == nil {
		return selection
	}
	selection.Matches = func(path string) bool { return patterns.Classify(path, false) == exclude.Excluded }
	selection.IsCopied = func(path string) bool {
		isCopied, _ := m.layer.HasUpperEntry(path) // A needless copy-up changes nothing.
		return isCopied
	}
	selection.ListLinks = func() (paths []string, err error) {
		err = m.manager.Reader.VisitLinks(m.lifetime, m.base, "", func(path string, _ *tree.Entry) error {
			if selection.Matches(path) {
				paths = append(paths, path)
			}
			return nil
		})
		return paths, err
	}
	return selection
}

func checkCopyUpPatterns(patterns []string) error {
	if _, err := exclude.Compile(patterns); err != nil {
		return fmt.Errorf("copy_up has the syntax of exclude: %w", err)
	}
	return nil
}

func (m *Mount) narrowDatabaseWatch(
	ctx context.Context, watch *gate.DatabaseWatch, latest *controlv1.Checkpoint,
) (pathCount int, err error) {
	for count := 1; ; count++ {
		paths, err := m.listDatabases(ctx, latest)
		for errors.Is(err, errcode.Unavailable) && tick.Sleep(ctx, resumeDelay) {
			paths, err = m.listDatabases(ctx, latest)
		}
		if err != nil {
			return 0, err
		}
		if err := watch.Narrow(paths, count == maxNarrowCount); !errors.Is(err, fs.ErrNotExist) {
			return len(paths), err
		}
	}
}

// listDatabases returns the paths at which the mount may show a database of the base.
func (m *Mount) listDatabases(ctx context.Context, latest *controlv1.Checkpoint) ([]string, error) {
	basePaths, err := m.manager.Reader.ListDatabases(ctx, *m.base)
	if err != nil || len(basePaths) == 0 {
		return nil, err
	}
	paths, err := m.layer.FindBaseFiles(ctx, basePaths)
	if err != nil || len(paths) == len(basePaths) {
		return paths, err
	}
	root, err := checkpoint.DecodeRoot(latest)
	if err != nil || root == nil {
		return paths, err
	}
	latestPaths, err := m.manager.Reader.ListDatabases(ctx, *root)
	if errors.Is(err, errcode.Corrupt) {
		return paths, nil // Only the base is pinned.
	}
	return append(paths, latestPaths...), err
}
