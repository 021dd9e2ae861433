package server

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
)

func (s *server) RemoveHost(
	ctx context.Context, request *connect.Request[controlv1.RemoveHostRequest],
) (*connect.Response[controlv1.RemoveHostResponse], error) {
	// The command reports a removed caller, and a replica that fails stops the server.
	hosts, _ := readLocal(ctx, s, (*catalog.Reader).ListHosts)
	command := &catalogv1.Command{Operation: &catalogv1.Command_RemoveHost{RemoveHost: request.Msg}}
	response, err := executeCall[controlv1.RemoveHostResponse](ctx, s, request.Header(), command)
	if err != nil {
		return nil, err
	}
	removedNames, listErr := readLocal(ctx, s, (*catalog.Reader).ListRemovedNames)
	for _, host := range hosts {
		if host.GetId() == request.Msg.GetHost() && listErr == nil && !slices.Contains(removedNames, host.GetName()) {
			response.Msg.Warnings = append(response.Msg.Warnings, fmt.Sprintf("the certificate %[1]q is still "+
				"accepted, because a live or newer host id uses it; `tine cluster remove-host %[1]s` rejects it",
				host.GetName()))
		}
	}
	return response, nil
}
