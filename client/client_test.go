package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/stall"
)

// step is what the fake daemon does with one call.
type step func(ctx context.Context) error

func succeed(context.Context) error { return nil }

func dropConnection(context.Context) error { panic(http.ErrAbortHandler) }

func blockUntilDone(ctx context.Context) error {
	<-ctx.Done()
	return errcode.ToConnect(errcode.Unavailable.Errorf("the daemon's deadline passed"))
}

// truncateError makes the daemon end the connection in the middle of an error's body.
func truncateError(ctx context.Context) error {
	writer := ctx.Value(writerKey{}).(http.ResponseWriter)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusNotFound)
	fmt.Fprint(writer, `{"code":`)
	writer.(http.Flusher).Flush()
	return dropConnection(ctx)
}

type writerKey struct{}

func failWith(code errcode.Code) step {
	return func(context.Context) error { return errcode.ToConnect(code.Errorf("rejected")) }
}

// fakeDaemon replies to its calls with steps in order, and repeats the last one.
type fakeDaemon struct {
	tinev1connect.UnimplementedHostServiceHandler
	steps []step
	// archives are what the first calls of StreamArchive send. The others send "first".
	archives []string
	// progressSteps is how many more GetProgress calls report an advance.
	progressSteps atomic.Int64

	mutex      sync.Mutex
	requestIDs []string
}

func (d *fakeDaemon) runStep(ctx context.Context, requestID string) error {
	d.mutex.Lock()
	next := d.steps[min(len(d.requestIDs), len(d.steps)-1)]
	d.requestIDs = append(d.requestIDs, requestID)
	d.mutex.Unlock()
	return next(ctx)
}

func (d *fakeDaemon) getRequestIDs() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.requestIDs
}

func (d *fakeDaemon) Fork(
	ctx context.Context, r *connect.Request[tinev1.ForkRequest],
) (*connect.Response[tinev1.ForkResponse], error) {
	return connect.NewResponse(&tinev1.ForkResponse{}), d.runStep(ctx, r.Msg.GetRequestId())
}

func (d *fakeDaemon) Import(
	ctx context.Context, r *connect.Request[tinev1.ImportRequest],
) (*connect.Response[tinev1.ImportResponse], error) {
	return connect.NewResponse(&tinev1.ImportResponse{}), d.runStep(ctx, r.Msg.GetRequestId())
}

func (d *fakeDaemon) MountWorkspace(
	ctx context.Context, r *connect.Request[tinev1.MountWorkspaceRequest],
) (*connect.Response[tinev1.MountWorkspaceResponse], error) {
	return connect.NewResponse(&tinev1.MountWorkspaceResponse{}), d.runStep(ctx, r.Msg.GetRequestId())
}

func (d *fakeDaemon) Upgrade(
	ctx context.Context, _ *connect.Request[tinev1.UpgradeRequest],
) (*connect.Response[tinev1.UpgradeResponse], error) {
	return connect.NewResponse(&tinev1.UpgradeResponse{}), d.runStep(ctx, "")
}

func (d *fakeDaemon) Diff(
	ctx context.Context, _ *connect.Request[tinev1.DiffRequest],
) (*connect.Response[tinev1.DiffResponse], error) {
	return connect.NewResponse(&tinev1.DiffResponse{}), d.runStep(ctx, "")
}

func (d *fakeDaemon) GetProgress(
	context.Context, *connect.Request[tinev1.GetProgressRequest],
) (*connect.Response[tinev1.GetProgressResponse], error) {
	return connect.NewResponse(&tinev1.GetProgressResponse{
		ItemCount: uint64(1000 - max(d.progressSteps.Add(-1), 0)),
	}), nil
}

func (d *fakeDaemon) StreamArchive(
	ctx context.Context,
	_ *connect.Request[tinev1.StreamArchiveRequest],
	stream *connect.ServerStream[tinev1.StreamArchiveResponse],
) error {
	if index := len(d.getRequestIDs()); index < len(d.archives) {
		for _, character := range []byte(d.archives[index]) {
			if err := stream.Send(&tinev1.StreamArchiveResponse{Data: []byte{character}}); err != nil {
				return err
			}
		}
		return d.runStep(ctx, "")
	}
	return errors.Join(stream.Send(&tinev1.StreamArchiveResponse{Data: []byte("first")}), d.runStep(ctx, ""))
}

func startDaemon(t *testing.T, timeout time.Duration, steps ...step) (*fakeDaemon, *client.Client) {
	daemon := &fakeDaemon{steps: steps}
	return daemon, serveDaemon(t, timeout, daemon)
}

func serveDaemon(t *testing.T, timeout time.Duration, daemon *fakeDaemon) *client.Client {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	_, handler := tinev1connect.NewHostServiceHandler(daemon)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), writerKey{}, writer)))
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return client.New(client.Config{Socket: socket, Timeout: timeout})
}

func TestSocketWithoutListenerIsRetried(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "s")
	descriptor, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), socket)
	defer func() { require.NoError(t, file.Close()) }()
	require.NoError(t, syscall.Bind(descriptor, &syscall.SockaddrUnix{Name: socket}))
	host := client.New(client.Config{Socket: socket})
	_, err = host.Fork(t.Context(), nil)
	require.ErrorIs(t, err, client.Unavailable)

	_, handler := tinev1connect.NewHostServiceHandler(&fakeDaemon{steps: []step{succeed}})
	server := &http.Server{Handler: handler}
	defer func() { require.NoError(t, server.Close()) }()
	// The daemon starts to listen once the first connection has been refused.
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectDone: func(_, _ string, err error) {
		if err != nil && syscall.Listen(descriptor, 1) == nil {
			if listener, err := net.FileListener(file); err == nil {
				go func() { _ = server.Serve(listener) }()
			}
		}
	}})
	_, err = host.Fork(ctx, nil)
	require.NoError(t, err)
}

func TestReusedRequestGetsNewID(t *testing.T) {
	daemon, host := startDaemon(t, time.Minute, succeed)
	request := &tinev1.ForkRequest{Ref: "main"}
	for range 2 {
		_, err := host.Fork(t.Context(), request)
		require.NoError(t, err)
	}
	require.NotEqual(t, daemon.getRequestIDs()[0], daemon.getRequestIDs()[1])
}

func TestBrokenConnectionIsRetriedWithSameID(t *testing.T) {
	daemon, host := startDaemon(t, time.Minute, dropConnection, failWith(errcode.Unavailable), succeed)
	_, err := host.Fork(t.Context(), nil)
	require.NoError(t, err)
	ids := daemon.getRequestIDs()
	require.NotEmpty(t, ids[0])
	require.Equal(t, []string{ids[0], ids[0], ids[0]}, ids)
}

func TestMutationErrorsAreClassified(t *testing.T) {
	for name, test := range map[string]struct {
		steps    []step
		expected client.Code
	}{
		"rejection":                    {[]step{failWith(errcode.Unavailable), succeed}, client.Unavailable},
		"fenced":                       {[]step{failWith(errcode.Fenced), succeed}, client.Fenced},
		"unknown to daemon":            {[]step{failWith(errcode.OutcomeUnknown), succeed}, client.OutcomeUnknown},
		"no response":                  {[]step{dropConnection}, client.OutcomeUnknown},
		"rejection after lost reply":   {[]step{dropConnection, failWith(errcode.Unavailable)}, client.OutcomeUnknown},
		"final error after lost reply": {[]step{dropConnection, failWith(errcode.AlreadyExists)}, client.AlreadyExists},
		"truncated error":              {[]step{truncateError, failWith(errcode.NotFound)}, client.NotFound},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, host := startDaemon(t, 2*time.Second, test.steps...)
			_, err := host.Fork(t.Context(), &tinev1.ForkRequest{RequestId: "chosen"})
			failure, _ := errors.AsType[*client.Error](err)
			require.Equal(t, test.expected, failure.Code, err)
			require.Equal(t, test.expected == client.OutcomeUnknown, failure.RequestID == "chosen")
		})
	}
}

func TestDaemonsDeadlineGivesUnavailable(t *testing.T) {
	_, host := startDaemon(t, 2*time.Second, blockUntilDone)
	var err error
	stall.RepeatIfLate(t, func() bool {
		_, err = host.Fork(t.Context(), &tinev1.ForkRequest{RequestId: "chosen"})
		return errors.Is(err, client.OutcomeUnknown)
	})
	failure, _ := errors.AsType[*client.Error](err)
	require.Equal(t, client.Unavailable, failure.Code, err)
	require.Empty(t, failure.RequestID)
}

func TestUnsentRequestIsNotOutcomeUnknown(t *testing.T) {
	_, err := client.New(client.Config{Socket: filepath.Join(t.TempDir(), "absent")}).Fork(t.Context(), nil)
	require.Equal(t, client.Unavailable, errcode.Classify(err))
	require.ErrorContains(t, err, "tine dev up")

	_, host := startDaemon(t, time.Minute, succeed)
	_, err = host.Fork(t.Context(), &tinev1.ForkRequest{Name: "\xff"})
	require.ErrorIs(t, err, client.InvalidArgument)
	_, err = host.Rescue(t.Context(), nil)
	require.ErrorIs(t, err, client.Unsupported)
}

func TestReadWithoutResponseIsUnavailable(t *testing.T) {
	_, host := startDaemon(t, 200*time.Millisecond, dropConnection)
	_, err := host.Diff(t.Context(), nil)
	require.ErrorIs(t, err, client.Unavailable)
}

func TestMutationWithoutRequestIDIsNotRepeated(t *testing.T) {
	_, host := startDaemon(t, time.Minute, dropConnection, succeed)
	_, err := host.Upgrade(t.Context(), nil)
	require.ErrorIs(t, err, client.OutcomeUnknown)
}

func TestProgressExtendsTimeoutUntilItStops(t *testing.T) {
	t.Parallel()
	const advanceCount = 150 // At one poll in 100 ms, these last twice the timeout.
	daemon, host := startDaemon(t, 7*time.Second, blockUntilDone)
	daemon.progressSteps.Store(advanceCount)
	var lastCount uint64
	ctx := client.WithProgress(t.Context(), func(progress *tinev1.GetProgressResponse) {
		lastCount = progress.GetItemCount()
	})
	_, err := host.Import(ctx, nil)
	require.ErrorIs(t, err, client.OutcomeUnknown)
	require.ErrorContains(t, err, "no progress for 7s")
	require.EqualValues(t, 1000, lastCount)
}

func failWithProgress(code errcode.Code, age time.Duration) step {
	return func(context.Context) error {
		return errcode.ToConnect(&errcode.ProgressError{Err: code, AdvancedAt: time.Now().Add(-age)})
	}
}

func TestForkWithAnUnknownOutcomeIsRepeatedWhileItAdvances(t *testing.T) {
	advance := failWithProgress(errcode.OutcomeUnknown, 0)
	_, c := startDaemon(t, time.Hour, advance, succeed)
	_, err := c.Fork(t.Context(), nil)
	require.NoError(t, err)

	daemon, c := startDaemon(t, time.Hour, advance, failWith(errcode.Unavailable))
	_, err = c.Fork(t.Context(), nil)
	require.ErrorIs(t, err, client.OutcomeUnknown)
	require.Len(t, daemon.getRequestIDs(), 2)
}

func TestInterruptedForkIsNotRepeated(t *testing.T) {
	_, c := startDaemon(t, time.Hour, failWithProgress(errcode.Unavailable, 0), succeed)
	interrupt := make(chan struct{})
	close(interrupt)
	_, err := c.Fork(errcode.WithInterrupt(t.Context(), interrupt), nil)
	require.ErrorIs(t, err, client.Unavailable)
}

func TestForkIsRepeatedOnlyWithinTheTimeoutOfItsLastProgress(t *testing.T) {
	daemon, c := startDaemon(t, time.Hour,
		failWithProgress(errcode.Unavailable, time.Minute), failWithProgress(errcode.Unavailable, time.Hour), succeed)
	_, err := c.Fork(t.Context(), nil)
	require.ErrorIs(t, err, client.Unavailable)
	requestIDs := daemon.getRequestIDs()
	require.Len(t, requestIDs, 2)
	require.Equal(t, requestIDs[0], requestIDs[1])
}

// A mount replays the workspace's restores, which takes as long as they did, and every retry starts again.
func TestMountHasNoDeadline(t *testing.T) {
	_, host := startDaemon(t, time.Minute, func(ctx context.Context) error {
		if _, hasDeadline := ctx.Deadline(); hasDeadline {
			return errcode.ToConnect(errcode.InvalidArgument.Errorf("the call has a deadline"))
		}
		return nil
	})
	_, err := host.MountWorkspace(t.Context(), nil)
	require.NoError(t, err)
	_, err = host.Fork(t.Context(), nil)
	require.ErrorIs(t, err, client.InvalidArgument)
	// The same holds for a fork that may import its commit.
	for _, request := range []*tinev1.ForkRequest{{Ref: "main@git:abcd"}, {Ref: "built", AdvanceTo: "main"}} {
		_, err = host.Fork(t.Context(), request)
		require.NoError(t, err)
	}
}

func TestIncompleteStreamIsError(t *testing.T) {
	for expected, ending := range map[client.Code]step{
		client.Corrupt:     failWith(errcode.Corrupt),
		client.Unavailable: dropConnection,
	} {
		_, host := startDaemon(t, time.Minute, ending)
		var archive bytes.Buffer
		require.ErrorIs(t, host.WriteArchive(t.Context(), &tinev1.StreamArchiveRequest{}, &archive), expected)
		require.Equal(t, "first", archive.String())
	}
	_, host := startDaemon(t, 100*time.Millisecond, blockUntilDone)
	require.ErrorContains(
		t, host.WriteArchive(t.Context(), &tinev1.StreamArchiveRequest{}, new(bytes.Buffer)), "no progress",
	)
}
