package manager

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// testVoters reply after their delay, and fail if they have none.
type testVoters struct {
	history    *voterHistory
	delays     map[string]time.Duration
	checkCount atomic.Int64
}

func (v *testVoters) measureCheck(t *testing.T, requiredCount int) (time.Duration, error) {
	startedAt := time.Now()
	err := v.history.checkVoters(t.Context(), []string{"a", "b", "c", "d"}, requiredCount,
		func(ctx context.Context, name string) error {
			v.checkCount.Add(1)
			if v.delays[name] == 0 {
				return errcode.NotFound
			}
			select {
			case <-time.After(v.delays[name]):
				return nil
			case <-ctx.Done():
				return errcode.Unavailable
			}
		})
	return time.Since(startedAt), err
}

func TestVotersThatFailOrHangDelayOnlyOneCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const delay = time.Millisecond
		v := &testVoters{history: newVoterHistory(), delays: map[string]time.Duration{
			"b": time.Hour, "c": delay, "d": delay,
		}}
		for _, expected := range []time.Duration{minSpareVoterDelay + delay, delay, delay} {
			duration, err := v.measureCheck(t, 2)
			require.NoError(t, err)
			require.Equal(t, expected, duration)
		}
		_, err := v.measureCheck(t, 4)
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestStoreThatIsSlowForAllVotersGetsNoSpareCheck(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := &testVoters{history: newVoterHistory(), delays: map[string]time.Duration{
			"a": time.Second, "b": time.Second, "c": time.Second, "d": time.Second,
		}}
		for range 10 {
			v.checkCount.Store(0)
			_, err := v.measureCheck(t, 2)
			require.NoError(t, err)
			synctest.Wait()
		}
		require.EqualValues(t, 2, v.checkCount.Load())
	})
}
