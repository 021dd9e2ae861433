package history

import (
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// IsRestoreReason reports whether message has a reason for which a restored catalog fences a mount.
func IsRestoreReason(message string) bool {
	return strings.Contains(message, "no record of this mount") || strings.Contains(message, "the catalog was restored")
}

// NewResult converts a daemon's reply. It skips nil checkpoints.
func NewResult(err error, checkpoints ...*tinev1.Checkpoint) *Result {
	if err != nil {
		return &Result{Code: errcode.Classify(err), Message: err.Error()}
	}
	result := &Result{}
	for _, c := range checkpoints {
		if c.GetWorkspace() != "" {
			result.IsStaged = result.IsStaged || c.GetStaged()
			result.Checkpoints = append(result.Checkpoints, Checkpoint{
				Workspace: c.GetWorkspace(),
				Sequence:  c.GetSequence(),
				Epoch:     c.GetEpoch(),
				Digest:    c.GetDigest(),
				Message:   c.GetMessage(),
			})
		}
	}
	return result
}

// NewFileResult converts the outcome of a file operation.
func NewFileResult(err error) *Result {
	if err != nil {
		return &Result{Code: FileError, Message: err.Error()}
	}
	return &Result{}
}
