package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
)

func TestOnlySustainedRenewalsProveThatADuplicateRuns(t *testing.T) {
	for name, test := range map[string]struct {
		interval      time.Duration
		renewalCounts []uint64
		isRunning     bool
	}{
		"running":            {time.Second, []uint64{7, 8, 8, 9, 10, 11}, true},
		"dead":               {time.Second, []uint64{7, 7, 7, 7, 7, 7, 7}, false},
		"burst of late ones": {100 * time.Millisecond, []uint64{7, 8, 9, 10, 11, 12, 13, 14}, false},
		"changes of leader":  {time.Second, []uint64{7, 0, 1, 0, 1, 0, 0}, false},
	} {
		var observer duplicateDetector
		var isRunning bool
		now := time.Now()
		for _, count := range test.renewalCounts {
			isRunning = observer.observe(&controlv1.SessionHolder{RenewalCount: count}, now)
			now = now.Add(test.interval)
		}
		require.Equal(t, test.isRunning, isRunning, name)
	}
}
