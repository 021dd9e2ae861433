package server

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/store"
)

func (s *server) ClaimStore(
	ctx context.Context, request *connect.Request[controlv1.ClaimStoreRequest],
) (*connect.Response[controlv1.ClaimStoreResponse], error) {
	err := s.checkCaller(ctx)
	if err == nil && !request.Msg.GetOnlyProgress() {
		err = s.ensureStoreClaimed(ctx)
	}
	return connect.NewResponse(&controlv1.ClaimStoreResponse{ServedCount: s.exclusivity.claimServedCount.Load()}), err
}

// ensureStoreClaimed precedes a publication, a backup and a deletion. It stops the service of a new catalog if another
// one has claimed the store. Each writes its claim and then lists, so at most one of two passes.
func (s *server) ensureStoreClaimed(ctx context.Context) error {
	if s.exclusivity.isStoreClaimed.Load() {
		return nil
	}
	cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil || cluster.GetStoreId() == "" { // Nothing is written to a store with no marker.
		return err
	}
	// A catalog with packs has passed, or checkStoreIsUnused has kept others away. A restored one has its own record.
	if cluster.GetPackCount() == 0 && cluster.GetFenceIndex() == 0 {
		s.store.SetStoreID(cluster.GetStoreId()) // followStoreID may lag.
		if err := s.claimStore(ctx); err != nil {
			return err
		}
	}
	s.exclusivity.isStoreClaimed.Store(true)
	return nil
}

func (s *server) claimStore(ctx context.Context) error {
	ctx = store.WithTrace(ctx, func(event store.Event) {
		if event == store.EventServed {
			s.exclusivity.claimServedCount.Add(1)
		}
	})
	backups := s.getBackups()
	isClaimed, foreignKey, err := backups.FindClaims(ctx)
	if err == nil && !isClaimed && foreignKey == "" {
		var key string
		key, err = backups.RecordClaim(ctx)
		if err == nil {
			_, foreignKey, err = backups.FindClaims(ctx)
		}
		if foreignKey != "" {
			_ = s.config.Store.Delete(ctx, []string{key}) // If it stays, the other catalog's error names it.
		}
	}
	if err != nil || foreignKey == "" {
		return err
	}
	return s.stopServing(fmt.Sprintf("its catalog is new, and another catalog of this cluster has claimed the store. "+
		"If that one is in service, join it on an empty data directory. If it is gone and had no workspace that "+
		"you need, delete the object %q and restart the servers", foreignKey))
}
