package mount

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/namespacetest"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

func TestMain(m *testing.M) { os.Exit(namespacetest.RunInMountNamespace(m)) }

// fixture is a Manager with real layers, records, leases and lower filesystem, whose steps can fail.
// The workspace "main" has one file, "work", that holds "base".
type fixture struct {
	*testing.T
	*Manager
	faults *injector
	// callContext replaces the test's context, if it is not nil.
	callContext context.Context
	directory   string
	packs       *snapshottest.Packs
	requests    *requestlog.Log
	// otherHost takes leases away.
	otherHost *lease.Keeper

	cluster *servertest.Cluster
	client  *control.Client
	layers  *layer.Manager
	lower   Lower
	// disk holds the mounts' records, unless it is nil.
	disk       *memoryDirectory
	stopWorker func()
	// mayConnect, unless it is nil, delays the first session of the next worker until it is closed.
	mayConnect chan struct{}
}

// runUntilCleanup runs a goroutine until the cleanups that were registered after it have ended.
func runUntilCleanup(t *testing.T, run func(ctx context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func startFixture(t *testing.T) *fixture { return startFixtureWithServers(t, servertest.Options{}) }

func startFixtureWithServers(t *testing.T, options servertest.Options) *fixture {
	return startFixtureOnDisk(t, options, nil)
}

func startFixtureOnDisk(t *testing.T, options servertest.Options, disk *memoryDirectory) *fixture {
	f := &fixture{T: t, directory: t.TempDir(), packs: &snapshottest.Packs{}, disk: disk}
	f.cluster = servertest.Start(t, options)
	f.otherHost = lease.NewKeeper(lease.Config{Service: f.cluster.NewClient(t, "other"), HostID: "other"})
	runUntilCleanup(t, f.otherHost.Run)
	t.Cleanup(func() { require.NoError(t, f.requests.Close()) })
	f.lower = f.startLower(f.openRecords())
	f.layers = f.startLayers()
	f.client = f.cluster.NewClient(t, "host")
	f.startWorker(t.TempDir())
	t.Cleanup(func() {
		for _, m := range f.mounts.list() {
			_ = m.remove(f.lifetime, call.New(caller.Identity{})) // Its own cleanup may come first.
			_ = m.reconciler.reconcile(f.lifetime, call.New(caller.Identity{}), false)
		}
		f.stopWorker()
	})

	source := t.TempDir()
	f.writeWork(source, "base")
	f.importDirectory("main", source)
	return f
}

func (f *fixture) importDirectory(name, source string) {
	imports := importer.New(importer.Config{
		HostID: rand.Text(), Catalog: f.Catalog, Publisher: f.Publisher, Reader: f.Reader,
		Budget: checkpoint.NewBuildBudget(func() uint64 { return 0 }),
	})
	request := &tinev1.ImportRequest{Name: name, Path: source}
	_, err := imports.Import(f.Context(), f.newCall(rand.Text()), request, nil)
	require.NoError(f, err)
}

func (f *fixture) openRecords() record.Store {
	records, _, err := record.Open(f.directory, f.cluster.ClusterID)
	require.NoError(f, err)
	if f.disk != nil {
		return records.WithMountDirectory(f.disk)
	}
	return records
}

// restartWorker replaces the Manager as a crash of the daemon does.
func (f *fixture) restartWorker() {
	f.faults.hasCrashed.Store(true)
	f.stopWorker()
	_ = f.requests.Close() // A crash may have closed it.
	for _, m := range f.mounts.list() {
		m.endServices()
		require.NoError(f, m.layer.Detach())
		m.layer.Close()
	}
	require.NoError(f, os.Remove(f.SealedPath))
	f.startWorker(f.MountDirectory)
}

func (f *fixture) startWorker(mountDirectory string) {
	t := f.T
	cluster := f.cluster
	client := f.client
	f.faults = &injector{}
	records := f.openRecords()
	var err error
	f.requests, err = requestlog.Open(requestlog.Config{Directory: filepath.Join(f.directory, "requests")})
	require.NoError(t, err)
	var manager *Manager
	keeper := lease.NewKeeper(lease.Config{
		Service: faultyService{client, f.faults}, HostID: "host", InstanceID: "instance",
		OnChange: func() { manager.ReportLeaseChange() },
	})
	reader := snapshot.NewReader(f.packs, snapshot.ReaderConfig{})
	budget := checkpoint.NewBuildBudget(func() uint64 { return 0 })
	config := Config{
		MountDirectory: mountDirectory, SealedPath: filepath.Join(f.directory, "sealed"),
		MaxLayerBytes: 1 << 30, MaxMountCount: 100,
		Notes:   faultyNotes{f.requests, f.faults},
		Records: faultyRecords{records, f.faults}, Leases: keeper, Reader: reader,
		Catalog: &checkpoint.Catalog{Keeper: keeper, Control: client},
		Publisher: checkpoint.NewPublisher(checkpoint.NewBuilder(reader, budget,
			faultyUploader{f.packs, cluster, f.faults}, func() bool { return false }),
			reader, keeper),
		Lower: faultyLower{f.lower, f.faults}, Layers: faultyLayers{NewLayers(f.layers), f.faults},
		LossChecker: verify.NewLossChecker(reader,
			packstore.Upstream{Packs: packstore.NewReader(cluster.Store, cluster.ClusterID, nil)},
			func() uint64 { return 0 }),
		StartJob:     func(profile.Job, <-chan struct{}) {},
		ObserveMount: func(tree.Entry, bool) {}, IsDraining: func() bool { return false },
		ProbeStore: func(context.Context) error { return context.DeadlineExceeded },
		CheckStore: func() error { return nil },
		Logger:     slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	lifetime, cancel := context.WithCancel(context.Background())
	manager = NewManager(lifetime, config)
	f.Manager = manager
	stages, err := records.ListMounts()
	require.NoError(t, err)
	require.NoError(t, f.requests.CancelRemovals(func(id string) bool { return stages[id].HasPath() }))
	require.NoError(t, f.Recover(lifetime))
	mayConnect := f.mayConnect
	manager.background.Go(func() {
		if mayConnect != nil {
			select {
			case <-mayConnect:
			case <-lifetime.Done():
			}
		}
		keeper.Run(lifetime)
	})
	f.stopWorker = func() {
		cancel()
		manager.Wait()
	}
}

func (f *fixture) startLower(records record.Store) Lower {
	connection, err := fusedev.Mount(filepath.Join(f.directory, "lower"))
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, connection.Close()) })
	lower, err := lowerfs.New(lowerfs.Config{
		Connection: connection, Reader: snapshot.NewReader(f.packs, snapshot.ReaderConfig{}), Views: records.GetViews(),
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(f, err)
	runUntilCleanup(f.T, func(ctx context.Context) { assert.NoError(f, lower.Serve(ctx)) })
	return lower
}

func (f *fixture) startLayers() *layer.Manager {
	directory := f.TempDir()
	require.NoError(f, unix.Mount("layers", directory, "tmpfs", 0, "size=16g"))
	f.Cleanup(func() { require.NoError(f, unix.Unmount(directory, unix.MNT_DETACH)) })
	// The default headroom would take 5 GiB of memory for each parallel test.
	layers, err := layer.NewManager(f.Context(),
		layer.Config{Directory: directory, CapacityBytes: 1 << 30, MaxHeadroomBytes: 256 << 20})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, layers.Close()) })
	return layers
}

func (f *fixture) Context() context.Context { return cmp.Or(f.callContext, f.T.Context()) }

// withTest returns the fixture for a subtest.
func (f fixture) withTest(t *testing.T) *fixture {
	f.T = t
	return &f
}

// newCall does for a mutating call what the API does.
func (f *fixture) newCall(requestID string) *call.Call {
	c := call.New(caller.Identity{})
	c.RequestID = requestID
	var err error
	c.Request, err = f.requests.Begin(requestID, requestlog.Binding{})
	require.NoError(f, err)
	c.MayHaveCommitted = c.Request.IsRepeated()
	return c
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.MountDirectory, name) }

// forkRef mounts a new workspace, and returns its path.
func (f *fixture) forkRef(ref, name string) string {
	c := f.newCall(rand.Text())
	_, err := f.Fork(f.Context(), c, &tinev1.ForkRequest{RequestId: c.RequestID, Ref: ref, Name: name}, nil)
	require.NoError(f, err)
	return f.getPath(name)
}

// forkWithWork mounts a new workspace with "work" in its file, unsaved.
func (f *fixture) forkWithWork(name string) { f.writeWork(f.forkRef("main", name), "work") }

func (f *fixture) writeWork(directory, content string) {
	require.NoError(f, os.WriteFile(filepath.Join(directory, "work"), []byte(content), 0o644))
}

func (f *fixture) saveMount(name string) error {
	c := f.newCall(rand.Text())
	_, err := f.CreateCheckpoint(f.Context(), c, &tinev1.CreateCheckpointRequest{RequestId: c.RequestID, Mount: name})
	return err
}

// lookUpHead returns the entry of the file in the head of a workspace, as the catalog has it.
func (f *fixture) lookUpHead(name string) *tree.Entry {
	head, err := f.Catalog.Resolve(f.Context(), call.New(caller.Identity{}), name)
	require.NoError(f, err)
	root, err := checkpoint.DecodeRoot(head)
	require.NoError(f, err)
	entry, err := f.Reader.Lookup(f.Context(), root.Ref, "work")
	require.NoError(f, err)
	return entry
}

func (f *fixture) readHead(name string) string {
	data, err := f.Reader.ReadBlob(f.Context(), f.lookUpHead(name).Ref)
	require.NoError(f, err)
	return string(data)
}

func (f *fixture) takeOver(name string, isForced bool) (*lease.Lease, error) {
	request := &controlv1.AcquireRequest{Name: name, Force: isForced, Purpose: controlv1.Purpose_PURPOSE_MOUNT}
	return f.otherHost.Acquire(f.Context(), request)
}

func (f *fixture) getStatus(name string) (*Status, error) {
	page := StatusPage{Changes: snapshot.ChangePage{Limit: 10}}
	return f.GetStatus(f.Context(), call.New(caller.Identity{}), name, page)
}

func (f *fixture) waitUntil(description string, isReached func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !isReached(); time.Sleep(2 * time.Millisecond) {
		require.True(f, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}
