package lowerfs

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/lowerfstest"
	"github.com/nuvola-labs/tine/internal/linux/namespacetest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestMain(m *testing.M) {
	if kind := os.Getenv(jobVariable); kind != "" {
		runJob(kind)
		return
	}
	os.Exit(namespacetest.RunInMountNamespace(m))
}

// mount is a connection and the Filesystem that serves it at present.
type mount struct {
	*Filesystem
	t      testing.TB
	config Config
	source pack.Source
	// stop ends Serve and leaves the connection open.
	stop func()
}

func startMount(t testing.TB, source pack.Source, config Config) *mount {
	t.Helper()
	var err error
	config.Connection, err = fusedev.Mount(filepath.Join(t.TempDir(), "lower"))
	require.NoError(t, err)
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	m := &mount{t: t, config: config, source: source}
	m.serve()
	t.Cleanup(m.close)
	return m
}

// serve starts a Filesystem with empty caches, as a new worker does.
func (m *mount) serve() {
	m.config.Reader = snapshot.NewReader(m.source, snapshot.ReaderConfig{})
	config := m.config
	if config.Observer == nil {
		config.Observer = NewPredictor(config.Reader)
	}
	filesystem, err := New(config)
	require.NoError(m.t, err)
	if _, isTest := m.t.(*testing.T); isTest { // Tests cover both modes of a pageStage, whatever the machine's load.
		var callCount atomic.Int32
		filesystem.populator.isMachineBusy = func() bool { return callCount.Add(1)%2 == 0 }
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- filesystem.Serve(ctx) }()
	m.Filesystem = filesystem
	m.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(m.t, <-result)
	})
}

func (m *mount) restart() {
	m.stop()
	if m.connection.CanResend {
		require.NoError(m.t, m.connection.Resend())
	}
	m.serve()
}

func (m *mount) close() {
	if m.Filesystem != nil {
		m.stop()
		require.NoError(m.t, m.connection.Close())
		m.Filesystem = nil
	}
}

// fork returns a writable overlay of root, owned by root.
func (m *mount) fork(root tree.Entry) string {
	lower, err := m.Attach(root, 0, 0)
	require.NoError(m.t, err)
	path, _ := lowerfstest.MountOverlay(m.t, lower)
	return path
}

func buildSnapshot(t testing.TB, packs *snapshottest.Packs, change snapshot.Change, head *tree.Entry) tree.Entry {
	t.Helper()
	result, err := snapshot.Build(t.Context(), snapshot.NewReader(packs, snapshot.ReaderConfig{}), change,
		snapshot.BuildConfig{Head: head, Packs: packs.GetWriterConfig()})
	require.NoError(t, err)
	return result.Root
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 2*time.Millisecond, description)
}
