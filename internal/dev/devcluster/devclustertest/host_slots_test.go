package devclustertest

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReservationsNeverExceedTheCapacity(t *testing.T) {
	const capacity = 5
	path := filepath.Join(t.TempDir(), "slots")
	var heldCount atomic.Int64
	var callers sync.WaitGroup
	for index := range 20 {
		callers.Go(func() {
			count := 1 + index%capacity
			reservation, err := reserveSlots(path, count, capacity)
			if assert.NoError(t, err) {
				assert.LessOrEqual(t, heldCount.Add(int64(count)), int64(capacity))
				time.Sleep(time.Millisecond) // The reservations must overlap.
				heldCount.Add(int64(-count))
				assert.NoError(t, reservation.Close())
			}
		})
	}
	callers.Wait()
}
