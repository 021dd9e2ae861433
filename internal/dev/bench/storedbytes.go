package bench

import (
	"context"
	"path"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

const traceConcurrency = 64

// storeSource reads packs straight from the store, so that no host's cache or counter changes.
type storeSource struct{ packs *packstore.Reader }

func (s storeSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := s.packs.Get(ctx, extent.Pack, int64(extent.Offset), int64(extent.Length))
	if err == nil && len(data) != int(extent.Length) {
		return nil, errcode.Corrupt.Errorf("%s: the store returned only %d bytes", extent, len(data))
	}
	return data, err
}

func (s storeSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}

func (storeSource) Prefetch(...pack.Extent) {}

// sumFrameBytes returns the stored size of the distinct frames that hold the objects of roots at selected paths.
func (r *run) sumFrameBytes(
	ctx context.Context, roots [][]byte, isSelected func(path string) bool,
) (byteCount int64, err error) {
	packs := packstore.NewReader(r.Backend.Store, r.Backend.getClusterID(), nil)
	reader := snapshot.NewReader(storeSource{packs}, snapshot.ReaderConfig{})
	var mutex sync.Mutex
	frames := map[pack.Extent]bool{}
	nodes := map[pack.Locator]bool{}
	visit := func(_ context.Context, object snapshot.Object) (descend bool, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		locator := object.Ref.Locator
		if !isSelected(object.Path) || nodes[locator] {
			return false, nil
		}
		if !frames[locator.Extent] {
			frames[locator.Extent] = true
			byteCount += int64(locator.Length)
		}
		if object.Ref.IsNode(object.Type) {
			nodes[locator] = true
		}
		return true, nil
	}
	for _, encoded := range roots {
		root, err := tree.DecodeRoot(encoded)
		if err == nil {
			err = reader.Trace(ctx, snapshot.Object{Type: tree.Directory, Ref: root.Ref}, snapshot.TraceConfig{
				Visit:       visit,
				Concurrency: traceConcurrency,
			})
		}
		if err != nil {
			return 0, err
		}
	}
	return byteCount, nil
}

// measureNeededBytes reports the least that the hosts together had to fetch for files:
// each frame that holds one of them or a directory above them, once.
func (r *run) measureNeededBytes(ctx context.Context, prefix, ref string, files workload.FileSet) error {
	_, contentBytes := files.Measure()
	r.AddMaximum(prefix+"needed_content_bytes", float64(contentBytes))
	if r.Backend == nil {
		r.AddNote("the distinct stored bytes needed are known only with --dir or --host-config")
		return nil
	}
	r.announcePhase("computing the stored bytes needed")
	isNeeded := map[string]bool{"": true, ".": true}
	for _, packageFiles := range files {
		for _, file := range packageFiles {
			for name := file.Path; !isNeeded[name]; name = path.Dir(name) {
				isNeeded[name] = true
			}
		}
	}
	root, err := r.resolveRoot(ctx, ref)
	if err != nil {
		return err
	}
	byteCount, err := r.sumFrameBytes(ctx, [][]byte{root}, func(path string) bool { return isNeeded[path] })
	r.AddMaximum(prefix+"needed_stored_bytes", float64(byteCount))
	r.AddRatio(prefix+"store_read_bytes", prefix+"needed_stored_bytes")
	return err
}

// measureStoreUsage collects garbage once, and then compares the cluster's packs with the frames that its roots reach.
func (r *run) measureStoreUsage(ctx context.Context) error {
	if err := r.collectGarbage(ctx, "collection"); err != nil || r.Backend == nil {
		return err
	}
	r.announcePhase("comparing the store with the live data")
	clusterID := r.Backend.getClusterID()
	for _, prefix := range []string{pack.GetBundleKeyPrefix(clusterID), pack.GetKeyPrefix(clusterID)} {
		for object, err := range r.Backend.Store.List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			r.AddSum("store_bytes", float64(object.Size))
		}
	}
	roots, err := r.listRetainedRoots(ctx)
	if err != nil {
		return err
	}
	byteCount, err := r.sumFrameBytes(ctx, roots, func(string) bool { return true })
	r.AddMaximum("live_stored_bytes", float64(byteCount))
	r.AddRatio("store_bytes", "live_stored_bytes")
	return err
}
