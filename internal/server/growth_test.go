package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrowthCoversOnlyTheLastDay(t *testing.T) {
	var growth catalogGrowth
	start := time.Now()
	growth.addSample(sizeSample{time: start, bytes: 0})
	require.Nil(t, growth.getBytesPerDay(sizeSample{time: start.Add(time.Minute), bytes: 100}))
	require.InDelta(t, 1200, *growth.getBytesPerDay(sizeSample{time: start.Add(2 * time.Hour), bytes: 100}), 1)
	growth.addSample(sizeSample{time: start.Add(18 * time.Hour), bytes: 5000})
	current := sizeSample{time: start.Add(30 * time.Hour), bytes: 4000}
	growth.addSample(current)
	require.InDelta(t, -2000, *growth.getBytesPerDay(current), 1)
}
