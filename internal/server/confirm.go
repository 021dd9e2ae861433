package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

func (s *server) Publish(
	ctx context.Context, request *connect.Request[controlv1.PublishRequest],
) (*connect.Response[controlv1.PublishResponse], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_Publish{Publish: request.Msg}}
	if request.Msg.GetStaging() != nil {
		command.ServerNames = s.staging.ListVoterNames()
	}
	response, err := executeCall[controlv1.PublishResponse](ctx, s, request.Header(), command)
	if err != nil {
		return nil, err
	}
	response.Msg.HasWaiter = s.staging.HasWaiter(request.Msg.GetWorkspaceId())
	return response, nil
}

func (s *server) RecordStored(
	ctx context.Context, request *connect.Request[controlv1.RecordStoredRequest],
) (*connect.Response[controlv1.RecordStoredResponse], error) {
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
	return response, nil
}

func (s *server) ConfirmPack(
	ctx context.Context, request *connect.Request[controlv1.ConfirmPackRequest],
) (*connect.Response[controlv1.ConfirmPackResponse], error) {
	id := contract.DecodePackID(request.Msg.GetId())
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

// confirmKey implements storeid.KeyChecker.
func (s *server) confirmKey(ctx context.Context, key string) error {
	if err := s.staging.ConfirmKey(ctx, key); err != nil {
		return fmt.Errorf("%w: %w", errStoreFailure, err)
	}
	return nil
}

// confirmedCatalog implements storeid.Catalog.
type confirmedCatalog struct{ server *server }

// GetPackRecord needs no read barrier: an orphan stays one, and only this leader's commands move a stored pack.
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
	record.Key, _ = catalog.LocatePack(c.server.config.Credentials.Identity().ClusterID, id, row)
	record.IsOrphan, err = reader.IsOrphan(id, view.Index)
	return record, err
}

func (c confirmedCatalog) IsGarbage(ctx context.Context, id pack.ID) (bool, error) {
	return c.server.collector.IsGarbage(ctx, id)
}
