package manager

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// rescanInterval is the least time between two passes over all staged packs, which fetch corrupt copies again.
const rescanInterval = 10 * time.Second

// fetcher is the state of the goroutine that advances completeIndex.
type fetcher struct {
	*Manager
	rescannedAt time.Time
	// corruptCount is that of the log at rescannedAt.
	corruptCount uint64
}

// startRescan reports whether the next pass must cover all packs, because the log has dropped a corrupt copy.
func (f *fetcher) startRescan() bool {
	if f.log == nil || time.Since(f.rescannedAt) <= rescanInterval {
		return false
	}
	corruptCount := f.log.GetUsage().CorruptCount
	if corruptCount == f.corruptCount {
		return false
	}
	f.corruptCount = corruptCount
	f.rescannedAt = time.Now()
	return true
}

// fetchMissing makes one pass over the staged packs, and continues past those that it cannot get.
func (f *fetcher) fetchMissing(ctx context.Context) error {
	// Until the replica has applied this process's registration, it may list packs that were stored long ago.
	registration := catalog.FindRegistration(f.state.Load().registry, f.config.ServerName)
	if incarnation := f.incarnation.Load(); incarnation == 0 || registration.GetIncarnation() < incarnation {
		return nil
	}
	nextIndex := f.completeIndex.Load() + 1
	if f.startRescan() {
		nextIndex = 0
	}
	var failure error
	var missingCount uint64
	for isComplete := true; ctx.Err() == nil; {
		rows, lastIndex, err := f.listPage(nextIndex)
		if err != nil {
			return err
		}
		due := f.getSchedule()
		isLastPage := len(rows) < pageSize || !f.isRepairTarget(rows[len(rows)-1], due)
		failure = cmp.Or(failure, f.fetchPage(ctx, rows, due))
		nextIndex = lastIndex + 1
		absent := slices.DeleteFunc(rows, f.hasCopy)
		if len(absent) > 0 {
			lastIndex = absent[0].GetIndex() - 1
		}
		if isComplete {
			f.completeIndex.Store(lastIndex)
		}
		isComplete = isComplete && len(absent) == 0
		for _, staged := range absent {
			if f.isRepairTarget(staged, due) {
				missingCount++
			}
		}
		if isLastPage {
			break
		}
	}
	f.missingCount.Store(missingCount)
	return failure
}

func (m *Manager) isRepairTarget(staged *catalogv1.StagedPack, due schedule) bool {
	return staged.GetIndex() < m.incarnation.Load() || due.isOverdue(staged)
}

func (m *Manager) hasCopy(staged *catalogv1.StagedPack) bool {
	return failpoint.Enabled("skip-staging-repair") ||
		(m.log != nil && m.log.Has(contract.DecodePackID(staged.GetId())))
}

func (m *Manager) fetchPage(ctx context.Context, rows []*catalogv1.StagedPack, due schedule) error {
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentRequests)
	for _, staged := range rows {
		if m.log == nil || !m.isRepairTarget(staged, due) || m.hasCopy(staged) {
			continue
		}
		fetches.Go(func() error {
			_, err := m.fetchCopy(ctx, staged, m.readForRepair)
			return err
		})
	}
	return fetches.Wait()
}

// fetchCopy calls read within the bounds on fetches, and keeps the copy. If only that fails, it returns data too.
// It may return neither data nor an error if the pack is no longer staged.
func (m *Manager) fetchCopy(
	ctx context.Context, staged *catalogv1.StagedPack,
	read func(context.Context, *catalogv1.StagedPack) ([]byte, error),
) (data []byte, err error) {
	fetch := func(ctx context.Context) (_ []byte, err error) {
		// The wait for the link may be long. The servers drop a pack that is stored meanwhile, and the read of a failed
		// store would then delay the fetches behind this one.
		if err := m.checkStaged(staged); err != nil {
			return nil, err
		}
		data, err = read(ctx, staged)
		return data, err
	}
	if m.log == nil || m.hasCopy(staged) {
		data, err = read(ctx, staged)
	} else {
		id := contract.DecodePackID(staged.GetId())
		err = m.service.FetchPack(ctx, id, int(staged.GetSize()), staged.GetCrc32C(), fetch)
	}
	if errors.Is(err, errNotStaged) {
		return nil, nil
	}
	return data, err
}

var errNotStaged = errors.New("the pack is no longer staged")

func (m *Manager) checkStaged(staged *catalogv1.StagedPack) error {
	return m.readCatalog(func(reader *catalog.Reader, _ uint64) error {
		row, err := reader.GetPack(contract.DecodePackID(staged.GetId()))
		if err == nil && row.GetStagedIndex() == 0 {
			return errNotStaged
		}
		return err
	})
}
