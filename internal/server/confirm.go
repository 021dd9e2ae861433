package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/storeid"
)

func (s *server) Publish(
	ctx context.Context, request *connect.Request[controlv1.PublishRequest],
) (*connect.Response[controlv1.PublishResponse], error) {
	err := s.confirmUploads(ctx, request.Msg.GetUnconfirmedPacks())
	request.Msg.UnconfirmedPacks = nil
	// A host of release 0.2.0 cannot wait for a slow store here. It keeps its copies of unconfirmed packs instead.
	areConfirmed := err == nil
	if err != nil && s.confirmer.IsStrict() {
		return nil, newEarlyRejection(request.Header(), err)
	}
	// Only the catalog can reject a call of which an earlier try may still commit.
	if request.Msg.GetKeepsForkable() && request.Header().Get(control.InDoubtHeader) == "" &&
		s.forkCounts.isResident(request.Msg.GetWorkspaceId()) {
		return nil, errcode.Busy.Errorf("the workspace is forked often, so its checkpoints must wait for the store")
	}
	request.Msg.KeepsForkable = false
	command := &catalogv1.Command{Operation: &catalogv1.Command_Publish{Publish: request.Msg}}
	if request.Msg.GetStaging() != nil {
		command.ServerNames = s.staging.ListVoterNames()
	}
	response, err := executeCall[controlv1.PublishResponse](ctx, s, request.Header(), command)
	if err != nil {
		return nil, err
	}
	response.Msg.HasWaiter = s.staging.HasWaiter(request.Msg.GetWorkspaceId())
	response.Msg.ArePacksConfirmed = areConfirmed
	return response, nil
}

func (s *server) RecordStored(
	ctx context.Context, request *connect.Request[controlv1.RecordStoredRequest],
) (*connect.Response[controlv1.RecordStoredResponse], error) {
	if err := s.confirmUploads(ctx, request.Msg.GetUnconfirmedPacks()); err != nil {
		return nil, newEarlyRejection(request.Header(), err)
	}
	record := &catalogv1.RecordStored{}
	for _, id := range request.Msg.GetPacks() {
		record.Packs = append(record.Packs, &catalogv1.StoredPack{Id: id})
	}
	command := &catalogv1.Command{Operation: &catalogv1.Command_RecordStored{RecordStored: record}}
	response, err := executeCall[controlv1.RecordStoredResponse](ctx, s, request.Header(), command)
	if err != nil {
		return nil, err
	}
	s.staging.NotifyStored()
	response.Msg.ArePacksConfirmed = true
	return response, nil
}

// confirmUploads precedes each command by which the catalog accepts a host's report of a PUT.
func (s *server) confirmUploads(ctx context.Context, unconfirmed []*controlv1.PackID) error {
	var ids []pack.ID
	for _, id := range unconfirmed {
		ids = append(ids, catalog.DecodePackID(id))
	}
	return s.confirmer.CheckPublication(ctx, ids)
}

func (s *server) ConfirmPack(
	ctx context.Context, request *connect.Request[controlv1.ConfirmPackRequest],
) (*connect.Response[controlv1.ConfirmPackResponse], error) {
	id := catalog.DecodePackID(request.Msg.GetId())
	var state controlv1.PackState
	var err error
	switch {
	case request.Msg.GetIsReadMiss():
		state, err = s.confirmer.CheckReadMiss(ctx, id)
	case request.Msg.GetIsReadBack():
		state, err = s.confirmer.ConfirmReadBack(ctx, id)
		if errors.Is(err, errStoreFailure) || errors.Is(err, storeid.ErrWrongStore) {
			// For the host that is an outage, whatever its class: the host's own settings may be right.
			err = errcode.Unavailable.Errorf("%w for the leader: %s", errStoreFailure, err.Error())
		}
	default:
		state, err = s.confirmer.ConfirmPack(ctx, id, request.Msg.GetData())
	}
	return connect.NewResponse(&controlv1.ConfirmPackResponse{State: state}), err
}

// confirmedCatalog implements storeid.Catalog.
type confirmedCatalog struct{ server *server }

// GetPackRecord needs no read barrier: an orphan stays one, and a stored pack keeps its key number.
func (c confirmedCatalog) GetPackRecord(ctx context.Context, id pack.ID) (record storeid.PackRecord, err error) {
	view, err := c.server.node.OpenView()
	if err != nil {
		return record, errcode.Unavailable.Errorf("open the catalog: %w", err)
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	reader := catalog.NewReader(view)
	if err := reader.CheckCaller(getHostName(ctx)); err != nil {
		return record, err
	}
	row, err := reader.GetPack(id)
	if err != nil {
		return record, err
	}
	record.IsStored = row != nil && row.GetStagedIndex() == 0
	record.KeyNumber = row.GetKeyNumber()
	record.IsOrphan, err = reader.IsOrphan(id, view.Index)
	return record, err
}

func (c confirmedCatalog) IsGarbage(ctx context.Context, id pack.ID) (bool, error) {
	return c.server.collector.IsGarbage(ctx, id)
}
