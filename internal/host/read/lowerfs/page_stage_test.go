package lowerfs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestPageStepsRunInOrderAndBesideLookupsOnlyOnIdleMachine(t *testing.T) {
	const stepCount = 2 * maxQueuedStepCount
	for name, test := range map[string]struct {
		isBusy, hasMoreSteps bool
		expectedTime         time.Duration
	}{
		"idle":           {false, true, (stepCount + 1) * time.Second},
		"busy":           {true, true, 2 * stepCount * time.Second},
		"no step is due": {false, false, 2 * stepCount * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stage := pageStage{blobs: &snapshot.BlobScanner{}, isMachineBusy: func() bool { return test.isBusy }}
				start := time.Now()
				var expected, finished []int
				for index := range stepCount {
					time.Sleep(time.Second) // The lookups.
					expected = append(expected, index)
					stage.submit(test.hasMoreSteps, func(*snapshot.BlobScanner) {
						time.Sleep(time.Second)
						finished = append(finished, index)
					})
				}
				stage.close()
				require.Equal(t, expected, finished)
				require.Equal(t, test.expectedTime, time.Since(start))
			})
		})
	}
}
