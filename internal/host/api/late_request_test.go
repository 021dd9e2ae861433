package api

import (
	"context"
	"net"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// The context is never cancelled, as when net/http has yet to read the end of the connection.
func TestRequestOfAClosedConnectionDoesNotStart(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	ctx := newSocketServer(nil).ConnContext(t.Context(), socket)
	require.NoError(t, checkCallerConnected(ctx))

	// A child that another test has just forked may still have the descriptor, so Close alone may not hang up.
	require.NoError(t, sender.(*net.UnixConn).CloseWrite())
	require.NoError(t, checkCallerConnected(ctx), "a caller that only ends its input still waits")
	require.NoError(t, sender.(*net.UnixConn).CloseRead())
	require.NoError(t, sender.Close())
	i := &interceptor{service: &Service{}, authorize: func(context.Context, any) (caller.Identity, error) {
		return caller.Identity{}, nil
	}}
	require.NotPanics(t, func() { // i has no request log.
		_, err = i.runUnary(ctx, connect.NewRequest(&tinev1.DeleteRequest{RequestId: "cleanup", Name: "job"}), nil)
	})
	require.ErrorContains(t, err, "the caller has closed its connection")
}
