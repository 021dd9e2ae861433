package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestGitImportOntoAHeadWithAnOverwrittenPackIsIntact(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "import-inherits-lost-pack", "the acknowledged import is corrupt") {
		return
	}
	const commit = "git add -A && git -c user.name=test -c user.email=test@example.com commit -qm commit"
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := t.TempDir()
	first.runScript(source, "git init -qb trunk && "+smallFilesScript+" && "+commit)
	first.runTine("import", "--git", source, "main")
	first.runScript(first.getStoreDirectory(), overwritePack)
	first.runScript(source, "echo added > added && "+commit)
	first.runTine("import", "--git", source, "main")
	require.Zero(t, second.tryTine("verify", "main").ErrorCount, "the acknowledged import is corrupt")
}

func TestUnmountKeepsTheLastCopyOfAnOverwrittenPack(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	expected := h.runScript(path, "sha256sum < saved")
	h.runScript(h.getStoreDirectory(), overwritePack)
	h.requireError("corrupt", "", "verify", "job")
	h.runTine("unmount", "job")
	h.rescueKeptLayer("job", "may hold its last copy")
	h.runTine("verify", "rescued")
	require.Equal(t, expected, h.runScript("", "tine cat rescued saved | sha256sum"))
}

func TestCheckpointOntoAHeadWithALostPackIsIntact(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "checkpoint-shares-lost-pack", "the acknowledged checkpoint is corrupt") {
		return
	}
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	h.deleteLargestPack()
	h.runScript(path, "echo later > later; tine checkpoint")
	require.Zero(t, h.tryTine("verify", "job").ErrorCount, "the acknowledged checkpoint is corrupt")
}
