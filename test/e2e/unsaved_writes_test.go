package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestCheckpointFailsAfterAWriteToAPrivateMountOverThePath(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "job-mount-hides-writes", "the checkpoint has succeeded without the write") {
		return
	}
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript("", "unshare --mount sh -ec 'mount -t tmpfs cover "+path+"; echo work > "+path+"/work'")
	require.NotZero(t, h.tryTine("checkpoint", "job").exitStatus, "the checkpoint has succeeded without the write")
}

func TestPathOfAMountTakesNoWriteAfterAReboot(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "bare-path-takes-writes", "the directory beneath the mount has taken a write") {
		return
	}
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	path := filepath.Join(h.newDirectory(), "job")
	h.runTine("fork", "main", path, "--name", "job")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	require.NoError(t, h.cluster.DetachMounts(t.Context(), h.node.Name))
	output := h.runScript("", "if touch "+path+"/work 2>/dev/null; then echo written; fi")
	require.Empty(t, output, "the directory beneath the mount has taken a write")
}

func TestUnmountKeepsOwnersAndFIFOs(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "unmount-drops-owners", "the unmount has dropped the owner or the FIFO") {
		return
	}
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "chown 4242 base; mkfifo fifo")
	h.runTine("unmount", "job", "--checkpoint")
	output := h.runScript(h.runTine("mount", "job").Path, "stat --format='%n %u' *")
	require.Equal(t, "base 4242\nfifo 0\n", output, "the unmount has dropped the owner or the FIFO")
}

func TestForkLacksATokenFromTheRepositoryConfiguration(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "secret-is-saved", "the fork has the token") {
		return
	}
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "git init --quiet")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", ".*").Path
	h.runScript(path, "git config http.extraHeader 'Authorization: Bearer example-token'; tine checkpoint")
	configuration := h.runScript(h.runTine("fork", "job").Path, "cat .git/config")
	require.NotContains(t, configuration, "example-token", "the fork has the token")
}
