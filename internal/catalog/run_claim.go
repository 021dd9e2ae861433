package catalog

import (
	"crypto/sha256"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

// GetRunClaimID returns the request id that a run uses before it starts its command. runID is that of its fork.
func GetRunClaimID(runID string) string { return fmt.Sprintf("run-%x", sha256.Sum256([]byte(runID))) }

// NewRunStartedError rejects the repetition of a run.
func NewRunStartedError(runID, workspaceName string) error {
	return errcode.AlreadyExists.Errorf(
		"an earlier run with request id %q has started the command: see `tine log %s`, or use a new request id",
		runID, workspaceName)
}

// checkRunUnstarted keeps the repetition of a run, which will be rejected, from taking the first one's expired lease.
func (r *Reader) checkRunUnstarted(request *controlv1.AcquireRequest) error {
	runID := request.GetUnstartedRunId()
	if runID != "" && getRow[catalogv1.Request](r, newRequestKey(GetRunClaimID(runID))).GetKind() != "" {
		return NewRunStartedError(runID, request.GetName())
	}
	return nil
}
