package gc_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func scrubContinuously(_ int, config *server.Config) {
	config.ScrubInterval = 5 * time.Millisecond
	config.ScrubRate = 1 << 40
}

func newScrubFixture(t *testing.T) (*fixture, *memory.Store) {
	t.Parallel()
	objects := memory.New()
	return newFixture(t, servertest.Options{Store: objects, Configure: scrubContinuously}), objects
}

// waitForPass returns once a pass that began after the call has ended, and its searches too.
func (f *fixture) waitForPass() *controlv1.GetClusterStatusResponse {
	start := time.Now()
	var elapsed time.Duration
	return f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		age := status.GetScrub().GetLastPassAgeSeconds()
		isNew := age > 0 && age < elapsed.Seconds()
		elapsed = time.Since(start)
		return isNew && !status.GetScrub().GetSearching()
	})
}

func (f *fixture) waitForCorruptRefs(expected ...string) {
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return strings.Join(status.GetCorruptCheckpoints(), " ") == strings.Join(expected, " ")
	})
}

func (f *fixture) waitForNoSuspects() {
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetScrub().GetSuspectPackCount() == 0
	})
}

func (f *fixture) getPackKey(request *controlv1.PublishRequest) string {
	return contract.DecodePackID(request.GetPacks()[0].GetId()).Key(f.cluster.ClusterID)
}

// uncompressedText is too short to be compressed, so a pack that starts with it has it at firstObjectOffset.
const (
	uncompressedText  = "saved bytes"
	firstObjectOffset = 9
)

func TestScrubMarksWhatNeedsLostBytesUntilTheyAreBack(t *testing.T) {
	f, objects := newScrubFixture(t)
	trunk := f.importContents("trunk", contents{"base/file": "base"})
	key := f.getPackKey(trunk.save(contents{"file": uncompressedText}))
	job := trunk.fork("job")
	job.save(contents{"other": "other"})
	job.fork("nested")
	trunk.fork("healed").save(contents{"file": "replaced"})

	objects.FlipByte(key, firstObjectOffset)
	f.waitForCorruptRefs("trunk@2", "job@0", "job@1", "nested@0", "healed@0")
	_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "trunk", Name: "rejected"})
	require.ErrorIs(t, err, errcode.Corrupt)
	_, err = trunk.Publish(t.Context(), trunk.requireUpload(contents{"added": "added"}))
	require.ErrorIs(t, err, errcode.Corrupt, "an import can repair its head")
	job.save(contents{"other": "later"}) // Its layer lacks the file, so a repair would not help.
	require.True(t, job.getHead().GetCorrupt())
	job.save(contents{"file": "replaced"})
	f.waitForCorruptRefs("trunk@2", "job@0", "job@1", "job@2", "nested@0", "healed@0")

	objects.FlipByte(key, firstObjectOffset)
	f.waitForNoSuspects()
	f.waitForPass()
	f.waitForCorruptRefs()
	trunk.fork("accepted")
}

func TestReportedPackIsSuspectAndMarksNothing(t *testing.T) {
	t.Parallel()
	objects := memory.New()
	f := newFixture(t, servertest.Options{Store: objects, Configure: func(_ int, config *server.Config) {
		config.ScrubInterval = -1
	}})
	trunk := f.importContents("trunk", contents{"base/file": "base"})
	intact := trunk.save(contents{"other": "other"}).GetPacks()[0].GetId()
	saved := trunk.save(contents{"file": uncompressedText})
	lost := saved.GetPacks()[0].GetId()
	objects.FlipByte(f.getPackKey(saved), firstObjectOffset)
	report := &controlv1.ReportSuspectPacksRequest{Packs: []*controlv1.PackID{lost, lost, {}}}
	_, err := f.host.ReportSuspectPacks(t.Context(), report)
	require.NoError(t, err)
	query := &controlv1.FindSuspectPacksRequest{Packs: []*controlv1.PackID{intact, lost}}
	found, err := f.host.FindSuspectPacks(t.Context(), query)
	require.NoError(t, err)
	require.EqualValues(t, 1, found.GetSuspectPackCount())
	require.Len(t, found.GetPacks(), 1)
	require.Equal(t, contract.DecodePackID(lost), contract.DecodePackID(found.GetPacks()[0]))
	trunk.fork("accepted")
	report.Packs = slices.Repeat(report.GetPacks(), limits.MaxSuspectPackCount)
	_, err = f.host.ReportSuspectPacks(t.Context(), report)
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestScrubLearnsTheChecksumOfAnOlderPack(t *testing.T) {
	f, objects := newScrubFixture(t)
	trunk := f.importContents("trunk", contents{"base/file": "base"})
	request := trunk.requireUpload(contents{"file": uncompressedText})
	request.Packs[0].Crc32C = nil
	require.NoError(t, trunk.publish(request, nil))
	f.waitForPass()
	objects.FlipByte(f.getPackKey(request), firstObjectOffset)
	f.waitForCorruptRefs("trunk@2")
}

func TestScrubTakesNoOutageForALoss(t *testing.T) {
	f, _ := newScrubFixture(t)
	f.importContents("trunk", contents{"file": uncompressedText})
	var failureCount atomic.Int64
	failGets := func(text string) {
		f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
			if operation != store.OperationGet || !strings.Contains(key, text) {
				return proceed()
			}
			failureCount.Add(1)
			return errcode.Unavailable
		})
	}
	failGets("")
	hasFailedOften := func(*controlv1.GetClusterStatusResponse) bool { return failureCount.Load() > 10 }
	status := f.cluster.WaitForStatus(hasFailedOften)
	require.Zero(t, status.GetScrub().GetSuspectPackCount())

	failGets("/packs/")
	status = f.waitForPass()
	require.Equal(t, status.GetPackCount(), status.GetScrub().GetSuspectPackCount())
	require.Zero(t, status.GetCorruptCheckpointCount())

	failGets("no such key")
	f.waitForNoSuspects()
}

func TestScrubTakesNoGarbageForALoss(t *testing.T) {
	t.Parallel()
	objects, registry := memory.New(), prometheus.NewRegistry()
	f := newFixture(t, servertest.Options{Store: objects, Configure: func(index int, config *server.Config) {
		scrubContinuously(index, config)
		config.Registerer = registry
	}})
	trunk := f.importContents("trunk", contents{"base/file": "base"})
	key := f.getPackKey(trunk.save(contents{"file": uncompressedText}))
	// The search reads the checkpoint while that is retained, and reports it after its release.
	isSearching, isReleased := make(chan struct{}), make(chan struct{})
	reportSearch := sync.OnceFunc(func() { close(isSearching) })
	f.setInterceptor(func(ctx context.Context, _ store.Operation, readKey string, proceed func() error) error {
		if readKey == key && store.GetRound(ctx) == nil { // A pass reads only in rounds.
			reportSearch()
			<-isReleased
		}
		return proceed()
	})
	require.NoError(t, objects.Delete(t.Context(), []string{key}))
	<-isSearching
	require.NoError(t, trunk.Release(t.Context()))
	f.deleteWorkspace("trunk")
	close(isReleased)
	status := f.waitForPass()
	require.EqualValues(t, 1, status.GetScrub().GetSuspectPackCount())
	const noMarks = `
# HELP tine_scrub_marked_checkpoints_total Checkpoints in which the scrub has found lost data.
# TYPE tine_scrub_marked_checkpoints_total counter
tine_scrub_marked_checkpoints_total 0
`
	require.NoError(t,
		testutil.GatherAndCompare(registry, strings.NewReader(noMarks), "tine_scrub_marked_checkpoints_total"))

	f.requireEmpty()
	require.Zero(t, f.getStatus().GetScrub().GetSuspectPackCount())
}

func TestScrubResumesAtItsCursorAndKeepsItsRate(t *testing.T) {
	t.Parallel()
	const packCount, requestsPerSecond = 1100, 2000
	interval := time.Duration(-1)
	f := newFixture(t, servertest.Options{Store: memory.New(), Configure: func(_ int, config *server.Config) {
		config.ScrubInterval = interval
		config.ScrubRate = requestsPerSecond * (64 << 10)
	}})
	mount, err := f.host.StartImport(t.Context(), "trunk")
	require.NoError(t, err)
	w := f.newWriter(mount, nil)
	request := w.requireUpload(contents{"file": uncompressedText})
	for nonce := range uint64(packCount - len(request.GetPacks())) {
		id := contract.DecodePackID(request.GetPacks()[0].GetId())
		id.Nonce = nonce
		require.NoError(t, f.store.Put(t.Context(), id.Key(f.cluster.ClusterID), []byte(fmt.Sprint(nonce%10))))
		request.Packs = append(request.Packs, &controlv1.Pack{Id: contract.EncodePackID(id), Size: 1})
	}
	require.NoError(t, w.publish(request, nil))

	var readCount, readLimit atomic.Int64
	readLimit.Store(1024) // One page.
	f.setInterceptor(func(ctx context.Context, _ store.Operation, key string, proceed func() error) error {
		if strings.Contains(key, "/packs/") && readCount.Add(1) > readLimit.Load() {
			<-ctx.Done()
		}
		return proceed()
	})
	interval = time.Hour
	start := time.Now()
	f.cluster.Stop(0)
	f.cluster.Restart(0)
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetScrub().GetRunning()
	})
	require.Greater(t, time.Since(start), 1000*time.Second/requestsPerSecond)

	f.cluster.Stop(0)
	readCount.Store(0)
	f.cluster.Restart(0)
	status := f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return !status.GetScrub().GetRunning()
	})
	require.EqualValues(t, packCount, status.GetScrub().GetCheckedPackCount())
	require.EqualValues(t, packCount-1024, readCount.Load())
}
