package checkpoint_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

// serialCluster serves one publication in each serviceTime.
type serialCluster struct {
	backlog checkpoint.Backlog
	turn    chan struct{}
	calls   sync.WaitGroup

	mutex                       sync.Mutex
	successCount, rejectedCount int
	maxLatency                  time.Duration
}

const serviceTime = 100 * time.Millisecond

func newSerialCluster() *serialCluster { return &serialCluster{turn: make(chan struct{}, 1)} }

func (c *serialCluster) startCalls(t *testing.T, count int, interval time.Duration, mayBeRejected bool) {
	for range count {
		c.calls.Go(func() {
			startedAt := time.Now()
			err := c.backlog.Run(mayBeRejected, func() error {
				c.turn <- struct{}{}
				time.Sleep(serviceTime)
				<-c.turn
				return nil
			})
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.maxLatency = max(c.maxLatency, time.Since(startedAt))
			switch {
			case err == nil:
				c.successCount++
			case errcode.Classify(err) == errcode.Unavailable && time.Since(startedAt) == 0:
				c.rejectedCount++
			default:
				t.Errorf("error %v after %v", err, time.Since(startedAt))
			}
		})
		time.Sleep(interval)
	}
}

func TestOverloadIsRejectedAtOnceAndKeepsItsGoodput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSerialCluster()
		startedAt := time.Now()
		cluster.startCalls(t, 2400, serviceTime/4, true)
		cluster.calls.Wait()
		require.Less(t, time.Since(startedAt), 70*time.Second)
		require.EqualValues(t, time.Since(startedAt)/serviceTime, cluster.successCount)
		require.Less(t, cluster.maxLatency, 10*time.Second)
		rejectedCount := cluster.rejectedCount
		cluster.startCalls(t, 100, serviceTime, true)
		cluster.calls.Wait()
		require.Equal(t, rejectedCount, cluster.rejectedCount)
	})
}

func TestBurstOutageAndFinalCheckpointsAreNotRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSerialCluster()
		cluster.startCalls(t, 500, time.Millisecond, true)
		cluster.startCalls(t, 500, serviceTime/4, false)
		cluster.calls.Wait()
		cluster.turn <- struct{}{}
		cluster.startCalls(t, 100, time.Second, true)
		<-cluster.turn
		cluster.calls.Wait()
		require.Equal(t, 1100, cluster.successCount)
	})
}

func TestReportedOverloadIsRejectedSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSerialCluster()
		cluster.backlog.IsOverloaded = func() bool { return cluster.backlog.GetRunningCount() >= 0 }
		startedAt := time.Now()
		cluster.startCalls(t, 1200, serviceTime/2, true)
		cluster.calls.Wait()
		require.EqualValues(t, time.Since(startedAt)/serviceTime, cluster.successCount)
		require.Less(t, cluster.maxLatency, 4*time.Second)
	})
}
