package server

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
)

// HintFileName is the name of the file of hints in a server's data directory.
const HintFileName = "hints"

// hintService implements controlv1connect.HintServiceHandler.
type hintService struct{ board *hint.Board }

func (h hintService) ExchangeHints(
	ctx context.Context, request *connect.Request[hint.Request],
) (*connect.Response[hint.Response], error) {
	return connect.NewResponse(h.board.Exchange(ctx, request.Msg)), nil
}

func newHintHandler(board *hint.Board) (path string, handler http.Handler) {
	return controlv1connect.NewHintServiceHandler(hintService{board},
		connect.WithReadMaxBytes(hint.MaxMessageBytes), connect.WithCompression("gzip", nil, nil))
}
