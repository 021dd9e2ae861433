package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

func TestImportBehindAnotherImportGetsNoFinalError(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("mounted")
	for _, name := range []string{"main", "new"} {
		_, err := f.otherHost.Acquire(f.Context(), &controlv1.AcquireRequest{
			Name: name, Purpose: controlv1.Purpose_PURPOSE_IMPORT, CreateIfMissing: true,
		})
		require.NoError(t, err)
	}
	for name, expected := range map[string]errcode.Code{
		"main": errcode.Unavailable, "new": errcode.Unavailable, "mounted": errcode.LeaseHeld,
	} {
		c := f.newCall("import-" + name)
		if expected == errcode.Unavailable {
			c.IdleTimeout = 2 * time.Second
		}
		_, err := f.Catalog.RunWithNewLease(f.Context(), c, name,
			func(acquire checkpoint.AcquireFunc) (checkpoint.Outcome, error) {
				_, err := acquire(&controlv1.AcquireRequest{})
				return checkpoint.Outcome{}, err
			})
		require.Equal(t, expected, errcode.Classify(err), "%s: %v", name, err)
	}
}
