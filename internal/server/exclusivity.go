package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// restoreCheckInterval bounds how long a catalog serves after another has recorded its restore.
	restoreCheckInterval = 5 * time.Second
	// firstRestoreCheckTimeout is how long after the server's start a call waits for the first check.
	firstRestoreCheckTimeout = time.Second
)

// exclusivity keeps a cluster to one catalog. A mistake with `cluster bootstrap`, `restore` or `recover`, or an old
// disk, makes a second one, to which the first one's packs are orphans. A server that has evidence of that serves no
// call and runs no leader task until it is restarted.
type exclusivity struct {
	// lifetime ends with the evidence as its cause.
	lifetime context.Context //nolint:containedctx // It is a broadcast of one error, not a request's scope.
	end      context.CancelCauseFunc
	// firstCheckDone is closed once the store has been asked for its restores.
	firstCheckDone chan struct{}
	// isRestoreRecorded is set once the store is known to need no record of this catalog.
	isRestoreRecorded atomic.Bool
	// isStoreClaimed is set once ensureStoreClaimed has succeeded.
	isStoreClaimed atomic.Bool
	// claimServedCount counts the requests of claimStore that the store has served.
	claimServedCount atomic.Uint64
	// syncedRemovalTimes holds the rejected ids at the last syncRemovedIDs, or is nil.
	syncedRemovalTimes atomic.Pointer[map[string]int64]
}

func newExclusivity() *exclusivity {
	e := &exclusivity{firstCheckDone: make(chan struct{})}
	e.lifetime, e.end = context.WithCancelCause(context.Background())
	return e
}

// getRejection returns why this server's catalog must not serve, or nil.
func (e *exclusivity) getRejection() error { return context.Cause(e.lifetime) }

// stopServing ends the exclusivity, and returns the error of every further call.
func (s *server) stopServing(reason string) error {
	err := errcode.Unavailable.Errorf("server %q does not serve: %s", s.config.Credentials.Identity().Name, reason)
	if s.exclusivity.getRejection() == nil {
		s.config.Logger.Error("this server's catalog is not the cluster's newest", "error", err)
	}
	s.exclusivity.end(err)
	return s.exclusivity.getRejection()
}

// checkCatalogVersion rejects a call whose client has seen a newer catalog than this leader's, as header says.
func (s *server) checkCatalogVersion(ctx context.Context, header http.Header) error {
	if remaining := firstRestoreCheckTimeout - time.Since(s.startedAt); remaining > 0 {
		select {
		case <-s.exclusivity.firstCheckDone:
		case <-time.After(remaining):
		}
	}
	seen := control.ReadCatalogVersion(header)
	own, err := s.node.GetVersion()
	if err == nil && own.CommandIndex < seen.CommandIndex {
		// This server may have been deposed.
		if _, err := s.node.ReadBarrier(ctx); err != nil {
			return err
		}
		own, err = s.node.GetVersion()
	}
	if err != nil || own.CommandIndex >= seen.CommandIndex || failpoint.Enabled("skip-rejoin-check") {
		return cmp.Or(err, s.exclusivity.getRejection())
	}
	if own.Generation != seen.Generation {
		// The other catalog may use a copy of the store, so only this client is rejected.
		return errcode.Unavailable.Errorf("%w: the client has seen command %d of generation %d, and this leader has "+
			"command %d of generation %d; start the servers of the newer one", errOtherCatalog,
			seen.CommandIndex, seen.Generation, own.CommandIndex, own.Generation)
	}
	return s.stopServing(fmt.Sprintf("its catalog ends at command %d, and %q has seen command %d, so its disk is old; "+
		"start the servers on their current disks, or else use `tine cluster recover` or `tine cluster restore`",
		own.CommandIndex, getIdentity(ctx).Name, seen.CommandIndex))
}

var errOtherCatalog = errors.New("the catalog was restored or recovered on other servers")

// isWrongCatalog reports whether the client of a call that failed with err must look for another leader.
func (s *server) isWrongCatalog(err error) bool {
	return errors.Is(err, errOtherCatalog) || s.exclusivity.getRejection() != nil
}

// checkRestores stops the service if the store records a later restore or recovery than this catalog's.
// On a leader it also records this catalog's, which stops every earlier one.
func (s *server) checkRestores(ctx context.Context) error {
	version, err := s.node.GetVersion()
	if err != nil || version.Generation == 0 {
		return err
	}
	cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return err
	}
	var own backup.Restore
	if cluster.GetFenceIndex() != 0 {
		own = backup.Restore{CommandIndex: cluster.GetFenceIndex(), Generation: version.Generation}
	}
	last, err := s.getBackups().FindOwner(ctx)
	if err == nil && last.Compare(own) > 0 { // One wrong digit in a listing must not stop the service.
		last, err = s.getBackups().FindOwner(store.WithConfirmedListing(ctx))
	}
	if err != nil {
		return err
	}
	if last.Compare(own) > 0 {
		return s.stopServing(fmt.Sprintf("the store records a restore or recovery at command %d, and its catalog "+
			"began at command %d. If the newer catalog is abandoned and has never collected, delete the objects %s* "+
			"and restart the servers. Only if it is in service, join it on an empty data directory",
			last.CommandIndex, own.CommandIndex, s.getBackups().GetRecordPrefix(last)))
	}
	if last != own {
		if leadership, _ := s.node.GetLeadership(); !leadership.IsLeader {
			return &consensus.NotLeaderError{Leader: leadership.Leader}
		}
		if err := s.recordRestore(ctx, own); err != nil {
			return fmt.Errorf("record the catalog's restore, which must precede each audit and deletion; "+
				"if the store is full, delete its oldest backups by hand: %w", err)
		}
	}
	s.exclusivity.isRestoreRecorded.Store(true)
	return s.exclusivity.getRejection()
}

// recordRestore makes room in a full store, if that has a reserve.
func (s *server) recordRestore(ctx context.Context, own backup.Restore) error {
	err := s.getBackups().RecordRestore(ctx, own)
	if !errors.Is(err, errcode.NoSpace) {
		return err
	}
	// This store bypasses guardDeletion, which needs the record.
	unguarded := s.getBackups()
	unguarded.Store = s.config.Store
	if deleteErr := unguarded.DeleteReserves(ctx); deleteErr != nil {
		return errors.Join(err, deleteErr)
	}
	return s.getBackups().RecordRestore(ctx, own)
}

// runRestoreChecks checks at the start, and then whenever this server leads or may be about to.
func (s *server) runRestoreChecks(ctx context.Context) {
	// An outage of the store stops no call. Every deletion makes its own check.
	_ = s.checkRestores(ctx)
	close(s.exclusivity.firstCheckDone)
	for tick.Sleep(ctx, restoreCheckInterval) {
		if leadership, _ := s.node.GetLeadership(); leadership.IsLeader || leadership.Leader.Name == "" {
			_ = s.checkRestores(ctx)
		}
	}
}

// ensureRestoreRecorded returns nil once no earlier catalog can start a deletion.
func (s *server) ensureRestoreRecorded(ctx context.Context) error {
	cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil || cluster.GetFenceIndex() == 0 || s.exclusivity.isRestoreRecorded.Load() {
		return err
	}
	return s.checkRestores(ctx)
}

// guardDeletion is a store.Interceptor that lets only the newest catalog delete packs and backups.
func (s *server) guardDeletion(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
	clusterID := s.config.Credentials.Identity().ClusterID
	if operation == store.OperationDelete && !strings.HasPrefix(key, clusterID+"/probes/") {
		if err := s.checkRestores(ctx); err != nil {
			return err
		}
		if holdsPacks(clusterID, key) {
			if err := s.ensureStoreClaimed(ctx); err != nil {
				return err
			}
		}
	}
	return proceed()
}

// checkStoreIsUnused stops the service of a catalog that has no marker and needs no pack, if the store has the packs or
// the backups of another catalog.
func (s *server) checkStoreIsUnused(ctx context.Context) error {
	ctx = store.WithConfirmedListing(ctx)
	evidence, err := s.findForeignPack(ctx)
	if err == nil && evidence == "" {
		evidence, err = s.findForeignBackup(ctx)
	}
	if err != nil || evidence == "" {
		return err
	}
	// A deposed leader may have found what its successor has written.
	if cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster); err != nil || cluster.GetStoreId() != "" {
		return cmp.Or(err, errcode.Unavailable.Errorf("another leader has marked the store"))
	}
	return s.stopServing("its catalog is new, and the store has this cluster's " + evidence + "; stop all servers, " +
		"empty their data directories and run `tine cluster restore` on one, or start over with `tine cluster init`")
}

func (s *server) findForeignPack(ctx context.Context) (description string, err error) {
	clusterID := s.config.Credentials.Identity().ClusterID
	// A catalog without a marker has written no bundle.
	for object, err := range s.config.Store.List(ctx, pack.GetBundleKeyPrefix(clusterID), "") {
		if err != nil || holdsPacks(clusterID, object.Key) {
			return "bundle " + object.Key, err
		}
	}
	for object, err := range s.config.Store.List(ctx, pack.GetKeyPrefix(clusterID), "") {
		if err != nil {
			return "", err
		}
		id, _, err := pack.ParseNumberedKey(clusterID, object.Key)
		if err != nil {
			continue
		}
		row, err := readLocal(ctx, s, func(reader *catalog.Reader) (*catalogv1.Pack, error) {
			return reader.GetPack(id)
		})
		if row == nil {
			return "pack " + object.Key, err
		}
	}
	return "", nil
}

func (s *server) findForeignBackup(ctx context.Context) (description string, err error) {
	manifest, err := s.config.getBackups().ReadManifest(ctx, "")
	if errors.Is(err, errcode.NotFound) {
		return "", nil
	}
	// A backup with no marker is of release 0.1.0, as this catalog may be.
	if err != nil || manifest.StoreID == "" {
		return "", err
	}
	return "backup " + manifest.Name, nil
}
