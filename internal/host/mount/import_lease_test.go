package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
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
		"main": errcode.OutcomeUnknown, "new": errcode.OutcomeUnknown, "mounted": errcode.LeaseHeld,
	} {
		c := f.newCall("import-" + name)
		_, err := f.Catalog.RunWithNewLease(f.Context(), c, name,
			func(acquire checkpoint.AcquireFunc) (checkpoint.Outcome, error) {
				if expected == errcode.OutcomeUnknown {
					c.IdleTimeout = 5 * time.Second
				}
				_, err := acquire(&controlv1.AcquireRequest{})
				return checkpoint.Outcome{}, err
			})
		require.Equal(t, expected, errcode.Classify(err), "%s: %v", name, err)
	}
}

func TestRepeatedCheckpointIsNotFoundOnlyOnceNoEarlierTryCanCommit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	// This host reaches the control service, and has not started its next session yet.
	g := &Manager{Config: Config{Catalog: &checkpoint.Catalog{
		Keeper: lease.NewKeeper(lease.Config{CallTimeout: time.Millisecond}), Control: f.Catalog.Control,
	}}}
	c := f.newCall("checkpoint")
	_, _, err := g.findPublishedFinally(f.Context(), c)
	require.Equal(t, errcode.Unavailable, errcode.Classify(err), "%v", err)
	_, isFound, err := f.findPublishedFinally(f.Context(), c)
	require.NoError(t, err)
	require.False(t, isFound)
}
