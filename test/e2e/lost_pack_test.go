package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// These scripts run in the embedded store.
const (
	largestPack    = `"$(ls -S */packs/*/* | sed -n 1p)"`
	deleteAllPacks = "rm */packs/*/*"
	overwritePack  = "dd if=/dev/zero bs=100 seek=500 count=1 conv=notrunc status=none of=" + largestPack
)

func TestImportOntoAHeadWithALostPackIsIntact(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", smallFilesScript)
	first.deleteLargestPack()
	first.runScript(source, "echo added > added")
	first.runTine("import", source, "main")
	require.Zero(t, second.tryTine("verify", "main@2").ErrorCount, "the acknowledged import is corrupt")
	second.runTine("verify", "main@2")

	first.runScript(first.getStoreDirectory(), overwritePack)
	first.requireError("corrupt", "", "verify", "main")
	second.runTine("import", source, "based", "--base", "main")
	first.runTine("verify", "based")

	first.runScript(first.getStoreDirectory(), deleteAllPacks)
	require.EqualValues(t, 3, first.runTine("import", source, "main").Sequence)
	second.runTine("verify", "main")
	require.EqualValues(t, 3, second.runTine("import", source, "main").Sequence)

	first.runScript(first.getStoreDirectory(), overwritePack)
	require.EqualValues(t, 4, first.runTine("import", source, "main", "--force").Sequence)
	second.runTine("verify", "main")
}

func TestImportReadsNoReusedDataUnlessItIsSuspect(t *testing.T) {
	t.Parallel()
	const commit = " && git add -A && git -c user.name=test -c user.email=test@example.com commit -qm commit"
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := t.TempDir()
	first.runScript(source, "git init -qb trunk && "+smallFilesScript+commit)
	first.runTine("import", "--git", source, "main")
	// An import that probed the packs would find them short, and store its source again.
	first.runScript(first.getStoreDirectory(), `for pack in */packs/*/*; do truncate -s -1 "$pack"; done`)
	require.EqualValues(t, 1, first.runTine("import", "--git", source, "main").Sequence)

	second.requireError("corrupt", "", "verify", "main")
	first.runTine("fork", "main") // A verification marks nothing.
	first.runScript(source, "echo added > added"+commit)
	require.EqualValues(t, 2, first.runTine("import", "--git", source, "main").Sequence)
	second.runTine("verify", "main")
	// The suspect packs are those of the first checkpoint only.
	require.EqualValues(t, 2, first.runTine("import", "--git", source, "main").Sequence)
}

func TestGitImportOntoAHeadWithALostPackIsIntact(t *testing.T) {
	t.Parallel()
	const commit = "git add -A && git -c user.name=test -c user.email=test@example.com commit -qm commit"
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := t.TempDir()
	first.runScript(source, "git init -qb trunk && "+smallFilesScript+" && "+commit)
	first.runTine("import", "--git", source, "main")
	requireRepair := func(corruptStore string, arguments ...string) {
		t.Helper()
		first.runScript(first.getStoreDirectory(), corruptStore)
		first.requireError("corrupt", "", "verify", "main")
		imported := first.runTine(append([]string{"import", "--git", source, "main"}, arguments...)...)
		ref := fmt.Sprintf("%s@%d", imported.Workspace, imported.Sequence)
		second.runTine("verify", ref)
		second.runScript(second.runTine("fork", ref).Path, `git fsck --full && test -z "$(git status --porcelain)"`)
	}
	first.runScript(first.getStoreDirectory(), overwritePack)
	first.runTine("import", "--git", source, "main", "--force")
	second.runTine("verify", "main")
	first.runScript(first.getStoreDirectory(), deleteAllPacks)
	first.runTine("import", "--git", source, "main", "--force")
	requireRepair(overwritePack)
	requireRepair(`for pack in */packs/*/*; do truncate -s 100 "$pack"; done`)
	first.runScript(source, "echo second > added && "+commit)
	requireRepair(deleteAllPacks)
	first.runScript(source, "echo third > added && "+commit)
	requireRepair(deleteAllPacks, "--detached")
	first.requireError("corrupt", "import that commit again", "import", "--git", source, "main", "--rev", "HEAD~2")
}

func TestCheckpointSharesNoLostPackOfAnotherWorkspace(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo base > base")
	packages := t.TempDir()
	first.runScript(packages, "head -c 2000000 /dev/urandom | split -b 50000")
	install := func(name string) {
		first.runScript(first.runTine("fork", "main", "--name", name).Path, "cp -rp "+packages+" packages")
		first.runTine("unmount", name, "--checkpoint")
	}
	install("lost")
	first.deleteLargestPack()
	install("job")
	second.runTine("verify", "job")
}

func TestRescueSharesNoLostPackOfItsHead(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo base > base")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.runScript(path, "head -c 150000 /dev/urandom > saved")
	first.runTine("checkpoint", "job")
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	first.runScript(first.getStoreDirectory(), overwritePack)
	first.runTine("rescue", "job", "--name", "rescued")
	second.runTine("verify", "rescued")
}

func TestUnmountKeepsTheLastCopyOfALostPack(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo base > base")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.runScript(path, "head -c 150000 /dev/urandom > saved")
	first.runTine("checkpoint", "job")
	first.deleteLargestPack()
	first.runScript(path, "echo later > later")
	first.runTine("unmount", "job", "--checkpoint")
	first.rescueKeptLayer("job", "may hold its last copy")
	second.runTine("verify", "rescued")
	second.runScript(second.runTine("fork", "rescued").Path, "test $(cat saved later | wc -c) = 150006")
}

// rescueKeptLayer waits until the unmounted layer of name is kept because of cause, and saves it as "rescued".
func (h host) rescueKeptLayer(name, cause string) {
	h.Helper()
	h.waitForState(name, "fenced")
	h.requireError("failed_precondition", cause, "unmount", name)
	h.runTine("rescue", name, "--name", "rescued")
}

func TestUnmountOnADrainingHostRepairsALostPack(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	_, stop := h.startShell(path)
	h.runTine("host", "drain")
	stop()
	h.deleteLargestPack()
	h.requireError("unsaved_changes", "may hold its last copy", "unmount", "job")
	h.runTine("unmount", "job", "--checkpoint")
	h.runTine("verify", "job")
}

func TestUnmountOfAFencedMountKeepsTheLastCopyOfALostPack(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo base > base")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.runScript(path, "head -c 150000 /dev/urandom > saved")
	first.runTine("checkpoint", "job")
	first.deleteLargestPack()
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	first.runTine("unmount", "job")
	first.rescueKeptLayer("job", "may hold its last copy")
	second.runTine("verify", "rescued")
	second.runScript(second.runTine("fork", "rescued").Path, "test $(wc -c < saved) = 150000")
}

func TestAncestorOfARepairedTrunkIsIntact(t *testing.T) {
	t.Parallel()
	const commit = " && git add -A && git -c user.name=test -c user.email=test@example.com commit -qm commit"
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := t.TempDir()
	h.runScript(source, "git init -qb trunk && "+smallFilesScript+commit)
	h.runTine("import", "--git", source, "main")
	ancestor := h.runScript(source, "echo second > added"+commit+" && printf %s $(git rev-parse HEAD)")
	h.runScript(source, "echo third > added"+commit)
	h.runScript(h.getStoreDirectory(), deleteAllPacks)
	h.runTine("import", "--git", source, "main", "--force")
	h.runTine("verify", h.runTine("fork", "main@git:"+ancestor).Workspace)
}

func TestDigestOfARepairedImportSelectsTheIntactCheckpoint(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", smallFilesScript)
	h.runScript(h.getStoreDirectory(), deleteAllPacks)
	digest := h.runTine("import", source, "main").Digest
	h.runTine("verify", "main@2")
	require.Empty(t, h.tryTine("verify", digest).Error.Code, "the digest selects the corrupt checkpoint")
}
