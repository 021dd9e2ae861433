package mount

import (
	"context"

	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

// saveUnchanged ends an attempt whose capture has no change. Labels get a checkpoint of their own, with the head's
// snapshot, because the head's may belong to an earlier call.
func saveUnchanged(
	ctx context.Context, c *call.Call, m *Mount, attempt lease.Attempt, capture *layer.Capture, options saveOptions,
) (checkpoint.Outcome, error) {
	if len(options.labels) == 0 {
		return checkpoint.ConfirmHead(ctx, c, m.lease, options.requestID)
	}
	syncLayer := prepareSync(m.layer, &attempt, capture)
	result, err := m.manager.Publisher.Publish(ctx, &checkpoint.Publication{
		Call: c, Lease: m.lease, Attempt: attempt, RequestID: options.requestID, Message: options.message,
		Labels: options.labels, RepeatsHead: true, GetMountPath: m.record.GetJobPath,
		CheckoutCommit: attempt.Head.GetCheckoutCommit(),
		SyncLocalState: syncLayer,
	})
	if err == nil && !result.IsReplayed {
		m.baselineMutex.Lock()
		defer m.baselineMutex.Unlock()
		m.baseline = result.Checkpoint
	}
	return result, err
}
