package naming

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/google/uuid"
)

const uuidLength = 36

// ParseIssueTime returns the Unix time in nanoseconds of a request id that starts with a UUIDv7, or else 0.
func ParseIssueTime(requestID string) int64 {
	id, err := uuid.Parse(requestID[:min(len(requestID), uuidLength)])
	if err != nil || len(requestID) < uuidLength || id.Version() != 7 {
		return 0
	}
	// UnixNano is undefined after the year 2262.
	const maxMilliseconds = (1<<63 - 1) / uint64(time.Millisecond)
	return int64(min(binary.BigEndian.Uint64(id[:])>>16, maxMilliseconds)) * int64(time.Millisecond)
}

// GetRunClaimID returns the request id that a run uses before it starts its command. runID is that of its fork.
func GetRunClaimID(runID string) string { return fmt.Sprintf("run-%x", sha256.Sum256([]byte(runID))) }
