package e2e

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// Each case hides something in a namespace of its own, so this test must not run in parallel with others.
func TestHostNamesAMissingRequirementAndKeepsItsLayers(t *testing.T) {
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	mount := h.runTine("fork", "main", "--name", "job")
	h.runScript(mount.Path, "echo unsaved > file")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	require.NoError(t, h.cluster.DetachMounts(t.Context(), h.node.Name))

	const emptyDev = "mount -t tmpfs none /dev; mknod /dev/null c 1 3; "
	for _, c := range []struct{ name, script, expected string }{
		{
			"no root",
			`install -m 644 "$3" host.toml; exec setpriv --reuid 4242 "$0" host --config host.toml`,
			"needs root",
		},
		{"user namespace", `exec unshare --user --map-root-user --mount "$0" "$@"`, "initial user namespace"},
		{"no FUSE", emptyDev + `exec "$0" "$@"`, "fuse"},
		{"no loop devices", emptyDev + `mknod /dev/fuse c 10 229; exec "$0" "$@"`, "loop devices"},
		{"no ext4 settings", `mount -t tmpfs none /sys/fs/ext4; exec "$0" "$@"`, "/sys mounted read-write"},
		{"no mkfs", `mount --bind /dev/null "$(readlink -f "$(command -v mkfs.ext4)")"; exec "$0" "$@"`, "e2fsprogs"},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			command := exec.CommandContext(
				ctx, "unshare", "--mount", "--propagation", "private", "bash", "-ec", c.script,
				devclustertest.GetBinary(), "host", "--config", h.node.ConfigPath,
			)
			command.Dir = h.newDirectory()
			output, _ := command.CombinedOutput() // The exit status is checked below.
			require.Equal(t, 1, command.ProcessState.ExitCode(), "%s", output)
			require.Contains(t, string(output), c.expected)
		})
	}
	h.asUser(jobUser).requireError("permission_denied", "needs root", "dev", "up", "--dir", h.newDirectory())

	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	require.Equal(t, "unsaved\n", h.runScript(mount.Path, "cat file"))
}
