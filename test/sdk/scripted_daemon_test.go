package sdk_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

// step answers one attempt. send writes a part of a stream, and does nothing for another method.
type step func(ctx context.Context, send func(string)) error

func succeed(context.Context, func(string)) error { return nil }

func breakConnection(context.Context, func(string)) error { panic(http.ErrAbortHandler) }

func hang(ctx context.Context, _ func(string)) error {
	<-ctx.Done()
	panic(http.ErrAbortHandler)
}

func failWith(err error) step { return func(context.Context, func(string)) error { return err } }

func rejectWith(code errcode.Code) step {
	return func(context.Context, func(string)) error { return errcode.ToConnect(code.Errorf("rejected")) }
}

// rejectAfterProgress is the reply of a daemon whose deadline has ended a wait that was advancing.
func rejectAfterProgress(code errcode.Code) step {
	return func(context.Context, func(string)) error {
		return errcode.ToConnect(&errcode.ProgressError{Err: code.Errorf("waiting"), AdvancedAt: time.Now()})
	}
}

// rejectFlood is the reply of a gateway that has not read the request.
func rejectFlood(context.Context, func(string)) error {
	err := connect.NewError(connect.CodeResourceExhausted, errors.New("too many calls"))
	err.Meta().Set(errcode.Header, string(errcode.LimitExceeded))
	return err
}

func succeedAfter(duration time.Duration) step {
	return func(context.Context, func(string)) error {
		time.Sleep(duration)
		return nil
	}
}

func sendThen(data string, next step) step {
	return func(ctx context.Context, send func(string)) error {
		send(data)
		return next(ctx, send)
	}
}

// request is what the daemon has seen of an attempt.
type request struct {
	id                                         string
	isGeneratedID, hasDeadline, hasIdleTimeout bool
}

// scriptedDaemon answers attempt N with steps[N], and each further attempt with the last step.
type scriptedDaemon struct {
	tinev1connect.UnimplementedHostServiceHandler
	socket        string
	steps         []step
	isAdvancing   atomic.Bool
	progressCount atomic.Uint64
	mutex         sync.Mutex
	requests      []request
}

func startScriptedDaemon(t *testing.T, steps []step) *scriptedDaemon {
	directory, err := os.MkdirTemp("", "sdk") //nolint:usetesting // A subtest's directory is too long for a socket.
	require.NoError(t, err)
	daemon := &scriptedDaemon{socket: filepath.Join(directory, "tine.sock"), steps: steps}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", daemon.socket)
	require.NoError(t, err)
	_, handler := tinev1connect.NewHostServiceHandler(daemon, wire.WithRequestDecoding())
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, errors.Join(server.Close(), os.RemoveAll(directory))) })
	return daemon
}

func (d *scriptedDaemon) listRequests() []request {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.requests)
}

func (d *scriptedDaemon) runStep(ctx context.Context, header http.Header, id string, send func(string)) error {
	d.mutex.Lock()
	next := d.steps[min(len(d.requests), len(d.steps)-1)]
	d.requests = append(d.requests, request{
		id: id, isGeneratedID: header.Get("Tine-Generated-Id") != "",
		hasDeadline: header.Get("Connect-Timeout-Ms") != "", hasIdleTimeout: header.Get("Tine-Idle-Timeout-Ms") != "",
	})
	d.mutex.Unlock()
	return next(ctx, send)
}

func respond[Response any](
	ctx context.Context, d *scriptedDaemon, header http.Header, id string, response *Response,
) (*connect.Response[Response], error) {
	if err := d.runStep(ctx, header, id, func(string) {}); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (d *scriptedDaemon) Fork(
	ctx context.Context, call *connect.Request[tinev1.ForkRequest],
) (*connect.Response[tinev1.ForkResponse], error) {
	mount := &tinev1.Mount{Checkpoint: &tinev1.Checkpoint{Sequence: 1<<64 - 1}}
	return respond(ctx, d, call.Header(), call.Msg.GetRequestId(), &tinev1.ForkResponse{Mount: mount})
}

func (d *scriptedDaemon) CreateCheckpoint(
	ctx context.Context, call *connect.Request[tinev1.CreateCheckpointRequest],
) (*connect.Response[tinev1.CreateCheckpointResponse], error) {
	return respond(ctx, d, call.Header(), call.Msg.GetRequestId(), &tinev1.CreateCheckpointResponse{})
}

func (d *scriptedDaemon) GetHostStatus(
	ctx context.Context, call *connect.Request[tinev1.GetHostStatusRequest],
) (*connect.Response[tinev1.GetHostStatusResponse], error) {
	return respond(ctx, d, call.Header(), "", &tinev1.GetHostStatusResponse{})
}

func (d *scriptedDaemon) Upgrade(
	ctx context.Context, call *connect.Request[tinev1.UpgradeRequest],
) (*connect.Response[tinev1.UpgradeResponse], error) {
	return respond(ctx, d, call.Header(), "", &tinev1.UpgradeResponse{})
}

func (d *scriptedDaemon) ListEvents(
	ctx context.Context, call *connect.Request[tinev1.ListEventsRequest],
) (*connect.Response[tinev1.ListEventsResponse], error) {
	return respond(ctx, d, call.Header(), "", &tinev1.ListEventsResponse{Cursor: call.Msg.GetCursor() + "c"})
}

func (d *scriptedDaemon) StreamPatch(
	ctx context.Context, call *connect.Request[tinev1.StreamPatchRequest],
	stream *connect.ServerStream[tinev1.StreamPatchResponse],
) error {
	return d.runStep(ctx, call.Header(), "", func(data string) {
		_ = stream.Send(&tinev1.StreamPatchResponse{Data: []byte(data)}) // The client's output shows a failure.
	})
}

func (d *scriptedDaemon) GetProgress(
	context.Context, *connect.Request[tinev1.GetProgressRequest],
) (*connect.Response[tinev1.GetProgressResponse], error) {
	if d.isAdvancing.Load() {
		d.progressCount.Add(1)
	}
	return connect.NewResponse(&tinev1.GetProgressResponse{ItemCount: d.progressCount.Load()}), nil
}
