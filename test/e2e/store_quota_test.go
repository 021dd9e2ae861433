package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestFullQuotaIsNoSpaceAndItsCheckpointIsStaged(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{devcluster.StoreGarage, devcluster.StoreMinIO} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1, Store: kind})
			h.importScript("main", "echo base > file")
			h.runScript(h.runTine("fork", "main", "--name", "small").Path, "echo saved > file")
			h.runScript(h.runTine("fork", "main", "--name", "direct", "--no-staging").Path, "echo direct > file")
			require.NoError(t, h.cluster.SetStoreQuota(t.Context(), 1))
			h.waitUntil("the quota to apply", func() bool {
				h.runScript(h.runTine("status", "direct").Path, "date +%N > file")
				return h.tryTine("checkpoint", "direct").exitStatus != 0
			})

			require.True(t, h.runTine("checkpoint", "small").Staged)
			h.requireError("no_space", "quota", "checkpoint", "direct")

			require.NoError(t, h.cluster.SetStoreQuota(t.Context(), 0))
			h.waitUntil("the flush", func() bool { return !h.runTine("status", "small").Staged })
			require.Zero(t, h.runTine("verify", "--all").StagedPackCount)
		})
	}
}
