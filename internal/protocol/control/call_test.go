package control

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestTruncatedRejectionIsNotFinal(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set(errcode.Header, string(errcode.NotFound))
		writer.WriteHeader(http.StatusNotFound)
	}))
	defer server.Close()
	client := controlv1connect.NewControlServiceClient(server.Client(), server.URL)
	_, err := client.Resolve(t.Context(), connect.NewRequest(&controlv1.ResolveRequest{}))
	require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(err))
	require.NoError(t, findFinalRejection(err))
}
