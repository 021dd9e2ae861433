package manager

import (
	"testing"
	"testing/synctest"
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
	require.True(t, new(writeWindow).hasRoom(map[string]writerLoad{"a": {byteCount: testObjectBytes, hasFailed: true}}))
}

// runWriteRound has b see a write that runs for duration, and then finishes writeCount of them.
func runWriteRound(b *bundler, writeCount int, duration time.Duration) {
	b.writes = map[*bundleWrite]struct{}{{startedAt: time.Now()}: {}}
	time.Sleep(duration)
	b.yieldToLog()
	for range writeCount {
		b.window.recordSuccess(testObjectBytes, duration)
	}
}

func TestLateLogThrottlesOnlyTheWritesToASaturatedStore(t *testing.T) {
	const fullCount, slowDuration = 2 * maxWriteCountPerServer, 3 * time.Second
	for name, test := range map[string]struct {
		isBackupLate                 bool
		previousCount, expectedCount int
		laterDuration                time.Duration
	}{
		"saturated store": {true, 1, 1, slowDuration},
		"high latency":    {true, fullCount, fullCount, slowDuration},
		"short stall":     {true, 1, fullCount, 100 * time.Millisecond},
		"timely log":      {false, 1, fullCount, slowDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newBundler(&Manager{config: Config{IsBackupLate: func() bool { return test.isBackupLate }}})
			runWriteRound(b, test.previousCount, time.Second)
			runWriteRound(b, 1, slowDuration)
			for range 6 {
				runWriteRound(b, countAdmittedWrites(b.window), test.laterDuration)
			}
			require.Equal(t, test.expectedCount, countAdmittedWrites(b.window), name)
		})
	}
}
