package catalog

import (
	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// checkRunUnstarted keeps the repetition of a run, which will be rejected, from taking the first one's expired lease.
func (r *Reader) checkRunUnstarted(request *controlv1.AcquireRequest) error {
	runID := request.GetUnstartedRunId()
	if runID != "" && getRow[catalogv1.Request](r, newRequestKey(naming.GetRunClaimID(runID))).GetKind() != "" {
		return contract.NewRunStartedError(runID, request.GetName())
	}
	return nil
}
