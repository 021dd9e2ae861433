package packlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

// appendWithRetry allows for the one failure after which compaction has freed a segment.
func appendWithRetry(t *testing.T, l *Log, id pack.ID) {
	if l.Append(t.Context(), id, getContent(id)) != nil {
		require.NoError(t, l.Append(t.Context(), id, getContent(id)), "with %d bytes used", l.GetUsage().UsedBytes)
	}
}

func TestLogHoldsItsGuaranteedBytesAfterAnyDrops(t *testing.T) {
	for _, minSize := range []int{1, PartBytes / 2, PartBytes} {
		random := rand.New(rand.NewPCG(1, uint64(minSize)))
		l := openDevice(t, newMemoryDevice(), nil)
		var live []pack.ID
		for number := range 150 {
			size := minSize + random.IntN(PartBytes-minSize+1)
			for l.GetUsage().UsedBytes+GetRecordBytes(size) > l.GetGuaranteedBytes(MinSizeBytes) {
				index := random.IntN(len(live))
				l.Drop(live[index])
				live = slices.Delete(live, index, index+1)
			}
			live = append(live, newID(number, size))
			appendWithRetry(t, l, newID(number, size))
		}
		requireContent(t, l, live)
		require.NoError(t, l.Close())
	}
}

func TestDroppedRecordsOfTheActiveSegmentAreReused(t *testing.T) {
	l := openDevice(t, newMemoryDevice(), nil)
	defer func() { _ = l.Close() }()
	const recordsPerSegment = 3
	const packCount = (segmentCount - 1) * recordsPerSegment
	for number := range packCount {
		appendWithRetry(t, l, newID(number, PartBytes))
	}
	l.Drop(newID(packCount-1, PartBytes))
	appendWithRetry(t, l, newID(packCount, PartBytes))
	requireContent(t, l, l.List())
}
