package gitmount_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/git/gittest"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/namespacetest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestMain(m *testing.M) { os.Exit(namespacetest.RunInMountNamespace(m)) }

// fixture is a host reduced to real layers over exported snapshots.
type fixture struct {
	*testing.T
	shell       gittest.Shell
	source      string
	packs       snapshottest.Packs
	reader      *snapshot.Reader
	manager     *layer.Manager
	interceptor *gitmount.Interceptor
	imported    tree.Entry
}

func newFixture(t *testing.T, shell gittest.Shell) *fixture {
	f := &fixture{T: t, shell: shell, source: gittest.CreateDirectory(t)}
	f.reader = snapshot.NewReader(&f.packs, snapshot.ReaderConfig{})
	shell.Run(t, f.source, gittest.SourceScript)
	prepared, err := gitrepo.Prepare(t.Context(), gitrepo.Request{Repository: f.source, Reader: f.reader})
	require.NoError(t, err)
	result, err := snapshot.Build(t.Context(), f.reader, prepared.Changes, snapshot.BuildConfig{
		Packs: f.packs.GetWriterConfig(),
	})
	require.NoError(t, errors.Join(err, prepared.Close()))
	f.imported = result.Root
	f.manager, err = layer.NewManager(context.Background(), layer.Config{
		Directory:        filepath.Join(t.TempDir(), "layers"),
		MaxHeadroomBytes: 256 << 20,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.manager.Close()) })
	f.interceptor = gitmount.NewInterceptor(slog.New(slog.DiscardHandler), "")
	t.Cleanup(f.interceptor.Close)
	return f
}

type mount struct {
	*fixture
	path    string
	layer   *layer.Layer
	monitor *gitmount.Monitor
	base    tree.Entry
	head    atomic.Pointer[tree.Entry]
}

func (f *fixture) fork(base tree.Entry) *mount {
	directory := gittest.CreateDirectory(f.T)
	m := &mount{fixture: f, path: filepath.Join(directory, "mount point"), base: base}
	m.head.Store(&base)
	lower := filepath.Join(directory, "lower")
	require.NoError(f,
		localdir.Export(f.Context(), f.reader, base, lower, localdir.Retry{}, caller.Identity{}, func(int64, int64) {}))
	require.NoError(f, os.Mkdir(m.path, 0o755))
	target, err := os.Open(m.path)
	require.NoError(f, err)
	m.layer, err = f.manager.Create(f.Context(), rand.Text(), layer.CreateOptions{
		RootMode:    base.Mode,
		RootModTime: base.ModTime.Time(),
	})
	require.NoError(f, err)
	require.NoError(f, errors.Join(
		m.layer.Mount(f.Context(), layer.Lower{Lower: overlay.Lower{Path: lower}}, target, false), target.Close(),
	))
	m.startMonitor()
	f.Cleanup(func() {
		m.monitor.Detach()
		require.NoError(f, errors.Join(m.layer.Detach(), m.layer.Destroy()))
	})
	return m
}

func (m *mount) startMonitor() {
	m.setExclude()
	m.monitor = gitmount.NewMonitor(gitmount.MonitorConfig{
		ChangeLog: m.layer, GetHead: func() (*tree.Entry, error) { return m.head.Load(), nil }, Reader: m.reader,
		Interceptor: m.interceptor,
		Base:        m.base, OpenRoot: m.layer.OpenRoot, IsOmitted: func(string, bool) bool { return false },
		GetStoredTime: func(live tree.Timestamp) tree.Timestamp { return live },
	})
	require.NoError(m, m.monitor.Attach(m.layer.OpenAttachedRoot, []string{".git/" + gitmount.ConfigFileName}))
}

// restart loses what the death of a worker loses.
func (m *mount) restart() {
	m.monitor.Detach()
	m.layer.Close()
	var err error
	m.layer, err = m.manager.Open(m.Context(), m.layer.ID())
	require.NoError(m, err)
	m.startMonitor()
}

func (m *mount) setExclude(patterns ...string) {
	rules, err := exclude.Compile(patterns)
	require.NoError(m, err)
	m.layer.SetPolicy(layer.CapturePolicy{Rules: rules, Reader: m.reader, Base: m.base})
}

func (m *mount) getBuildConfig() snapshot.BuildConfig {
	return snapshot.BuildConfig{Head: m.head.Load(), Base: &m.base, Packs: m.packs.GetWriterConfig()}
}

func (m *mount) saveCheckpoint() tree.Entry {
	captured, err := m.layer.Capture(m.Context(), layer.CaptureOptions{CopyAll: true})
	require.NoError(m, err)
	defer captured.Close()
	if config := m.getBuildConfig(); captured.Change != nil {
		result, err := snapshot.Build(
			m.Context(), m.reader, m.monitor.PrepareCheckpoint(m.Context(), *captured.Change, config), config,
		)
		require.NoError(m, err)
		m.head.Store(&result.Root)
	}
	captured.Commit()
	return *m.head.Load()
}

func (m *mount) listUnsavedChanges() []snapshot.PathChange {
	captured, err := m.layer.Capture(m.Context(), layer.CaptureOptions{NeverFreeze: true})
	require.NoError(m, err)
	defer captured.Close()
	if captured.Change == nil {
		return nil
	}
	config := m.getBuildConfig()
	root, reader, err := snapshot.Preview(
		m.Context(), m.reader, gitmount.PrepareComparison(m.Context(), m.reader, *captured.Change, config), config,
	)
	require.NoError(m, err)
	changes, _, err := reader.SummarizeChanges(m.Context(), *config.Head, root, 100)
	require.NoError(m, err)
	return changes
}

func (m *mount) run(script string) string {
	m.Helper()
	return m.shell.Run(m, m.path, script)
}

// statusCost is what git's own trace counts.
type statusCost struct{ statCount, listCount int }

var counterPattern = regexp.MustCompile(`(sum_lstat|opendir):(\d+)`)

// measureStatus runs `git status` after prefix, and returns its output, warnings included.
func (m *mount) measureStatus(prefix string) (output string, cost statusCost) {
	m.Helper()
	tracePath := filepath.Join(m.TempDir(), "trace")
	output = m.run("export GIT_TRACE2_PERF='" + tracePath + "'; " + prefix + " git status --porcelain 2>&1")
	trace, err := os.ReadFile(tracePath)
	require.NoError(m, err)
	require.Contains(m, string(trace), "refresh/sum_lstat:")
	require.Contains(m, string(trace), "opendir:")
	for _, match := range counterPattern.FindAllStringSubmatch(string(trace), -1) {
		if count, _ := strconv.Atoi(match[2]); match[1] == "opendir" {
			cost.listCount += count
		} else {
			cost.statCount += count
		}
	}
	return output, cost
}
