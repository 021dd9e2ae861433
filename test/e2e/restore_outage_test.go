package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

func TestRestoreInAnOutageStagesTheFilesThatItReplaces(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	h.importScript("main", "echo base > edited")
	path := h.runTine("fork", "main", "--name", "job").Path
	saveInTheStore := func(script string) {
		h.runScript(path, script+"; tine checkpoint")
		h.waitUntil("a stored head", func() bool { return !h.runTine("status", "job").Staged })
	}
	// This file is too large for staging, and the first restore leaves it in the mount.
	saveInTheStore("head -c 20M /dev/urandom > large; touch -d yesterday large")
	saveInTheStore("mkdir -p new/empty; head -c 150000 /dev/urandom | tee edited > new/file")
	checksums := h.runScript(path, "cksum edited new/file")
	config, err := h.cluster.GetStoreConfig()
	require.NoError(t, err)
	objects, err := backend.Open(config)
	require.NoError(t, err)
	for object, err := range objects.List(t.Context(), "", "") {
		require.NoError(t, err)
		if holdsPacks(object.Key) && object.Size/10000 == 15 {
			require.NoError(t, objects.Delete(t.Context(), []string{object.Key}))
		}
	}
	h.applyToRole(devcluster.RoleStore, h.cluster.Kill)

	// One checkpoint has both the unsaved file and the new copies.
	h.runScript(path, "echo unsaved > new/unsaved")
	require.EqualValues(t, 4, h.runTine("restore", "job", "job@1").Sequence)
	require.Equal(t, "base\nedited\nlarge\n", h.runScript(path, "cat edited; ls"))
	h.requireError("unavailable", "", "restore", "job", "job@0", "--timeout", "3s")
	h.runScript(path, "test -s large")

	h.applyToRole(devcluster.RoleStore, h.cluster.Start)
	h.requireError("corrupt", "", "verify", "job@2")
	h.runTine("verify", "job@3")
	require.Equal(t, checksums, h.runScript(h.runTine("fork", "job@3").Path, "cksum edited new/file"))
}
