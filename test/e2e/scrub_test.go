package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const frequentScrub = "--scrub-interval=100ms"

func startScrubbedHosts(t *testing.T) (first, second host) {
	return startHosts(t, devcluster.Options{ServerCount: 1, ServerArguments: []string{frequentScrub, noStaging}})
}

// waitForHeadMark waits until `tine log` shows the head of workspace as corrupt, or no longer does.
func (h host) waitForHeadMark(workspace string, isCorrupt bool) {
	h.Helper()
	h.waitUntil("the mark of "+workspace, func() bool {
		return h.runTine("log", workspace).Checkpoints[0].Corrupt == isCorrupt
	})
}

func TestCheckpointRepairsAHeadThatTheScrubHasMarked(t *testing.T) {
	t.Parallel()
	first, second := startScrubbedHosts(t)
	first.importScript("main", "echo base > base")
	for index, script := range []string{"echo later > later", "true"} {
		name := fmt.Sprint("job", index)
		path := first.runTine("fork", "main", "--name", name).Path
		first.runScript(path, fmt.Sprintf("head -c %d00000 /dev/urandom > saved; tine checkpoint", index+1))
		first.deleteLargestPack()
		first.waitForHeadMark(name, true)
		second.requireError("corrupt", "the store has lost data", "fork", name)

		first.runScript(path, script)
		first.requireWarning("stored all of the mount's changed files again", "checkpoint", name)
		second.runTine("verify", name)
		requireEqualTrees(t, path, second.runTine("fork", name).Path)
	}
}

func TestCheckpointOntoAMarkedBaseStoresAFileThatIsWrittenAgain(t *testing.T) {
	t.Parallel()
	first, second := startScrubbedHosts(t)
	first.importScript("main", "echo base > base")
	backup := first.newDirectory() + "/backup"
	first.runScript(first.runTine("fork", "main", "--name", "job").Path,
		"head -c 200000 /dev/urandom | tee "+backup+" > saved")
	first.runTine("unmount", "job", "--checkpoint")
	first.deleteLargestPack()
	first.waitForHeadMark("job", true)

	first.runScript(first.runTine("mount", "job").Path, "cp "+backup+" saved; tine checkpoint")
	second.runTine("verify", "job")
}

func TestImportRepairsATrunkThatTheScrubHasMarkedAndItsForksStillSave(t *testing.T) {
	t.Parallel()
	const commit = "git add -A && git -c user.name=test -c user.email=test@example.com commit -qm commit"
	first, second := startScrubbedHosts(t)
	source := t.TempDir()
	first.runScript(source, "git init -qb trunk && "+smallFilesScript+" && "+commit)
	first.runTine("import", "--git", source, "main")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.runScript(first.getStoreDirectory(),
		"mkdir ../saved-store && cp -a --parents */packs ../saved-store && "+overwritePack)
	first.waitForHeadMark("main", true)
	first.waitForHeadMark("job", true)

	first.runScript(source, "echo added > added && "+commit)
	first.requireWarning("stored all of its source again", "import", "--git", source, "main")
	second.runTine("verify", "main")
	second.runTine("fork", "main")

	first.runScript(path, "echo work > work")
	first.requireWarning("Checkpoint again", "checkpoint", "job")
	first.requireWarning("the store has lost other data", "checkpoint", "job")
	first.runTine("unmount", "job")
	require.Equal(t, "work\n", second.runScript(second.runTine("mount", "job").Path, "cat work"))

	first.runScript(first.getStoreDirectory(), "cp -a ../saved-store/. .")
	first.waitForHeadMark("job", false)
	first.runTine("fork", "job")
}

func TestScrubTakesNoCorruptingEndpointForALoss(t *testing.T) {
	t.Parallel()
	first, _, proxies := startHostsWithEndpoints(t, 2, frequentScrub)
	first.importScript("main", smallFilesScript)
	proxies[0].corruptReads()
	leader := first
	leader.node = first.cluster.ListNodes(devcluster.RoleServer)[0]
	first.waitUntil("the scrub to report the endpoint", func() bool {
		return leader.sumMetric("tine_store_corrupt_replies_total") > 0
	})
	readBytes := leader.sumMetric("tine_scrub_read_bytes_total")
	first.waitUntil("two more passes", func() bool {
		return leader.sumMetric("tine_scrub_read_bytes_total") > readBytes+2*leader.sumMetric("tine_catalog_pack_bytes")
	})
	require.Zero(t, leader.sumMetric("tine_scrub_suspect_packs"))
	require.Zero(t, leader.sumMetric("tine_scrub_marked_checkpoints_total"))
}
