package gc_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/dir"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

// fixture is a real server, builder and store. Only the server's requests pass through interceptor.
type fixture struct {
	t           testing.TB
	cluster     *servertest.Cluster
	host        *servertest.Host
	store       store.Store
	interceptor atomic.Pointer[store.Interceptor]
	flushBases  []uint64
	// writesJobs makes each writer build as the mount of a job does, and not as that of a trunk.
	writesJobs bool
}

func newFixture(t testing.TB, options servertest.Options) *fixture {
	f := newFixtureWithoutHost(t, options)
	f.host = f.cluster.NewHost(t, "host0")
	return f
}

func newFixtureWithoutHost(t testing.TB, options servertest.Options) *fixture {
	f := &fixture{t: t, store: options.Store}
	if f.store == nil {
		var err error
		f.store, err = dir.Open(t.TempDir())
		require.NoError(t, err)
	}
	options.Store = store.WithInterceptor(f.store, func(
		ctx context.Context, operation store.Operation, key string, proceed func() error,
	) error {
		if intercept := f.interceptor.Load(); intercept != nil {
			return (*intercept)(ctx, operation, key, proceed)
		}
		return proceed()
	})
	if options.Grace == 0 {
		options.Grace = time.Hour
	}
	f.cluster = servertest.Start(t, options)
	return f
}

// newRacingFixture also has the scheduled collector running without a pause.
func newRacingFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, servertest.Options{Configure: collectContinuously})
}

func collectContinuously(_ int, config *server.Config) { config.CollectionInterval = time.Millisecond }

func (f *fixture) setInterceptor(intercept store.Interceptor) { f.interceptor.Store(&intercept) }

func (f *fixture) collect() *controlv1.CollectResponse {
	response, err := f.host.Collect(context.Background(), &controlv1.CollectRequest{})
	require.NoError(f.t, err)
	return response
}

// listPacks returns the objects of bundles and of single packs.
func (f *fixture) listPacks() (keys []string, totalBytes int64) {
	bundleKeys, bundleBytes := f.listBundleObjects()
	keys, totalBytes = f.listObjects(pack.GetKeyPrefix(f.cluster.ClusterID))
	return append(bundleKeys, keys...), bundleBytes + totalBytes
}

func (f *fixture) listObjects(prefix string) (keys []string, totalBytes int64) {
	for object, err := range f.store.List(context.Background(), prefix, "") {
		require.NoError(f.t, err)
		keys = append(keys, object.Key)
		totalBytes += object.Size
	}
	return keys, totalBytes
}

func (f *fixture) hasPack(id *controlv1.PackID) bool {
	_, err := f.store.Get(context.Background(), contract.DecodePackID(id).Key(f.cluster.ClusterID), 0, 1)
	return err == nil
}

func (f *fixture) deleteWorkspace(name string) {
	_, err := f.host.DeleteWorkspace(context.Background(), &controlv1.DeleteWorkspaceRequest{Name: name})
	require.NoError(f.t, err)
}

func (f *fixture) setKeepLast(name string, count uint64) {
	_, err := f.host.SetOptions(context.Background(), &controlv1.SetOptionsRequest{Name: name, KeepLast: &count})
	require.NoError(f.t, err)
}

func (f *fixture) getStatus() *controlv1.GetClusterStatusResponse {
	status, err := f.host.GetClusterStatus(context.Background(), &controlv1.GetClusterStatusRequest{})
	require.NoError(f.t, err)
	return status
}

// requireEmpty checks that one collection leaves no pack and no row.
func (f *fixture) requireEmpty() {
	require.Zero(f.t, f.collect().GetDamagedWorkspaceCount())
	keys, _ := f.listPacks()
	require.Empty(f.t, keys)
	status := f.getStatus()
	require.Equal(f.t, [4]uint64{}, [4]uint64{
		status.GetWorkspaceCount(), status.GetCheckpointCount(), status.GetPackCount(), status.GetPackBytes(),
	})
}

// storeSource reads packs with no cache.
type storeSource struct{ *fixture }

func (s storeSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	packs := packstore.NewReader(s.store, s.cluster.ClusterID, nil)
	packs.SetFlushBases(s.flushBases)
	data, err := packs.Get(ctx, extent.Pack, int64(extent.Offset), int64(extent.Length))
	if err == nil && len(data) != int(extent.Length) {
		err = errcode.Corrupt.Errorf("short read of %s", extent)
	}
	return data, err
}

func (s storeSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}
func (storeSource) Prefetch(...pack.Extent) {}

func (f *fixture) newReader() *snapshot.Reader {
	return snapshot.NewReader(storeSource{f}, snapshot.ReaderConfig{})
}

// contents maps the paths of regular files to their data.
type contents map[string]string

// readContents reads a checkpoint through empty caches.
func (f *fixture) readContents(checkpoint *controlv1.Checkpoint) (contents, error) {
	root, err := tree.DecodeRoot(checkpoint.GetRoot())
	if err != nil {
		return nil, err
	}
	files, err := snapshottest.ReadFiles(context.Background(), f.newReader(), root)
	read := contents{}
	for path, file := range files {
		if file.Type == tree.File {
			read[path] = file.Data
		}
	}
	return read, err
}

func (f *fixture) requireContents(checkpoint *controlv1.Checkpoint, expected contents) {
	actual, err := f.readContents(checkpoint)
	require.NoError(f.t, err)
	require.True(
		f.t, maps.Equal(expected, actual), "%s@%d has other contents than were saved", checkpoint.GetWorkspace(),
		checkpoint.GetSequence(),
	)
}

// generateData returns incompressible bytes.
func generateData(random *rand.Rand, size int) string {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return string(data)
}

func getFilePath(index int) string {
	return fmt.Sprintf("package%d/module%d/file%d", index%4, index%16, index)
}

func generateContents(seed uint64, fileCount, fileSize int) contents {
	return generateFiles(seed, fileCount, fileSize, getFilePath)
}

func generateFiles(seed uint64, fileCount, fileSize int, getPath func(index int) string) contents {
	random := rand.New(rand.NewPCG(seed, 0))
	generated := contents{}
	for index := range fileCount {
		generated[getPath(index)] = generateData(random, fileSize)
	}
	return generated
}

// writer is a mount that builds real snapshots, and knows what its head must hold.
type writer struct {
	*servertest.Mount
	fixture  *fixture
	expected contents
	// reader keeps its caches, as a host does.
	reader *snapshot.Reader
	// bundle, if it is set, is the one that the next packs name.
	bundle *pack.BundleID
}

func (f *fixture) newWriter(mount *servertest.Mount, expected contents) *writer {
	w := &writer{Mount: mount, fixture: f, expected: contents{}, reader: f.newReader()}
	maps.Copy(w.expected, expected)
	return w
}

func (f *fixture) importContents(name string, files contents) *writer {
	mount, err := f.host.StartImport(context.Background(), name)
	require.NoError(f.t, err)
	w := f.newWriter(mount, nil)
	w.save(files)
	return w
}

func (w *writer) fork(name string) *writer {
	mount, err := w.Host.ForkMount(context.Background(), &controlv1.ForkRequest{Ref: w.Workspace.GetName(), Name: name})
	require.NoError(w.fixture.t, err)
	return w.fixture.newWriter(mount, w.expected)
}

func (w *writer) getHead() *controlv1.Checkpoint { return w.Workspace.GetHead() }

// upload builds the head with edits applied, reusing the objects of sources, and returns the request that publishes it.
func (w *writer) upload(edits contents, sources ...*controlv1.Checkpoint) (*controlv1.PublishRequest, error) {
	request := w.StartAttempt()
	config := snapshot.BuildConfig{Packs: pack.WriterConfig{
		Workspace: request.GetWorkspaceId(), Epoch: request.GetEpoch(), Attempt: request.GetAttempt(),
		Upload: func(ctx context.Context, id pack.ID, data []byte) error {
			return w.fixture.store.Put(ctx, id.Key(w.fixture.cluster.ClusterID), data)
		},
	}}
	if w.bundle != nil {
		config.Packs.ChooseBundle = func() (pack.BundleID, bool) { return *w.bundle, true }
	}
	config.AllowsDeltas = w.fixture.writesJobs
	config.IsRarelyForked = w.fixture.writesJobs
	config.OptionalReadTimeout = time.Hour // With the default, a slow machine rewrites less.
	if w.getHead() != nil {
		head, err := tree.DecodeRoot(w.getHead().GetRoot())
		if err != nil {
			return nil, err
		}
		config.Head = &head
	}
	for _, source := range sources {
		root, err := tree.DecodeRoot(source.GetRoot())
		if err != nil {
			return nil, err
		}
		config.References = append(config.References, root)
		request.Sources = append(request.Sources, &controlv1.CheckpointID{
			WorkspaceId: source.GetWorkspaceId(),
			Sequence:    source.GetSequence(),
			Epoch:       source.GetEpoch(),
		})
	}
	for _, id := range w.RewriteHint.GetPacks() {
		config.Rewrite.Packs = append(config.Rewrite.Packs, contract.DecodePackID(id))
	}
	for _, path := range w.RewriteHint.GetDirectoryPaths() {
		config.Rewrite.Directories = append(config.Rewrite.Directories, string(path))
	}
	files := snapshottest.Files{}
	for path, data := range edits {
		files[path] = snapshottest.NewFile(data)
	}
	result, err := snapshot.Build(context.Background(), w.reader, files.GetEdits(), config)
	if err != nil {
		return nil, err
	}
	digest := tree.HashRoot(result.Root)
	request.Root = tree.EncodeRoot(result.Root)
	request.Digest = digest[:]
	for _, uploaded := range result.Packs {
		request.Packs = append(request.Packs, &controlv1.Pack{
			Id:   contract.EncodePackID(uploaded.ID),
			Size: uint64(uploaded.Size), Crc32C: new(uploaded.Checksum),
		})
	}
	return request, nil
}

func (w *writer) requireUpload(edits contents, sources ...*controlv1.Checkpoint) *controlv1.PublishRequest {
	request, err := w.upload(edits, sources...)
	require.NoError(w.fixture.t, err)
	return request
}

func (w *writer) publish(request *controlv1.PublishRequest, edits contents) error {
	_, err := w.Publish(context.Background(), request)
	if err == nil {
		maps.Copy(w.expected, edits)
	}
	return err
}

func (w *writer) save(edits contents, sources ...*controlv1.Checkpoint) *controlv1.PublishRequest {
	request := w.requireUpload(edits, sources...)
	require.NoError(w.fixture.t, w.publish(request, edits))
	return request
}

func (w *writer) requireIntact() { w.fixture.requireContents(w.getHead(), w.expected) }

func (w *writer) release() { require.NoError(w.fixture.t, w.Release(context.Background())) }

func (w *writer) releaseAndDelete() {
	w.release()
	w.fixture.deleteWorkspace(w.Workspace.GetName())
}
