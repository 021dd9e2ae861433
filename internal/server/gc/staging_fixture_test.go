package gc_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
)

// stagingFixture has a mounted fork "job", and a store that rejects the servers' packs until endOutage.
type stagingFixture struct {
	*fixture
	job *writer
	// hostCopies has the data of each staged pack by its id, as a host's cache does.
	hostCopies sync.Map
	// stopReports ends the renewals in which the host says that it has none of the missing packs.
	stopReports func()
}

func newStagingFixture(t *testing.T, serverCount int, edits ...func(index int, config *server.Config)) *stagingFixture {
	configure := func(index int, config *server.Config) {
		config.StagingBytes = packlog.MinSizeBytes
		for _, edit := range edits {
			edit(index, config)
		}
	}
	return wrapStagingFixture(newFixture(t, servertest.Options{Size: serverCount, Configure: configure}))
}

// wrapStagingFixture needs servers with staging files.
func wrapStagingFixture(base *fixture) *stagingFixture {
	f := &stagingFixture{fixture: base}
	f.job = f.importContents("main", contents{"first": "file"}).fork("job")
	f.job.reader = snapshot.NewReader(hostSource{storeSource{f.fixture}, &f.hostCopies}, snapshot.ReaderConfig{})
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)) {
			return errcode.Unavailable.Errorf("injected outage")
		}
		return proceed()
	})
	for index := range f.cluster.Members {
		f.waitForRepair(index)
	}
	f.stopReports = f.startRenewals(func(*controlv1.Pack) bool { return true })
	return f
}

// startRenewals calls isAbsent for each missing pack of each renewal, until stop is called or the test ends.
func (f *stagingFixture) startRenewals(isAbsent func(*controlv1.Pack) bool) (stop func()) {
	const renewalInterval = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(f.t.Context())
	client := f.host.Client
	request := &controlv1.RenewRequest{HostId: f.host.ID, ReportsAbsentPacks: true}
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for tick.Sleep(ctx, renewalInterval) {
			renewal, _ := client.Renew(ctx, proto.CloneOf(request)) // The servers repeat their list.
			request.AbsentPacks = nil
			for _, missing := range renewal.GetMissingPacks() {
				if isAbsent(missing) {
					request.AbsentPacks = append(request.AbsentPacks, missing.GetId())
				}
			}
		}
	})
	stop = func() { cancel(); renewer.Wait() }
	f.t.Cleanup(stop)
	return stop
}

type hostSource struct {
	storeSource
	copies *sync.Map
}

func (s hostSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	value, _ := s.copies.Load(extent.Pack)
	if data, isCached := value.([]byte); isCached {
		return data[extent.Offset:][:extent.Length], nil
	}
	return s.storeSource.Read(ctx, extent)
}

func (f *stagingFixture) endOutage() { f.interceptor.Store(nil) }

// newClient returns a client that stages on all of the given servers, and on no other.
func (f *stagingFixture) newClient(serverIndexes ...int) *staging.Client {
	list := &controlv1.StagingServers{RequiredCount: uint32(len(serverIndexes))}
	for _, index := range serverIndexes {
		member := f.cluster.Members[index]
		list.Servers = append(list.Servers, &controlv1.StagingServer{Name: member.Name, Address: member.Address})
	}
	client := staging.NewClient(staging.ClientConfig{TLS: f.cluster.BuildClientConfig("host0").TLS})
	client.SetServers(list)
	return client
}

func (f *stagingFixture) waitForRepair(index int) {
	client := f.newClient(index)
	require.Eventually(f.t, func() bool {
		state, _ := client.GetState(f.t.Context(), f.cluster.Members[index].Name)
		return state.GetIncarnation() != 0 && state.GetCompleteIndex() >= state.GetIncarnation()
	}, waitTimeout, pollInterval)
}

// buildUnstoredPack returns a publication whose pack is only in f.hostCopies.
func (f *stagingFixture) buildUnstoredPack(edits contents) (*controlv1.PublishRequest, pack.ID, []byte) {
	request := f.job.requireUpload(edits)
	require.Len(f.t, request.GetPacks(), 1)
	id := contract.DecodePackID(request.GetPacks()[0].GetId())
	data, err := f.store.Get(f.t.Context(), id.Key(f.cluster.ClusterID), 0, staging.MaxPackBytes)
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.Delete(f.t.Context(), []string{id.Key(f.cluster.ClusterID)}))
	f.hostCopies.Store(id, data)
	return request, id, data
}

// stage returns a publication whose pack is on the given servers, and not in the store.
func (f *stagingFixture) stage(edits contents, serverIndexes ...int) *controlv1.PublishRequest {
	request, id, data := f.buildUnstoredPack(edits)
	client := f.newClient(serverIndexes...)
	require.Eventually(f.t, func() bool {
		var err error
		request.Staging, err = client.Stage(f.t.Context(), id, data, true)
		return err == nil
	}, waitTimeout, pollInterval)
	return request
}

func (f *stagingFixture) saveStaged(serverIndexes ...int) *controlv1.PackID {
	edits := contents{"edited": strings.Repeat(rand.Text(), 100)}
	request := f.stage(edits, serverIndexes...)
	require.NoError(f.t, f.job.publish(request, edits))
	require.True(f.t, f.job.getHead().GetIncomplete())
	return request.GetStaging().GetId()
}

func (f *stagingFixture) hasCopy(index int, id *controlv1.PackID) bool {
	var err error
	client := f.newClient(index)
	require.Eventually(f.t, func() bool {
		_, err = client.Get(f.t.Context(), contract.DecodePackID(id))
		return err == nil || errors.Is(err, errcode.NotFound)
	}, waitTimeout, pollInterval)
	return err == nil
}

func (f *stagingFixture) replaceDisk(index int) {
	f.cluster.Stop(index)
	f.cluster.Directories[index] = f.t.TempDir()
	f.cluster.Restart(index)
	f.waitForRepair(index)
}

func (f *stagingFixture) getHostCopy(id pack.ID) []byte {
	value, _ := f.hostCopies.Load(id)
	data, _ := value.([]byte)
	return data
}

// recoverWithoutPacks recovers a cluster of one server that has none of the staged packs, and ends the outage.
func (f *stagingFixture) recoverWithoutPacks() {
	f.recoverInOutage()
	f.endOutage()
}

func (f *stagingFixture) recoverInOutage() {
	f.cluster.Stop(0)
	require.NoError(f.t, os.Remove(filepath.Join(f.cluster.Directories[0], server.StagingFileName)))
	require.NoError(f.t, server.Recover(f.cluster.BuildConfig(0), f.cluster.Members))
	f.cluster.Restart(0)
}

// forkStoredHead waits until the head of "job" is complete, and returns the first checkpoint of its fork "reader".
func (f *stagingFixture) forkStoredHead() (*controlv1.Checkpoint, error) {
	require.Eventually(f.t, func() bool {
		response, _ := f.host.WaitForStored(f.t.Context(), &controlv1.WaitForStoredRequest{Ref: "job"})
		return response.GetIsStored()
	}, waitTimeout, pollInterval)
	session, err := f.host.Reconcile(f.t.Context(), &controlv1.ReconcileRequest{HostId: rand.Text()})
	require.NoError(f.t, err)
	f.flushBases = session.GetFlushBases()
	response, err := f.host.Fork(f.t.Context(), &controlv1.ForkRequest{Ref: "job", Name: "reader"})
	return response.GetWorkspace().GetHead(), err
}

func (f *stagingFixture) requireStoredHead(expected contents) {
	head, err := f.forkStoredHead()
	require.NoError(f.t, err)
	f.requireContents(head, expected)
	require.Zero(f.t, f.getStatus().GetStaging().GetPackCount())
}

// loseStagedHead loses the head of a workspace with keep_last 1 after a collection, and returns its parent's contents.
func (f *stagingFixture) loseStagedHead() contents {
	f.setKeepLast("job", 1)
	expected := contents{"first": "file", "edited": "stored"}
	f.job.save(expected)
	f.saveStaged(0)
	f.saveStaged(0)
	require.Zero(f.t, f.collect().GetDamagedWorkspaceCount())
	f.recoverWithoutPacks()
	return expected
}
