package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
)

func TestAutomaticStagingSizeFollowsTheDisk(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct{ diskBytes, availableBytes, sizeBytes, maxSizeBytes int64 }{
		{2000 * gib, 1900 * gib, gib, 32 * gib},
		{40 * gib, 38 * gib, gib, 10 * gib},
		{40 * gib, 6 * gib, gib, 3 * gib},
		{2 * gib, 2 * gib, gib / 2, gib / 2},
		{40 * gib, 0, packlog.MinSizeBytes, packlog.MinSizeBytes},
	} {
		sizeBytes, maxSizeBytes := planStagingFile(c.diskBytes, c.availableBytes)
		require.Equal(t, [2]int64{c.sizeBytes, c.maxSizeBytes}, [2]int64{sizeBytes, maxSizeBytes}, "%+v", c)
	}
}
