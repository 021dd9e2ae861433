package storage

import (
	"crypto/rand"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestCompactionLimitFollowsTheDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newCompactionLimiter(vfs.NewMem())
		measureWrite := func() float64 {
			file, err := fs.Create("table", compactionCategory)
			require.NoError(t, err)
			start := time.Now()
			_, err = file.Write(make([]byte, minCompactionBytesPerSecond))
			require.NoError(t, errors.Join(err, file.Close()))
			return time.Since(start).Seconds()
		}
		require.InDelta(t, 1, measureWrite(), 0.05)
		fs.adjustLimit(func() uint64 { return debtDrainSeconds * minCompactionBytesPerSecond })
		require.InDelta(t, 0.5, measureWrite(), 0.05)
		fs.removeLimit()
		require.Zero(t, measureWrite())
	})
}

// The labels are strings inside Pebble, which an upgrade could change.
func TestCompactionsAreLimitedAndFlushesAreNot(t *testing.T) {
	fs := newCompactionLimiter(vfs.NewMem())
	fs.limiter.SetLimit(rate.Every(time.Hour)) // So the missing tokens are the limited bytes.
	database, err := pebble.Open("state", &pebble.Options{FS: fs, DisableWAL: true, DisableAutomaticCompactions: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	for range 2 {
		require.NoError(
			t, errors.Join(database.Set([]byte("key"), []byte(rand.Text()), pebble.NoSync), database.Flush()),
		)
	}
	require.EqualValues(t, compactionBurstBytes, fs.limiter.Tokens())
	require.NoError(t, database.Compact(t.Context(), []byte("a"), []byte("z"), false))
	require.Less(t, fs.limiter.Tokens(), float64(compactionBurstBytes-100))
}
