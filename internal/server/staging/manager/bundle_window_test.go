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

func TestWindowReopensQuicklyUnlessTheStoreQueuesWrites(t *testing.T) {
	for name, test := range map[string]struct {
		latency, transferDuration time.Duration
		expectedCounts            []int
	}{
		"fast store":         {latency: time.Second, expectedCounts: []int{1, 2, 4, 8, 16}},
		"high latency":       {latency: 8 * time.Second, expectedCounts: []int{1, 2, 4, 8, 16}},
		"low throughput":     {transferDuration: timelyWriteDuration, expectedCounts: []int{1, 2, 2, 2, 2}},
		"two would time out": {transferDuration: requestTimeout / 2, expectedCounts: []int{1, 1, 1, 1, 1}},
	} {
		window := writeWindow{limitBytes: maxWindowBytes}
		window.recordSuccess(testObjectBytes, time.Millisecond)
		window.recordFailure(requestTimeout, false)
		for _, expectedCount := range test.expectedCounts {
			require.Equal(t, expectedCount, countAdmittedWrites(window), name)
			for range expectedCount {
				window.recordSuccess(testObjectBytes, test.latency+time.Duration(expectedCount)*test.transferDuration)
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
