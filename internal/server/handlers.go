package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// The handlers in this file are one command or one query of the catalog.

func (s *server) Fork(
	ctx context.Context, request *connect.Request[controlv1.ForkRequest],
) (*connect.Response[controlv1.ForkResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_Fork{Fork: request.Msg}}
	response, err := executeCall[controlv1.ForkResponse](ctx, s, request.Header(), command)
	if err == nil && request.Msg.GetCopiesStaged() && request.Msg.GetMount() != nil {
		response.Msg.NeededPacks = s.staging.ListNeededPacks(response.Msg.GetWorkspace().GetHead())
	}
	return response, err
}

func (s *server) Acquire(
	ctx context.Context, request *connect.Request[controlv1.AcquireRequest],
) (*connect.Response[controlv1.AcquireResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_Acquire{Acquire: request.Msg}}
	response, err := executeCall[controlv1.AcquireResponse](ctx, s, request.Header(), command)
	if err == nil && request.Msg.GetCopiesStaged() {
		response.Msg.NeededPacks = s.staging.ListNeededPacks(response.Msg.GetWorkspace().GetHead())
	}
	return response, err
}

func (s *server) Pin(
	ctx context.Context, request *connect.Request[controlv1.PinRequest],
) (*connect.Response[controlv1.PinResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_Pin{Pin: request.Msg}}
	response, err := executeCall[controlv1.PinResponse](ctx, s, request.Header(), command)
	if err == nil && request.Msg.GetCopiesStaged() {
		response.Msg.NeededPacks = s.staging.ListNeededPacks(response.Msg.GetCheckpoint())
	}
	return response, err
}

func (s *server) Activate(
	ctx context.Context, request *connect.Request[controlv1.ActivateRequest],
) (*connect.Response[controlv1.ActivateResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_Activate{Activate: request.Msg}}
	return executeCall[controlv1.ActivateResponse](ctx, s, request.Header(), command)
}

func (s *server) Release(
	ctx context.Context, request *connect.Request[controlv1.ReleaseRequest],
) (*connect.Response[controlv1.ReleaseResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_Release{Release: request.Msg}}
	return executeCall[controlv1.ReleaseResponse](ctx, s, request.Header(), command)
}

func (s *server) RetainHead(
	ctx context.Context, request *connect.Request[controlv1.RetainHeadRequest],
) (*connect.Response[controlv1.RetainHeadResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_RetainHead{RetainHead: request.Msg}}
	return executeCall[controlv1.RetainHeadResponse](ctx, s, request.Header(), command)
}

func (s *server) DeleteWorkspace(
	ctx context.Context, request *connect.Request[controlv1.DeleteWorkspaceRequest],
) (*connect.Response[controlv1.DeleteWorkspaceResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_DeleteWorkspace{DeleteWorkspace: request.Msg}}
	return executeCall[controlv1.DeleteWorkspaceResponse](ctx, s, request.Header(), command)
}

func (s *server) SetOptions(
	ctx context.Context, request *connect.Request[controlv1.SetOptionsRequest],
) (*connect.Response[controlv1.SetOptionsResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_SetOptions{SetOptions: request.Msg}}
	return executeCall[controlv1.SetOptionsResponse](ctx, s, request.Header(), command)
}

func (s *server) SetCollection(
	ctx context.Context, request *connect.Request[controlv1.SetCollectionRequest],
) (*connect.Response[controlv1.SetCollectionResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_SetCollection{SetCollection: request.Msg}}
	response, err := executeCall[controlv1.SetCollectionResponse](ctx, s, request.Header(), command)
	if err != nil || !request.Msg.GetSuspended() {
		return response, err
	}
	return response, s.collector.StopCycle(ctx)
}

func (s *server) LookupRequest(
	ctx context.Context, request *connect.Request[controlv1.LookupRequestRequest],
) (*connect.Response[controlv1.LookupRequestResponse], error) {
	return serveQuery(ctx, s, request, (*catalog.Reader).LookupRequest)
}

func (s *server) Resolve(
	ctx context.Context, request *connect.Request[controlv1.ResolveRequest],
) (*connect.Response[controlv1.ResolveResponse], error) {
	return serveQuery(ctx, s, request, (*catalog.Reader).Resolve)
}

func (s *server) ConfirmLease(
	ctx context.Context, request *connect.Request[controlv1.ConfirmLeaseRequest],
) (*connect.Response[controlv1.ConfirmLeaseResponse], error) {
	response, err := readLatest(ctx, s, func(reader *catalog.Reader) (*controlv1.ConfirmLeaseResponse, error) {
		return reader.ConfirmLease(request.Msg, getHostName(ctx))
	})
	if err != nil {
		return nil, err
	}
	if request.Msg.GetRequestId() != "" && !response.GetReplayed() {
		err = s.confirmAutosave(ctx, response.GetCheckpoint())
	}
	return connect.NewResponse(response), err
}

func (s *server) ConfirmCheckpoint(
	ctx context.Context, request *connect.Request[controlv1.ConfirmCheckpointRequest],
) (*connect.Response[controlv1.ConfirmCheckpointResponse], error) {
	if err := waitForAudits(ctx, s, request.Msg, (*catalog.Reader).ListAuditsToConfirm); err != nil {
		return nil, err
	}
	return serveQuery(ctx, s, request, (*catalog.Reader).ConfirmCheckpoint)
}
