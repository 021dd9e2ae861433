package host

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// maxConcurrentRestages keeps the packs in memory to 128 MiB.
const maxConcurrentRestages = 8

// queueMissingPacks does not block. A later renewal repeats the packs of a list that it drops.
func (d *daemon) queueMissingPacks(packs []*controlv1.Pack) {
	select {
	case d.missingPacks <- packs:
	default:
	}
}

// runMissingPackStaging gives the servers this host's copy of each staged pack that they lack after a recovery, or
// reports that there is none, until ctx ends.
func (d *daemon) runMissingPackStaging(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRestages)
	for {
		select {
		case packs := <-d.missingPacks:
			for _, missing := range packs {
				group.Go(func() error {
					d.supplyPack(ctx, missing)
					return nil
				})
			}
			_ = group.Wait() // No function of the group fails.
		case <-ctx.Done():
			return
		}
	}
}

func (d *daemon) supplyPack(ctx context.Context, missing *controlv1.Pack) {
	id := contract.DecodePackID(missing.GetId())
	isIntact := func(data []byte) bool {
		return uint64(len(data)) == missing.GetSize() && pack.ComputeChecksum(data) == missing.GetCrc32C()
	}
	data := d.retainer.ReadPack(id)
	if !isIntact(data) {
		extent := pack.Extent{Pack: id, Length: uint32(missing.GetSize())}
		data, _ = d.data.Disk.Read(extent, make([]byte, extent.Length))
	}
	if !isIntact(data) {
		d.keeper.ReportAbsentPack(missing.GetId())
		return
	}
	d.stageAgain(ctx, id, data)
}

func (d *daemon) stageAgain(ctx context.Context, id pack.ID, data []byte) {
	if _, err := d.staging.Stage(ctx, id, data, true); err != nil {
		d.logger.Warn("cannot stage a pack that the servers have lost", "pack", id.String(), "error", err)
	}
}
