package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// Each action runs in a new fork of the previous checkpoint on the other host, so all that it touches is in a snapshot.
func TestCompatibilityInForksOfForks(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	for _, c := range compatibilityCases {
		if c.isLarge {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			h := first.withTest(t)
			other := second.withTest(t)
			ref := "base-" + c.name
			local := h.importScript(ref, c.setup)
			for _, action := range append(slices.Clone(c.actions), c.check) {
				h, other = other, h
				mount := h.runTine("fork", ref)
				require.Equal(
					t, h.runScript(local, scriptPrelude+action), h.runScript(mount.Path, scriptPrelude+action), action,
				)
				requireEqualContents(t, local, mount.Path)
				ref = h.runTine("unmount", "--checkpoint", mount.Workspace).Workspace
			}
		})
	}
}

func TestDaemonMemoryFollowsTheChange(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "seq 120000000 > large")
	mount := second.runTine("fork", "main")
	second.runScript(
		mount.Path, "truncate -s 1T sparse; echo edit | dd of=large bs=4k seek=100000 conv=notrunc status=none",
	)
	require.Less(t, second.runTine("checkpoint", mount.Workspace).UploadedBytes, uint64(1<<20))

	peakKibibytes := second.getWorkerStatus("VmHWM")
	t.Logf("peak resident memory: %d MiB", peakKibibytes>>10)
	require.Less(t, peakKibibytes, 768<<10, "the file has 1 GB")
}
