package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

// The claim of the store takes at least three requests in a row, and so longer than the timeout on any machine.
func TestFirstImportOutlastsItsTimeoutOnASlowStore(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "first-import-times-out-in-claim", "the import has timed out") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{
		ServerCount: 1, StoreLatency: 400 * time.Millisecond, CollectionInterval: time.Hour,
	})
	result := h.tryTine("import", h.newDirectory(), "main", "--timeout", "1s")
	require.Empty(t, result.Error.Code, "the import has timed out")
}
