package capture

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
)

func TestScanReportsProgress(t *testing.T) {
	t.Parallel()
	tracker, upper := newUnpausedTracker(t, &gate.Gate{})
	for index := range 3 * progressNameCount {
		require.NoError(t, os.WriteFile(fmt.Sprint(upper, "/", index), nil, 0o644))
	}
	var reportCount atomic.Int64
	ctx := &steppedContext{Context: t.Context(), onStep: func(step int) {
		require.Eventually(t, func() bool { return reportCount.Load() == int64(step/progressNameCount) },
			time.Minute, time.Millisecond)
	}}
	captured, err := tracker.Capture(ctx, Options{NeverFreeze: true, ReportProgress: func() { reportCount.Add(1) }})
	require.NoError(t, err)
	captured.Close()
	require.GreaterOrEqual(t, reportCount.Load(), int64(3))
}
