package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/client"
)

// oldJSONCodec rejects the field "detached" as release 0.1.0 does. That release ignores it in the binary encoding.
type oldJSONCodec struct{}

func (oldJSONCodec) Name() string { return "json" }

func (oldJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (oldJSONCodec) Unmarshal(data []byte, message any) error {
	if strings.Contains(string(data), `"detached"`) {
		return errors.New(`unknown field "detached"`)
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}

func TestOldDaemonIgnoresNoField(t *testing.T) {
	t.Parallel()
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	server := &http.Server{Handler: connect.NewUnaryHandler(tinev1connect.HostServiceImportProcedure,
		func(
			context.Context, *connect.Request[tinev1.ImportRequest],
		) (*connect.Response[tinev1.ImportResponse], error) {
			return connect.NewResponse(&tinev1.ImportResponse{}), nil
		}, connect.WithCodec(oldJSONCodec{}))}
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Close()) }()

	daemon := client.New(client.Config{Socket: socket})
	_, err = daemon.Import(t.Context(), &tinev1.ImportRequest{Name: "main", Git: true})
	require.NoError(t, err)
	_, err = daemon.Import(t.Context(), &tinev1.ImportRequest{Name: "main", Git: true, Detached: true})
	require.ErrorIs(t, err, client.Unsupported)
	require.ErrorContains(t, err, "detached")
}
