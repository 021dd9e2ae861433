package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

var testBundle = pack.BundleID{Slot: 1_800_000_000}

func TestBundleIsDueSoonAfterItsSlotWhateverTheClocks(t *testing.T) {
	slotEnd := staging.GetSlotEnd(testBundle)
	for offset, expectedDelay := range map[time.Duration]time.Duration{
		-400 * time.Millisecond: 400*time.Millisecond + publishDelay,
		-time.Hour:              staging.SlotDuration + publishDelay,
		publishDelay + 1:        minLateDelay,
		time.Hour:               maxLateDelay,
	} {
		queue := newBundleQueue()
		stagedAt := slotEnd.Add(offset)
		queue.addPack(testBundle, &catalogv1.StagedPack{StagedAt: stagedAt.UnixNano()}, stagedAt)
		require.Empty(t, queue.listDue(stagedAt.Add(expectedDelay-1)), offset)
		require.Len(t, queue.listDue(stagedAt.Add(expectedDelay)), 1, offset)
	}
}

func TestFullObjectIsDueAtOnceAndLeavesTheRest(t *testing.T) {
	now := staging.GetSlotEnd(testBundle)
	for size, expectedCount := range map[uint64]int{1: bundle.MaxPackCount, 1 << 20: 15} {
		queue := newBundleQueue()
		for range expectedCount + 3 {
			queue.addPack(testBundle, &catalogv1.StagedPack{StagedAt: now.UnixNano(), Size: size}, now)
		}
		packs, byteCount := queue.takeObject(queue.listDue(now)[0])
		require.Len(t, packs, expectedCount)
		require.EqualValues(t, size*uint64(expectedCount), byteCount)
		require.Empty(t, queue.listDue(now))
		packs, _ = queue.takeObject(queue.listDue(now.Add(publishDelay))[0])
		require.Len(t, packs, 3)
		require.Equal(t, newBundleQueue(), queue)
	}
}

func TestLanesFollowTheLoad(t *testing.T) {
	now := time.Now()
	sizer := laneSizer{laneCount: 1, windowStart: now}
	runSlot := func(packCount, size int) int {
		for range packCount {
			sizer.countPack(size)
		}
		now = now.Add(staging.SlotDuration)
		sizer.updateLaneCount(now)
		return sizer.laneCount
	}
	require.Equal(t, 1, runSlot(250, 20<<10))
	require.Equal(t, 10, runSlot(2500, 20<<10))
	require.Equal(t, 7, runSlot(0, 0))
	require.Equal(t, 17, runSlot(100, 1<<20))
	require.Equal(t, pack.MaxLaneCount, runSlot(100_000, 1))
}

func TestWriterIsTheFirstUsableFollowerAndTheLeaderOnlyAlone(t *testing.T) {
	names := []string{"a", "b", "leader"}
	failed, busy := writerLoad{hasFailed: true}, writerLoad{writeCount: maxWriteCountPerServer}
	for _, test := range []struct {
		loads                       map[string]writerLoad
		expected, expectedIfOverdue string
	}{
		{nil, "a", "a"},
		{map[string]writerLoad{"a": failed}, "b", "b"},
		{map[string]writerLoad{"a": busy}, "", "b"},
		{map[string]writerLoad{"a": busy, "b": failed}, "", ""},
		{map[string]writerLoad{"a": failed, "b": failed}, "leader", "leader"},
		{map[string]writerLoad{"a": failed, "b": failed, "leader": failed}, "", ""},
	} {
		require.Equal(t, test.expected, chooseWriter(names, test.loads, false), test.loads)
		require.Equal(t, test.expectedIfOverdue, chooseWriter(names, test.loads, true), test.loads)
	}
}
