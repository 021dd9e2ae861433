package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestHostThatReturnsDuringAFailedImportKeepsItsLease(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "failed-import-fences-returning-host", "the mount is fenced") {
		return
	}
	f := newFixture(t)
	a := f.newHost("a")
	mount := a.mountExpiring()
	a.lapse()
	importer := f.newHost("b").startImport("job")
	a.reconcile(mount)
	importer.release()
	require.Equal(t, controlv1.ClaimState_CLAIM_STATE_HELD, a.reconcile(mount)[0].GetState(), "the mount is fenced")
}
