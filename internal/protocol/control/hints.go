package control

import (
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
)

// ListHintServers returns a function for each known server, which makes one attempt.
func (c *Client) ListHintServers() (servers []hint.ExchangeFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, server := range slices.Concat(c.listConfiguredEndpoints(), c.memberEndpoints) {
		hints := controlv1connect.NewHintServiceClient(&http.Client{Transport: c.transport}, "https://"+server.address,
			connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(hint.MaxMessageBytes))
		servers = append(servers, func(ctx context.Context, request *hint.Request) (*hint.Response, error) {
			response, err := hints.ExchangeHints(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			return response.Msg, nil
		})
	}
	return servers
}
