package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedPausesMakeAProcessSlow(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		tickCount         int
		interval, cpuTime time.Duration
		isSlow            bool
	}{
		"idle":                       {100, 20 * millisecond, 0, false},
		"one long pause":             {1, time.Second, 0, false},
		"running a tenth":            {3, 200 * millisecond, 40 * millisecond, true},
		"late because it is busy":    {20, 200 * millisecond, 190 * millisecond, false},
		"late with many busy cores":  {20, 200 * millisecond, time.Second, false},
		"ordinary scheduling delays": {100, 50 * millisecond, 0, false},
	} {
		log := pauseLog{window: pauseWindowInElectionTimeouts * defaultElectionTimeout}
		now, cpuTime := time.Unix(1, 0), time.Hour
		log.recordTick(now, cpuTime)
		for range test.tickCount {
			now = now.Add(test.interval)
			cpuTime += test.cpuTime
			log.recordTick(now, cpuTime)
		}
		require.Equal(t, test.isSlow, log.isSlow(), name)
		log.recordTick(now.Add(2*log.window), cpuTime+2*log.window)
		require.Zero(t, log.getPercent(), name)
	}
}

func TestServerThatResignedForPausesReportsItselfAsSlowForAMinute(t *testing.T) {
	log := pauseLog{window: pauseWindowInElectionTimeouts * defaultElectionTimeout}
	start := time.Unix(1, 0)
	getReportAfter := func(elapsed time.Duration) uint64 {
		log.recordTick(start.Add(elapsed), elapsed) // The process is never paused.
		return log.getReportedPercent()
	}
	require.Zero(t, getReportAfter(0))
	log.resignationTime = start
	require.Greater(t, getReportAfter(time.Second), uint64(healthyPausePercent))
	require.Greater(t, getReportAfter(59*time.Second), uint64(healthyPausePercent))
	require.Zero(t, getReportAfter(time.Minute))
}
