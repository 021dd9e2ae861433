package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestStatusNamesWhyAMountIsFenced(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2, Grace: shortGrace})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "taken")
	h.runTine("fork", "main", "--name", "deleted")
	other.runTine("mount", "taken", "--force")
	h.waitForState("taken", "fenced")
	require.Contains(t, h.runTine("status", "taken").Reason, `host "host1" took workspace "taken"`)

	require.NoError(t, h.cluster.Pause(t.Context(), h.node.Name))
	h.waitUntil("the expiry of the lease", func() bool { return other.tryTine("delete", "deleted").exitStatus == 0 })
	require.NoError(t, h.cluster.Resume(h.node.Name))
	h.waitForState("deleted", "fenced")
	require.Contains(t, h.runTine("status", "deleted").Reason, `workspace "deleted" was deleted`)
}
