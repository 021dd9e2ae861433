package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestTotalStoreOutageRejectsOnlyWhatNeedsTheStore(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{
		ServerCount: 1, Store: devcluster.StoreGarage, ServerArguments: []string{noStaging},
	})
	source := first.importScript("main", "mkdir sub; seq 100000 > sub/cached")
	mount := second.runTine("fork", "main", "--name", "job")
	discarded := second.runTine("fork", "main")
	second.runScript(mount.Path, "cat sub/cached > /dev/null")
	storeNodes := first.cluster.ListNodes(devcluster.RoleStore)
	for _, node := range storeNodes {
		require.NoError(t, first.cluster.Kill(t.Context(), node.Name))
	}
	// A restart empties the page cache of the mount, so the bytes come from the disk cache.
	second.restartDaemon()
	second.waitForState("job", "writable")

	second.runScript(mount.Path, "cmp sub/cached "+source+"/sub/cached; echo edit >> sub/cached; touch new")
	expected := []change{{"new", "added"}, {"sub/cached", "modified"}}
	require.Equal(t, expected, second.runTine("status", "job").Changes)
	second.requireError("unavailable", "store", "checkpoint", "job", "--timeout", "2s", "--request-id", "rejected")
	second.requireError("unavailable", "store", "unmount", "job", "--checkpoint", "--timeout", "2s")
	first.requireError("unavailable", "store", "import", source, "other", "--timeout", "2s")
	first.requireError("unavailable", "", "verify", "main", "--timeout", "10s")
	require.Len(t, first.runTine("log", "job").Checkpoints, 1)
	require.Equal(t, expected, second.runTine("status", "job").Changes)
	second.runScript(mount.Path, "echo writable > new")
	second.runTine("discard", discarded.Workspace)

	for _, node := range storeNodes {
		require.NoError(t, first.cluster.Start(t.Context(), node.Name))
	}
	require.NoError(t, first.cluster.WaitUntilReady(t.Context()))
	require.EqualValues(t, 1, second.runTine("checkpoint", "job", "--request-id", "rejected").Sequence)
	requireEqualTrees(t, mount.Path, first.runTine("fork", "job").Path)
	first.requireError("not_found", "other", "log", "other")
}
