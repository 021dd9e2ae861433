package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

func TestKeyNumbersLastForMonths(t *testing.T) {
	require.Zero(t, getMinFlushAge(freeNumberCount-1))
	require.Greater(t, getMinFlushAge(pack.MaxFlushCount-1), 90*24*time.Hour)
}
