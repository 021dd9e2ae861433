package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/inject"
)

// stagedPackTimeout bounds the wait for the first checkpoint in an outage of the store.
const stagedPackTimeout = 30 * time.Second

// ErrStagedPacksRemain is in the error of a run after which a staged pack did not reach the store.
var ErrStagedPacksRemain = errors.New("staged packs have not reached the store")

// NewStagingSchedule injects the named ones of inject.ListStagingFaults in order, each once some pack is staged.
// The last name may also be that of the catalog's restore, whose backup then starts as the last outage ends.
func NewStagingSchedule(names ...string) Schedule {
	return func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 0))
		search := &leftoverSearch{cluster: cluster, timeout: stagedPackTimeout}
		faults := inject.ListStagingFaults(func() error { return search.retry(ctx, search.requireStagedPack) })
		for index, name := range names {
			if restore := inject.NewCatalogRestore(); name == restore.Name {
				return restoreCatalog(ctx, cluster, restore, seed)
			}
			fault, err := findFault(faults, name)
			if err != nil {
				return err
			}
			time.Sleep(hostFaultInterval)
			if err := cluster.Inject(fault, cluster.Servers[index%len(cluster.Servers)], random); err != nil {
				return err
			}
		}
		return nil
	}
}

func (s *leftoverSearch) requireStagedPack(ctx context.Context) error {
	status, err := s.getStatus(ctx)
	if status.Staging.PackCount == 0 {
		return errors.Join(errors.New("no pack was staged in the outage of the store"), err)
	}
	return nil
}

// recordFlush waits until no pack is staged. It records its error, and returns it too.
func (s *leftoverSearch) recordFlush(ctx context.Context) error {
	err := s.retry(ctx, func(ctx context.Context) error {
		status, err := s.getStatus(ctx)
		if status.Staging.PackCount > 0 {
			return fmt.Errorf("%d %w", status.Staging.PackCount, ErrStagedPacksRemain)
		}
		return err
	})
	return errors.Join(err, s.writer.Append(&history.Operation{Kind: history.Flush, Result: history.NewResult(err)}))
}
