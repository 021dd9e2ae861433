package tick

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now() // It is a whole second.
		time.Sleep(7 * time.Millisecond)
		slow := After(100 * time.Millisecond)
		require.Equal(t, 50*time.Millisecond, (<-After(50 * time.Millisecond)).Sub(start))
		require.Equal(t, 100*time.Millisecond, (<-After(50 * time.Millisecond)).Sub(start))
		require.Equal(t, 100*time.Millisecond, (<-slow).Sub(start))
	})
}
