package mount

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/readstat"
)

// copyUpCountTimeout keeps the removal of a mount from costing a walk of a large layer.
const copyUpCountTimeout = 250 * time.Millisecond

var sourceNames = [...]string{readstat.Disk: "disk_cache", readstat.Peer: "peer", readstat.Store: "store"}

// ConvertReads returns the API's form of totals.
func ConvertReads(totals [readstat.SourceCount]readstat.Total) (reads []*tinev1.SourceReads) {
	for source, total := range totals {
		reads = append(reads, &tinev1.SourceReads{
			Source: sourceNames[source], Count: uint64(total.ReadCount), Bytes: uint64(total.ByteCount),
			WaitSeconds: total.Wait.Seconds(),
		})
	}
	return reads
}

// measureUsage precedes the removal of m. It leaves out what it cannot find, since that must not stop the removal.
func measureUsage(ctx context.Context, m *Mount) *tinev1.MountUsage {
	usage := &tinev1.MountUsage{Reads: ConvertReads(m.reads.GetTotals())}
	if duration := m.openDuration.Load(); duration > 0 {
		usage.MountSeconds = new(time.Duration(duration).Seconds())
	}
	ctx, cancel := context.WithTimeout(ctx, copyUpCountTimeout)
	defer cancel()
	_ = m.runShared(ctx, func(ctx context.Context) error { // After an error the two fields stay absent.
		copyUps, err := m.layer.CountCopyUps(ctx)
		if err == nil {
			usage.CopyUpCount = new(uint64(copyUps.FileCount))
			usage.CopyUpBytes = new(uint64(copyUps.ByteCount))
		}
		return err
	})
	return usage
}
