package control_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

const waitTimeout = time.Minute

// fixture has a workspace "main", and a client whose network the test can break.
type fixture struct {
	cluster *servertest.Cluster
	// observer is a client with a working network.
	observer, client *control.Client
	// onRead, if set, decides what happens to each of the client's reads.
	onRead     atomic.Pointer[func() error]
	isRejected atomic.Bool
	// connectionCount counts the client's open connections.
	connectionCount atomic.Int64
}

type faultyConnection struct {
	net.Conn
	fixture  *fixture
	isClosed atomic.Bool
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if onRead := c.fixture.onRead.Load(); onRead != nil && err == nil {
		if err := (*onRead)(); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (c *faultyConnection) Close() error {
	if c.isClosed.CompareAndSwap(false, true) {
		c.fixture.connectionCount.Add(-1)
	}
	return c.Conn.Close()
}

func newFixture(t *testing.T, outageTimeout time.Duration) *fixture {
	t.Parallel()
	f := &fixture{cluster: servertest.Start(t, servertest.Options{})}
	host := f.cluster.NewHost(t, "host0")
	mount, err := host.StartImport(t.Context(), "main")
	require.NoError(t, err)
	_, err = mount.Publish(t.Context(), mount.StartAttempt())
	require.NoError(t, err)
	config := f.cluster.BuildClientConfig("host1")
	config.OutageTimeout = outageTimeout
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if f.isRejected.Load() {
			return nil, net.ErrClosed
		}
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		f.connectionCount.Add(1)
		return &faultyConnection{Conn: connection, fixture: f}, nil
	}
	f.observer = host.Client
	f.client, err = control.NewClient(config)
	require.NoError(t, err)
	t.Cleanup(f.client.Close)
	require.Eventually(t, func() bool { return hasWorkspace(f.client, "main") }, waitTimeout, time.Millisecond)
	return f
}

func hasWorkspace(client *control.Client, name string) bool {
	_, err := client.Resolve(context.Background(), &controlv1.ResolveRequest{Ref: name})
	return err == nil
}

// loseReplyOfFork breaks the connection on which the reply arrives, once the fork "job" is committed.
func (f *fixture) loseReplyOfFork(rejectsDials bool) {
	f.onRead.Store(new(func() error {
		if !hasWorkspace(f.observer, "job") {
			return nil
		}
		f.onRead.Store(nil)
		f.isRejected.Store(rejectsDials)
		return net.ErrClosed
	}))
}

func TestLostReplyIsResolvedByTheClient(t *testing.T) {
	f := newFixture(t, waitTimeout)
	f.loseReplyOfFork(false)
	request := &controlv1.ForkRequest{Ref: "main", Name: "job"}
	response, err := f.client.Fork(t.Context(), request)
	require.NoError(t, err)
	require.True(t, response.GetReplayed())
	require.Empty(t, request.GetRequestId())
}

func TestLostReplyBeforeAnOutageIsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t, 2*time.Second)
	f.loseReplyOfFork(true)
	request := &controlv1.ForkRequest{RequestId: control.NewRequestID(), Ref: "main", Name: "job"}
	_, err := f.client.Fork(t.Context(), request)
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err))
	response, err := f.observer.Fork(t.Context(), request)
	require.NoError(t, err)
	require.True(t, response.GetReplayed())
}

func TestCallThatWasNeverSentIsUnavailable(t *testing.T) {
	f := newFixture(t, time.Second)
	f.cluster.Stop(0)
	require.Eventually(t, func() bool { return f.connectionCount.Load() == 0 }, waitTimeout, time.Millisecond)
	_, err := f.client.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.Equal(t, errcode.Unavailable, errcode.Classify(err))
	require.ErrorIs(t, err, control.ErrOutage)
	f.cluster.Restart(0)
	_, err = f.observer.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job"})
	require.ErrorIs(t, err, errcode.NotFound)
}

func TestPausedServiceLeavesOnlyWritesUnknown(t *testing.T) {
	f := newFixture(t, waitTimeout)
	f.cluster.Pause(0)
	withTimeout := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	_, err := f.client.Fork(withTimeout(), &controlv1.ForkRequest{Ref: "main"})
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err))
	_, err = f.client.Resolve(withTimeout(), &controlv1.ResolveRequest{Ref: "main"})
	require.Equal(t, errcode.Unavailable, errcode.Classify(err))
}

func TestRenewalDoesNotQueueBehindOtherCalls(t *testing.T) {
	f := newFixture(t, waitTimeout)
	isBlocked := make(chan struct{})
	unblocked := make(chan struct{})
	f.onRead.Store(new(func() error {
		if hasWorkspace(f.observer, "job") && f.onRead.Swap(nil) != nil {
			close(isBlocked)
			<-unblocked
		}
		return nil
	}))
	forked := make(chan error, 1)
	go func() {
		_, err := f.client.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
		forked <- err
	}()
	<-isBlocked
	_, err := f.client.Renew(t.Context(), &controlv1.RenewRequest{HostId: "id"})
	close(unblocked)
	require.NoError(t, err)
	require.NoError(t, <-forked)
}

func TestTextThatIsNotUTF8IsAnInvalidArgument(t *testing.T) {
	_, err := newFixture(t, waitTimeout).client.Fork(t.Context(), &controlv1.ForkRequest{Ref: "\xff"})
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestOtherClustersCertificateIsReported(t *testing.T) {
	f := newFixture(t, waitTimeout)
	config := servertest.Start(t, servertest.Options{}).BuildClientConfig("stranger")
	config.Servers = []string{f.cluster.Members[0].Address}
	config.OutageTimeout = 2 * time.Second
	client, err := control.NewClient(config)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "main"})
	require.ErrorContains(t, err, "certificate")
}
