package manager

import (
	"cmp"
	"context"

	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// recordStuckPacks makes one pass over the packs that have no key number left. Release 0.2.0 used the numbers up with
// PUTs that succeeded, so one of those keys may hold the pack.
func (m *Manager) recordStuckPacks(ctx context.Context) (failure error) {
	for nextIndex := uint64(0); len(*m.stuckRefs.Load()) > 0 && ctx.Err() == nil; {
		rows, lastIndex, err := m.listPage(nextIndex)
		for _, staged := range rows {
			failure = cmp.Or(failure, m.recordIfStuck(ctx, staged))
		}
		if len(rows) < pageSize || err != nil {
			return cmp.Or(err, failure)
		}
		nextIndex = lastIndex + 1
	}
	return failure
}

// recordIfStuck records the oldest key from which it can read back a pack that has no key number left.
func (m *Manager) recordIfStuck(ctx context.Context, staged *catalogv1.StagedPack) error {
	id := contract.DecodePackID(staged.GetId())
	var row *catalogv1.Pack
	var canFlush bool
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) (err error) {
		row, _ = reader.GetPack(id) // The next query returns this error too.
		_, canFlush, err = reader.CountFlushes(staged)
		return err
	})
	if canFlush || err != nil {
		return err
	}
	data, err := m.readStaged(ctx, staged)
	if err != nil {
		return err
	}
	for _, number := range row.GetFlushNumbers() {
		key := id.GetNumberedKey(m.config.ClusterID, number)
		err = m.config.Store.ReadBack(ctx, key, data)
		if err == nil {
			err = m.ConfirmKey(ctx, key)
		}
		if err == nil {
			stored := &catalogv1.StoredPack{Id: staged.GetId(), KeyNumber: number}
			return m.recordStored(ctx, &catalogv1.RecordStored{Packs: []*catalogv1.StoredPack{stored}})
		}
	}
	return err
}
