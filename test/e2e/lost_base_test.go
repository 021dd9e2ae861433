package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestWritableMountWithALostBaseHasAStatusAndIsRescued(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir directory; echo base > directory/base")
	listPacks := func() []string {
		paths, err := filepath.Glob(h.getStoreDirectory() + "/*/packs/*/*")
		require.NoError(t, err)
		return paths
	}
	mainPacks := listPacks()
	path := h.runTine("fork", "main", "--name", "job", "--no-staging").Path
	h.runScript(path, "echo saved > directory/saved")
	h.runTine("unmount", "job", "--checkpoint")
	h.waitForUnmountedLayers(0) // It would be kept as the last copy of the lost packs.
	h.runScript(h.runTine("mount", "job").Path, "echo work > directory/unsaved; sync -f .")
	for _, pack := range listPacks() {
		if !slices.Contains(mainPacks, pack) {
			require.NoError(t, os.Remove(pack))
		}
	}
	requireStatusWarning := func(cause string) {
		require.Contains(t, h.runScript("", "tine status job --json | jq -c '[.changes_truncated, .warnings]'"),
			`[true,["the unsaved changes cannot be listed: `+cause)
	}
	// Until the host has reconciled its leases, a missing pack may be that of a replaced head.
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	require.NoError(t, h.startAfter("rm -r cache"))
	requireStatusWarning(`the head of workspace \"job\" may have moved`)
	require.NoError(t, h.cluster.Start(t.Context(), "server0"))
	require.NoError(t, h.cluster.WaitUntilReady(t.Context()))

	h.waitForState("job", "writable")
	requireStatusWarning(`directory \"\": the store has no good copy`)
	h.requireError("corrupt", "tine rescue", "checkpoint", "job")
	h.runTine("rescue", "job", "--name", "rescued")
	exported := h.newDirectory()
	h.runTine("export", "rescued", exported)
	require.Equal(t, "work\n", h.runScript(exported, "cat directory/unsaved"))
}

func TestRescueKeepsEditedHardLinksOfALostDirectory(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir kept lost moved; for name in first second; do "+
		"echo base > kept/$name; ln kept/$name lost; ln kept/$name moved; done")
	listPacks := func() []string { return strings.Fields(h.runScript(h.getStoreDirectory(), "ls */packs/*/*")) }
	mainPacks := listPacks()
	path := h.runTine("fork", "main", "--name", "job", "--no-staging").Path
	h.runScript(path, "touch lost/saved")
	h.runTine("checkpoint", "job")
	lostPacks := slices.DeleteFunc(listPacks(), func(pack string) bool { return slices.Contains(mainPacks, pack) })
	h.runScript(path, "touch saved")
	h.runTine("unmount", "job", "--checkpoint")
	h.waitForUnmountedLayers(0) // It would be kept as the last copy of the lost packs.
	h.runScript(h.runTine("mount", "job").Path,
		"echo first >> kept/first; echo second >> lost/second; mv moved renamed; sync -f .")
	h.runScript(h.getStoreDirectory(), "rm "+strings.Join(lostPacks, " "))
	require.NoError(t, h.startAfter("rm -r cache"))
	require.NoError(t, h.cluster.WaitUntilReady(t.Context()))
	h.waitForState("job", "writable")

	h.requireError("corrupt", "tine rescue", "checkpoint", "job")
	h.runTine("rescue", "job", "--name", "rescued")
	h.requireError("corrupt", "tine rescue", "checkpoint", "job")
	h.runTine("verify", "rescued")
	exported := h.newDirectory()
	h.runTine("export", "rescued", exported)
	require.Equal(t, "base\nfirst\nbase\nsecond\n", h.runScript(exported, "cat kept/first kept/second"))
	h.runScript(exported, "[ kept/first -ef renamed/first -a kept/second -ef renamed/second ] && "+
		"[ kept/second -ef lost/second ]")
}
