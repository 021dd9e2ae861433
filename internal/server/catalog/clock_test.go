package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestOutageUnderOneLeaderAddsNoAge(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var clock LeaderClock
	command := wrapOperation(&catalogv1.Fence{})
	clock.Read(f.now).StampCommand(command)
	encoded, err := EncodeCommand(command)
	require.NoError(t, err)
	batch := f.database.NewIndexedBatch()
	f.applyEncoded(batch, encoded)
	getAge := func(elapsed time.Duration) time.Duration {
		return NewReader(batch).GetSteadyTime(clock.Read(f.now.Add(elapsed))).Sub(f.now)
	}

	for count := range 11 {
		clock.ConfirmLeadership(f.now.Add(time.Duration(count) * time.Second))
	}
	require.Equal(t, 11*time.Second, getAge(11*time.Second))
	require.Equal(t, 10*time.Second+maxUnconfirmedTime, getAge(time.Hour))
	clock.ConfirmLeadership(f.now.Add(time.Hour))
	require.Equal(t, 11*time.Second+maxUnconfirmedTime, getAge(time.Hour+time.Second))
}
