package host

import (
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// queueMissingPacks does not block. The next renewal repeats a list that it drops.
func (d *daemon) queueMissingPacks(packs []*controlv1.Pack) {
	select {
	case d.missingPacks <- packs:
	default:
	}
}

// runMissingPackStaging gives the servers the cached copy of each staged pack that a recovery has lost, until ctx ends.
func (d *daemon) runMissingPackStaging(ctx context.Context) {
	for {
		select {
		case packs := <-d.missingPacks:
			for _, missing := range packs {
				d.stageCachedPack(ctx, contract.DecodePackID(missing.GetId()), uint32(missing.GetSize()))
			}
		case <-ctx.Done():
			return
		}
	}
}

func (d *daemon) stageCachedPack(ctx context.Context, id pack.ID, size uint32) {
	if data := d.retainer.ReadPack(id); data != nil {
		d.stageAgain(ctx, id, data)
		return
	}
	data, isHit := d.data.Disk.Read(pack.Extent{Pack: id, Length: size}, make([]byte, size))
	if isHit && len(data) == int(size) {
		d.stageAgain(ctx, id, data)
	}
}

func (d *daemon) stageAgain(ctx context.Context, id pack.ID, data []byte) {
	if _, err := d.staging.Stage(ctx, id, data, true); err != nil {
		d.logger.Warn("cannot stage a pack that the servers have lost", "pack", id.String(), "error", err)
	}
}
