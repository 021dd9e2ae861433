package staging

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

type testServer struct {
	*Service
	name                     string
	incarnation              atomic.Uint64
	isFull, isPaused, isDown atomic.Bool
	reservationCount         atomic.Int64
}

func (s *testServer) GetServerName() string                 { return s.name }
func (s *testServer) GetIncarnation() uint64                { return s.incarnation.Load() }
func (s *testServer) GetState() *controlv1.GetStateResponse { return nil }

func (s *testServer) CheckStore(context.Context, string) error { return nil }

func (s *testServer) WriteBundle(context.Context, *controlv1.WriteBundleRequest) (*controlv1.BundleContent, error) {
	return nil, errcode.Unsupported
}

func (s *testServer) CheckAdmission(pack.ID, int) error {
	if s.isFull.Load() {
		return errcode.NoSpace.Errorf("full")
	}
	return nil
}

func (s *testServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.isPaused.Load() {
		<-request.Context().Done()
	}
	if s.isDown.Load() || s.isPaused.Load() {
		panic(http.ErrAbortHandler)
	}
	if strings.HasSuffix(request.URL.Path, "Reserve") {
		s.reservationCount.Add(1)
	}
	_, handler := s.NewHandler()
	handler.ServeHTTP(writer, request)
}

// startServers returns a client that has probed every server, in a fleet of hostCount. The first server is the leader.
func startServers(t *testing.T, serverCount int, hostCount uint64) (*Client, []*testServer) {
	cluster := pkitest.NewCluster(t)
	var servers []*testServer
	var members []*controlv1.StagingServer
	for index := range serverCount {
		s := &testServer{name: fmt.Sprint("server", index)}
		s.incarnation.Store(uint64(10 + index))
		log, err := packlog.Open(packlog.Config{
			Path: filepath.Join(t.TempDir(), "packs"), SizeBytes: packlog.MinSizeBytes,
		})
		require.NoError(t, err)
		s.Service = NewService(log, s)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		tlsConfig := cluster.NewCredentials(pki.RoleServer, s.name).NewServerConfig(pki.RoleHost)
		httpServer := &http.Server{Handler: s, TLSConfig: tlsConfig}
		go func() { _ = httpServer.ServeTLS(listener, "", "") }()
		t.Cleanup(func() {
			assert.NoError(t, httpServer.Close())
			assert.NoError(t, log.Close())
		})
		servers = append(servers, s)
		members = append(members, &controlv1.StagingServer{
			Name: s.name, Address: listener.Addr().String(), IsLeader: index == 0,
		})
	}
	client := NewClient(ClientConfig{
		TLS:          cluster.NewCredentials(pki.RoleHost, "host").NewClientConfig(pki.RoleServer),
		GetHostCount: func() uint64 { return hostCount },
	})
	client.SetServers(&controlv1.StagingServers{Servers: members, RequiredCount: uint32(serverCount/2 + 1)})
	for _, s := range servers {
		_, err := client.GetState(t.Context(), s.name)
		require.NoError(t, err)
	}
	return client, servers
}

var testData = storetest.GenerateData(1, 47_000)

func TestReceiptNamesAMajorityThatHasThePack(t *testing.T) {
	faults := map[string]func(*testServer){
		"none":         func(*testServer) {},
		"paused":       func(s *testServer) { s.isPaused.Store(true) },
		"down":         func(s *testServer) { s.isDown.Store(true) },
		"full":         func(s *testServer) { s.isFull.Store(true) },
		"unregistered": func(s *testServer) { s.incarnation.Store(0) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, servers := startServers(t, 5, 50)
			injectFault(servers[1])
			injectFault(servers[2])
			for range 5 {
				id := pack.NewID(1, 1, 1)
				staged, err := client.Stage(t.Context(), id, testData, true)
				require.NoError(t, err)
				require.Len(t, staged.Receipts, 3)
				for _, holder := range staged.Receipts {
					incarnation, err := client.FindCopy(t.Context(), holder.ServerName, id)
					require.NoError(t, err)
					require.Equal(t, incarnation, holder.Incarnation)
				}
				data, err := client.Get(t.Context(), id)
				require.NoError(t, err)
				require.Equal(t, testData, data)
			}
		})
	}
}

func TestLargestPackIsStagedAndReadInRanges(t *testing.T) {
	client, servers := startServers(t, 3, 50)
	id := pack.NewID(1, 1, 1)
	data := storetest.GenerateData(3, MaxPackBytes)
	staged, err := client.Stage(t.Context(), id, data, true)
	require.NoError(t, err)
	require.Len(t, staged.GetReceipts(), 2)
	whole, err := client.Get(t.Context(), id)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, whole))
	extent := pack.Extent{Pack: id, Offset: MaxPackBytes - partBytes - 9, Length: 2 * partBytes}
	tail, err := client.GetStaged(t.Context(), extent)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data[extent.Offset:], tail))

	holder := servers[slices.IndexFunc(servers, func(s *testServer) bool { return s.log.Has(id) })]
	_, err = holder.Get(t.Context(), connect.NewRequest(&controlv1.GetRequest{Id: contract.EncodePackID(id)}))
	require.ErrorIs(t, errcode.FromConnect(err), errcode.Unavailable, "a host of release 0.3.0")
	lastPart := &controlv1.PutRequest{
		Id: contract.EncodePackID(pack.NewID(1, 1, 1)), Crc32C: pack.ComputeChecksum(testData), Data: testData,
		Offset: partBytes, PackSize: uint64(partBytes + len(testData)),
	}
	response, err := holder.Put(t.Context(), connect.NewRequest(lastPart))
	require.NoError(t, err)
	require.Nil(t, response.Msg.GetReceipt(), "the server lacks the first part")
}

func TestMinorityGivesNoReceiptAndNoResultOnAMissingPack(t *testing.T) {
	client, servers := startServers(t, 3, 50)
	_, err := client.Get(t.Context(), pack.NewID(1, 1, 1))
	require.ErrorIs(t, err, errcode.NotFound)
	servers[1].isDown.Store(true)
	servers[2].isDown.Store(true)
	_, err = client.Stage(t.Context(), pack.NewID(1, 1, 1), testData, true)
	require.ErrorIs(t, err, errcode.Unavailable)
	_, err = client.Get(t.Context(), pack.NewID(1, 1, 1))
	require.ErrorIs(t, err, errcode.Unavailable)
}

func TestOnlyAPackWithinTheHostsShareSkipsItsReservation(t *testing.T) {
	for hostCount, expectedCount := range map[uint64]int64{50: 0, 600: 0, 1000: 1} {
		client, servers := startServers(t, 3, hostCount)
		_, err := client.Stage(t.Context(), pack.NewID(1, 1, 1), testData, false)
		require.NoError(t, err)
		require.Equal(t, expectedCount, servers[1].reservationCount.Load())
	}
}

func TestTinyPackNeedsNoReservationInABacklog(t *testing.T) {
	for size, expectedCount := range map[int]int64{maxTinyPackBytes: 0, maxTinyPackBytes + 1: 1} {
		client, servers := startServers(t, 3, 600)
		client.config.GetPublicationCount = func() int { return maxOrdinaryCount + 1 }
		_, err := client.Stage(t.Context(), pack.NewID(1, 1, 1), testData[:size], true)
		require.NoError(t, err)
		require.Equal(t, expectedCount, servers[1].reservationCount.Load())
	}
}

func TestTimeoutIsAnOverloadOnlyIfTheServerTakesOtherPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := &upload{Client: NewClient(ClientConfig{})}
		e := &endpoint{}
		startedAt := time.Now()
		u.recordReceipt(e)
		require.False(t, u.isOnlySlow(e, startedAt), "the request has failed at once")
		time.Sleep(requestTimeout)
		require.False(t, u.isOnlySlow(e, startedAt), "the server is cut off")
		u.recordReceipt(e)
		require.True(t, u.isOnlySlow(e, startedAt))
	})
}

func TestBurstOfUrgentPacksIsStaged(t *testing.T) {
	client, _ := startServers(t, 3, 50)
	var stages sync.WaitGroup
	for range 200 {
		stages.Go(func() {
			_, err := client.Stage(t.Context(), pack.NewID(1, 1, 1), testData, true)
			assert.NoError(t, err)
		})
	}
	stages.Wait()
}

func TestPackWithAWrongChecksumIsNotKept(t *testing.T) {
	_, servers := startServers(t, 1, 1)
	id := pack.NewID(1, 1, 1)
	request := &controlv1.PutRequest{Id: contract.EncodePackID(id), Crc32C: 1, Data: testData}
	_, err := servers[0].Put(t.Context(), connect.NewRequest(request))
	require.ErrorIs(t, errcode.FromConnect(err), errcode.Corrupt)
	fetch := func(context.Context) ([]byte, error) { return testData, nil }
	require.ErrorIs(t, servers[0].FetchPack(t.Context(), id, len(testData), 1, fetch), errcode.Corrupt)
	require.False(t, servers[0].log.Has(id))
	require.NoError(t, servers[0].FetchPack(t.Context(), id, len(testData), pack.ComputeChecksum(testData), fetch))
	require.True(t, servers[0].log.Has(id))
}

func TestWindowBoundsTheGrantedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow(windowBytes, maxQueuedSmallBytes)
		var release func()
		var err error
		for range diskQueueBytes/windowBytes + 1 {
			grantID, err := w.createGrant(t.Context(), windowBytes, optional)
			require.NoError(t, err)
			release, err = w.admitPack(grantID, windowBytes, false)
			require.NoError(t, err)
		}
		for _, level := range []urgency{optional, urgent} {
			_, err = w.createGrant(t.Context(), 1, level)
			require.ErrorIs(t, err, errBusy)
		}
		release()

		startedAt := time.Now()
		for range 2 {
			_, err = w.createGrant(t.Context(), windowBytes, urgent)
			require.NoError(t, err)
		}
		require.Equal(t, grantTimeout, time.Since(startedAt), "the second grant waits until the unused one expires")
		require.True(t, w.isBusy())
		time.Sleep(busyDuration)
		require.False(t, w.isBusy())
	})
}
