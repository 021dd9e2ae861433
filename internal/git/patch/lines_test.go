package patch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComparisonWaitsForTheLinesOfOthers(t *testing.T) {
	require.NoError(t, lineBudget.Acquire(t.Context(), MaxLineCount-2))
	defer lineBudget.Release(MaxLineCount - 2)
	_, err := compareLines(t.Context(), []byte("1\n"), []byte("2\n"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = compareLines(ctx, []byte("1\n"), []byte("2\n3\n"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
