package naming

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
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

// DeriveRequestID returns the id of one step of a request, with a length that does not grow with that of requestID.
// It keeps a leading UUID, from which the catalog reads the request's age.
func DeriveRequestID(requestID, step string) string {
	digest := sha256.Sum256([]byte(step + " " + requestID))
	prefix := strings.ToValidUTF8(requestID[:min(len(requestID), uuidLength)], "")
	return fmt.Sprintf("%s/%s-%x", prefix, step, digest[:12])
}
