package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
)

func TestRejectedHostIDGetsAdviceThatKeepsItsLayers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.newHost("removed")
	f.newHost("renamed")
	f.requireApplied("", &controlv1.RemoveHostRequest{Host: "removed"})
	for _, hostID := range []string{"removed", "renamed"} {
		_, err := f.apply("new-name", &controlv1.ReconcileRequest{HostId: hostID})
		require.ErrorContains(t, err, "delete only host.json")
	}
}
