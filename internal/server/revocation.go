package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A revocation has a row in the catalog, which gateways read, and a record in the store, which outlasts the catalog.
//
//  1. The row comes first, so an outage of the store does not delay the rejection of the token.
//  2. RevokeToken succeeds only once the record exists.
//  3. Restore and Recover apply every record before the new catalog serves a call. Only Recover proceeds if the
//     store fails.
//  4. The leader copies what either side lacks, which completes 2 and 3 after an outage. Neither set ever shrinks.

func newRevocation(tokenID string) *catalogv1.Command {
	request := &controlv1.RevokeTokenRequest{TokenId: tokenID}
	return &catalogv1.Command{
		Time: time.Now().UnixNano(), Operation: &catalogv1.Command_RevokeToken{RevokeToken: request},
	}
}

func (s *server) RevokeToken(
	ctx context.Context, request *connect.Request[controlv1.RevokeTokenRequest],
) (*connect.Response[controlv1.RevokeTokenResponse], error) {
	tokenID := request.Msg.GetTokenId()
	response, err := executeCall[controlv1.RevokeTokenResponse](ctx, s, request.Header(), newRevocation(tokenID))
	if err != nil {
		return nil, err
	}
	s.config.Logger.Info("revoked a token", "token_id", tokenID, "caller", getIdentity(ctx).Name)
	propagationTime := time.Now().Add(control.RevocationDelay)
	recordCtx, cancel := context.WithTimeout(ctx, removalRecordTimeout)
	defer cancel()
	if err := s.getBackups().RecordRevokedToken(recordCtx, tokenID); err != nil {
		return nil, errcode.OutcomeUnknown.Errorf("token %s is revoked, but a restore of the catalog would undo that "+
			"until the store has its record; repeat the call: %w: %s", tokenID, errStoreFailure, err.Error())
	}
	if !tick.Sleep(ctx, time.Until(propagationTime)) {
		return nil, errcode.OutcomeUnknown.Errorf(
			"token %s is revoked, but a gateway may not know that yet; repeat the call", tokenID)
	}
	return response, nil
}

// runRevocationRecording gives the store and the catalog the same revocations, whenever the catalog has gained one.
func (s *server) runRevocationRecording(ctx context.Context) {
	var syncedVersion *uint64
	for isRunning := true; isRunning; isRunning = tick.Sleep(ctx, removalRecordInterval) {
		s.retryTask(ctx, "record revoked tokens", func() error {
			cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
			if err != nil || (syncedVersion != nil && *syncedVersion == cluster.GetRevocationVersion()) {
				return err
			}
			if err = s.syncRevocations(ctx); err == nil {
				syncedVersion = new(cluster.GetRevocationVersion())
			}
			return err
		})
	}
}

func (s *server) syncRevocations(ctx context.Context) error {
	tokenIDs, err := readLocal(ctx, s, (*catalog.Reader).ListRevokedTokenIDs)
	if err != nil {
		return err
	}
	recorded, err := s.getBackups().ListRevokedTokens(ctx)
	if err != nil {
		return err
	}
	var unrecordedIDs []string
	for _, id := range tokenIDs {
		if !recorded[id] {
			unrecordedIDs = append(unrecordedIDs, id)
		}
		delete(recorded, id)
	}
	// The catalog comes first, since a full store accepts no record.
	for id := range recorded {
		if _, err := s.proposeCommand(ctx, 0, newRevocation(id)); err != nil {
			return err
		}
	}
	for _, id := range unrecordedIDs {
		if err := s.getBackups().RecordRevokedToken(ctx, id); err != nil {
			return err
		}
	}
	return nil
}
