package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testObjectBytes = 4 << 20

// countAdmittedWrites returns how many writes window lets start at once, up to the limit of two followers.
func countAdmittedWrites(window writeWindow) (count int) {
	for count < 2*maxWriteCountPerServer &&
		window.hasRoom(map[string]writerLoad{"a": {byteCount: uint64(count) * testObjectBytes}}) {
		count++
	}
	return count
}

func TestWindowReopensQuicklyOnlyForAFastStore(t *testing.T) {
	for duration, expectedCounts := range map[time.Duration][]int{
		time.Second:         {1, 2, 4, 8, 16},
		timelyWriteDuration: {1, 1, 1, 1, 1},
	} {
		window := writeWindow{limitBytes: maxWindowBytes}
		window.recordFailure(requestTimeout, false)
		for _, expectedCount := range expectedCounts {
			require.Equal(t, expectedCount, countAdmittedWrites(window), duration)
			for range expectedCount {
				window.recordSuccess(testObjectBytes, duration)
			}
		}
	}
}

func TestEarlyFailureOfAFollowerLeavesTheWindow(t *testing.T) {
	window := writeWindow{limitBytes: maxWindowBytes}
	window.recordFailure(writerTimeout, false)
	require.Equal(t, 2*maxWriteCountPerServer, countAdmittedWrites(window))
}

func TestWritesOfAFailedServerTakeNoRoomInTheWindow(t *testing.T) {
	require.True(t, writeWindow{}.hasRoom(map[string]writerLoad{"a": {byteCount: testObjectBytes, hasFailed: true}}))
}
