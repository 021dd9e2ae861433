package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

var (
	contents      = storetest.GenerateData(1, 2*MaxPayloadSize)
	discardLogger = slog.New(slog.DiscardHandler)
)

func sendContents(_ context.Context, request Request, reply func(Status, []byte)) {
	if request.Kind == KindRelay {
		reply(StatusAccepted, nil)
	}
	reply(StatusOK, contents[request.Extent.Offset:request.Extent.End()])
}

// startTask runs task until the test ends or the result is called.
func startTask(t testing.TB, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func startServer(t testing.TB, cluster *pkitest.Cluster, handle Handler) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := ServerConfig{
		TLS:    cluster.NewCredentials(pki.RoleHost, "server").NewServerConfig(pki.RoleHost),
		Handle: handle,
		Logger: discardLogger,
	}
	return listener.Addr().String(), startTask(t, func(ctx context.Context) { Serve(ctx, listener, config) })
}

func newClientConfig(cluster *pkitest.Cluster) *tls.Config {
	return cluster.NewCredentials(pki.RoleHost, "client").NewClientConfig(pki.RoleHost)
}

func startLink(t testing.TB, config *tls.Config, getAddress func() string) (link *Link, stop func()) {
	link = NewLink(&Dialer{
		TLS: config, Logger: discardLogger, ObserveLatency: func(time.Duration) {}, ObserveBytes: func(int) {},
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", getAddress())
		},
	}, "server")
	return link, startTask(t, func(ctx context.Context) { link.Run(ctx, time.Hour) })
}

func startPair(t testing.TB, handle Handler) *Link {
	cluster := pkitest.NewCluster(t)
	address, _ := startServer(t, cluster, handle)
	link, _ := startLink(t, newClientConfig(cluster), func() string { return address })
	return link
}

func call(link *Link, request Request) Reply {
	replies := make(chan Reply, 1)
	if !link.Send(request, replies) {
		return Reply{Status: StatusFailed}
	}
	return <-replies
}

func TestConcurrentRequestsGetTheirOwnReplies(t *testing.T) {
	link := startPair(t, sendContents)
	var callers sync.WaitGroup
	for caller := range uint64(16) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(caller, 0))
			for index := range 50 {
				extent := pack.Extent{Offset: random.Uint32N(MaxPayloadSize), Length: MaxPayloadSize >> random.IntN(22)}
				reply := call(link, Request{Kind: []Kind{KindRead, KindRelay}[index%2], Extent: extent})
				assert.Equal(t, StatusOK, reply.Status)
				assert.Equal(t, contents[extent.Offset:extent.End()], reply.Data)
			}
		})
	}
	callers.Wait()
	require.Zero(t, link.GetUnresponsiveTime())
}

func TestPendingRequestsAreBoundedAndFailWithTheirConnection(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	var address atomic.Value
	var handlers sync.WaitGroup
	handlers.Add(maxPendingCount)
	first, stop := startServer(t, cluster, func(ctx context.Context, _ Request, _ func(Status, []byte)) {
		handlers.Done()
		<-ctx.Done()
	})
	address.Store(first)
	link, _ := startLink(t, newClientConfig(cluster), func() string { return address.Load().(string) })
	replies := make(chan Reply, maxPendingCount)
	for range maxPendingCount {
		require.True(t, link.Send(Request{}, replies))
	}
	require.False(t, link.Send(Request{}, replies))
	handlers.Wait()
	require.Positive(t, link.GetUnresponsiveTime())

	second, _ := startServer(t, cluster, sendContents)
	address.Store(second)
	stop()
	for range maxPendingCount {
		require.Equal(t, StatusFailed, (<-replies).Status)
	}
	require.Eventually(
		t, func() bool { return call(link, Request{}).Status == StatusOK }, time.Minute, 10*time.Millisecond,
	)
}

func TestPayloadsArriveIntactAndAStalledPeerBlocksNoSend(t *testing.T) {
	release := make(chan struct{})
	link := startPair(t, func(_ context.Context, request Request, reply func(Status, []byte)) {
		<-release
		reply(StatusOK, request.Payload)
	})
	// The server, the sockets and the link's queue together hold far fewer than maxPendingCount payloads.
	replies := make(chan Reply, maxPendingCount)
	request := Request{Kind: KindWrite, Extent: pack.Extent{Length: MaxPayloadSize}, Payload: contents[:MaxPayloadSize]}
	sentCount := 0
	for link.Send(request, replies) {
		sentCount++
	}
	require.Less(t, sentCount, maxPendingCount)
	require.True(t, link.Send(Request{}, nil), "a request without a payload still fits")
	close(release)
	for range sentCount {
		require.True(t, bytes.Equal(request.Payload, (<-replies).Data))
	}
}

func TestLinkFollowsTheStateOfItsPeer(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	joined := make(chan struct{})
	config := ServerConfig{
		TLS:    cluster.NewCredentials(pki.RoleHost, "server").NewServerConfig(pki.RoleHost),
		Handle: sendContents, Joined: joined, Logger: discardLogger,
	}
	stop := startTask(t, func(ctx context.Context) { Serve(ctx, listener, config) })
	link, _ := startLink(t, newClientConfig(cluster), listener.Addr().String)
	waitForState := func(expected State) {
		require.Eventually(t, func() bool { return link.GetState() == expected }, time.Minute, time.Millisecond)
	}
	require.Equal(t, StateConnecting, link.GetState())
	link.Redial()
	waitForState(StateJoining)
	close(joined)
	waitForState(StateJoined)
	stop()
	waitForState(StateFailed)
}

func TestPeerWithoutAValidCertificateIsRejected(t *testing.T) {
	cluster := pkitest.NewCluster(t)
	address, _ := startServer(t, cluster, func(context.Context, Request, func(Status, []byte)) {
		t.Error("the handler ran")
	})
	anonymous := newClientConfig(cluster)
	foreign := newClientConfig(cluster)
	anonymous.GetClientCertificate = nil
	foreign.GetClientCertificate = newClientConfig(pkitest.NewCluster(t)).GetClientCertificate
	for _, config := range []*tls.Config{anonymous, foreign} {
		link, _ := startLink(t, config, func() string { return address })
		require.Equal(t, StatusFailed, call(link, Request{}).Status)
	}
}

func TestOversizedFramesEndTheConnection(t *testing.T) {
	link := startPair(t, sendContents)
	require.Equal(
		t, StatusFailed, call(link, Request{Kind: KindRead, Extent: pack.Extent{Length: MaxPayloadSize + 1}}).Status,
	)

	link = startPair(t, func(_ context.Context, _ Request, reply func(Status, []byte)) {
		reply(StatusOK, contents[:11])
	})
	require.Equal(t, StatusFailed, call(link, Request{Kind: KindRead, Extent: pack.Extent{Length: 10}}).Status)
}

func FuzzDecodeFrames(f *testing.F) {
	extent := pack.Extent{Pack: pack.ID{Workspace: 1, Epoch: 2, Attempt: 3, Nonce: 4}, Offset: 5, Length: 6}
	f.Add(appendRequestHeader(nil, requestHeader{kind: KindWrite, id: 7, extent: extent, payloadLength: 8}))
	f.Add(appendReplyHeader(nil, replyHeader{id: 1, length: 2}))
	f.Fuzz(func(t *testing.T, input []byte) {
		input = append(input, make([]byte, requestHeaderSize)...)
		if header, err := decodeRequestHeader((*[requestHeaderSize]byte)(input)); err == nil {
			require.Equal(t, input[:requestHeaderSize], appendRequestHeader(nil, header))
			require.GreaterOrEqual(t, header.extent.End(), header.extent.Offset)
		}
		if header, err := decodeReplyHeader((*[replyHeaderSize]byte)(input)); err == nil {
			require.Equal(t, input[:replyHeaderSize], appendReplyHeader(nil, header))
		}
	})
}

// measureCalls reports the time of serial calls, and the CPU time that they take at both ends together.
func measureCalls(b *testing.B, call func()) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	call()
	b.ReportAllocs()
	start := getCPUTime()
	for b.Loop() {
		call()
	}
	b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op")
}

func BenchmarkRead(b *testing.B) {
	for _, length := range []uint32{16 << 10, 64 << 10, 256 << 10} {
		b.Run(fmt.Sprint(length>>10, "KiB"), func(b *testing.B) {
			link := startPair(b, sendContents)
			measureCalls(b, func() {
				require.Len(
					b, call(link, Request{Kind: KindRead, Extent: pack.Extent{Length: length}}).Data, int(length),
				)
			})
		})
	}
}

func BenchmarkConnect(b *testing.B) {
	cluster := pkitest.NewCluster(b)
	address, _ := startServer(b, cluster, sendContents)
	config := newClientConfig(cluster)
	measureCalls(b, func() {
		link, stop := startLink(b, config, func() string { return address })
		require.Equal(b, StatusOK, call(link, Request{}).Status)
		stop()
	})
}
