package gc_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
)

// saveBundled saves one of three files, of 20 KB, in a pack that the servers write to a bundle.
func (f *stagingFixture) saveBundled(ctx context.Context, client *staging.Client, mount *servertest.Mount) error {
	w := f.newWriter(mount, nil)
	w.reader = snapshot.NewReader(hostSource{storeSource{f.fixture}, &f.hostCopies}, snapshot.ReaderConfig{})
	w.bundle = &pack.BundleID{Slot: uint32(time.Now().Unix()), Lane: rand.Uint32N(8)}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	request, err := w.upload(contents{getFilePath(random.IntN(3)): generateData(random, bundledFileBytes)})
	if err != nil {
		return err
	}
	id := contract.DecodePackID(request.GetPacks()[0].GetId())
	data, err := f.store.Get(ctx, id.Key(f.cluster.ClusterID), 0, store.ToEnd)
	if err != nil {
		return err
	}
	f.hostCopies.Store(id, data)
	for request.Staging == nil && ctx.Err() == nil {
		request.Staging, _ = client.Stage(ctx, id, data, true) // The servers may be busy.
	}
	if err := f.store.Delete(ctx, []string{id.Key(f.cluster.ClusterID)}); err != nil {
		return err
	}
	return w.publish(request, nil)
}

// BenchmarkFreeBundled is BenchmarkFreeBesideCreation for garbage in bundles, with the cost of their compaction.
func BenchmarkFreeBundled(b *testing.B) {
	for name, keepLast := range map[string]uint64{"deleted": 0, "trimmed": 1} {
		b.Run(name, func(b *testing.B) {
			configure := func(_ int, config *server.Config) { config.StagingBytes = 2 << 30 }
			base, trunk := newBenchmarkFixture(b, 3, configure)
			f := &stagingFixture{fixture: base}
			for index := range 3 {
				f.waitForRepair(index)
			}
			client := f.newClient(0, 1, 2)
			f.addJobs("garbage", 20_000, func(ctx context.Context, mount *servertest.Mount) error {
				if mount.Attempt == 0 {
					request := &controlv1.SetOptionsRequest{Name: mount.Workspace.GetName(), KeepLast: &keepLast}
					if _, err := mount.Host.SetOptions(ctx, request); err != nil {
						return err
					}
				}
				return f.saveBundled(ctx, client, mount)
			})
			f.waitForFlush()
			if keepLast == 0 {
				f.deleteLabelled("garbage")
			}
			measureBundledCollection(b, f.fixture, trunk)
		})
	}
}

func measureBundledCollection(b *testing.B, f *fixture, trunk *writer) {
	var getCount, otherCount atomic.Int64
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && strings.Contains(key, "/bundles/") {
			getCount.Add(1)
		} else {
			otherCount.Add(1)
		}
		time.Sleep(storeLatency)
		return proceed()
	})
	keys, writtenBytes := f.listBundleObjects()
	require.NotEmpty(b, keys)
	f.measureCollection(b, trunk)
	f.store.(*indexedStore).index.Store(nil)
	_, storedBytes := f.listBundleObjects()
	b.ReportMetric(float64(len(keys)), "objects")
	b.ReportMetric(float64(writtenBytes>>20), "written-MiB")
	b.ReportMetric(float64(storedBytes>>20), "stored-MiB")
	b.ReportMetric(float64(f.getStatus().GetPackBytes()>>20), "live-MiB")
	b.ReportMetric(float64(getCount.Load()), "bundle-GETs")
	b.ReportMetric(float64(otherCount.Load()), "other-requests")
}
