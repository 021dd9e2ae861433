package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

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
	if err := s.confirmPublication(ctx, request.Header(), request.Msg); err != nil {
		return nil, newEarlyRejection(request.Header(), err)
	}
	request.Msg.UnconfirmedPacks = nil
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
	response.Msg.ArePacksConfirmed = true
	return response, nil
}

func (s *server) RecordStored(
	ctx context.Context, request *connect.Request[controlv1.RecordStoredRequest],
) (*connect.Response[controlv1.RecordStoredResponse], error) {
	unread := request.Msg.GetUnconfirmedPacks()
	if isEarlierRelease(request.Header()) {
		unread = request.Msg.GetPacks()
	}
	if err := s.confirmUploads(ctx, unread, nil); err != nil {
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

// publicationWaitTimeout is below the 5 s after which a host of release 0.2.0 abandons one try of a call.
const publicationWaitTimeout = 4 * time.Second

// isEarlierRelease reports whether a request is from a host of release 0.2.0 or earlier.
func isEarlierRelease(header http.Header) bool { return header.Get(control.CatalogVersionHeader) == "" }

// confirmPublication confirms the packs of an earlier release that are not staged. Such a host lists only some as
// unconfirmed: if the leader is slow, it takes its own store's reply for a confirmation.
func (s *server) confirmPublication(ctx context.Context, header http.Header, request *controlv1.PublishRequest) error {
	var others []pack.ID
	if isEarlierRelease(header) {
		isExempt := map[pack.ID]bool{}
		for _, id := range request.GetUnconfirmedPacks() {
			isExempt[catalog.DecodePackID(id)] = true
		}
		if request.GetStaging() != nil {
			isExempt[catalog.DecodePackID(request.GetStaging().GetId())] = true
		}
		for _, listed := range request.GetPacks() {
			if id := catalog.DecodePackID(listed.GetId()); !isExempt[id] {
				others = append(others, id)
			}
		}
	}
	return s.confirmUploads(ctx, request.GetUnconfirmedPacks(), others)
}

// confirmUploads precedes each command by which the catalog accepts a host's report of a PUT.
func (s *server) confirmUploads(ctx context.Context, unread []*controlv1.PackID, others []pack.ID) error {
	if len(unread) == 0 && len(others) == 0 {
		return nil
	}
	var unreadIDs []pack.ID
	for _, id := range unread {
		unreadIDs = append(unreadIDs, catalog.DecodePackID(id))
	}
	ctx, cancel := context.WithTimeout(ctx, publicationWaitTimeout)
	defer cancel()
	err := s.confirmer.CheckPublication(ctx, unreadIDs, others)
	if errors.Is(err, storeid.ErrCheckPending) {
		return fmt.Errorf("%w: %w", errOverloaded, err) // The host repeats such a call for up to a minute.
	}
	return err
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

// confirmKey implements storeid.KeyChecker.
func (s *server) confirmKey(ctx context.Context, key string) error {
	if err := s.staging.ConfirmKey(ctx, key); err != nil {
		return fmt.Errorf("%w: %w", errStoreFailure, err)
	}
	return nil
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
