package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestRescueWithoutItsBaseEqualsTheCheckpoint(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	rollBack := h.saveCatalog("restore")
	h.importScript("main", `mkdir -p build moved/inner gone replaced empty; seq 500000 > large; ln -s large link
		for name in build/rules build/edited moved/inner/file moved/x.log gone/file replaced/old linked renamed; do
			echo $name > $name; done; ln linked moved/alias; ln large large-alias`)
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "build/", "--exclude", "target/*.log").Path
	h.runScript(path, `mknod null c 1 3; mkfifo pipe; echo new > build/output; echo more >> build/edited
		mv moved target; rm -r gone replaced; mkdir replaced; echo new > replaced/new; echo more >> linked
		mv renamed target/inner; chmod 700 empty`)
	saved := h.runTine("checkpoint", "job")
	rollBack()

	output := h.runScript("", "tine rescue job --name rescued 2>&1")
	require.Contains(t, output, `"./null"`)
	require.Equal(t, saved.Digest, h.runTine("log", "rescued").Checkpoints[0].Digest)
	h.runScript("", "tine discard job; tine cluster resume-gc; tine gc --full-scan; tine verify rescued")
	require.Equal(t, "build/rules\n", h.runScript("", "tine export rescued - | tar -xO ./build/rules"))
}

// startWithCollectedBase returns a host that has come back after its removal, with the fenced mount "job".
func startWithCollectedBase(t *testing.T) host {
	h, second := startHosts(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	h.importScript("main", "mkdir sub; echo base > sub/base; echo base > sub/edited")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo unsaved | tee -a sub/edited > sub/new; sync -f .")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	second.waitUntil("the removal of the lapsed host", func() bool {
		return strings.Contains(second.runScript("", "tine cluster remove-host --lapsed-for 1ms"), "released 1 mounts")
	})
	second.runScript("", "tine delete job; tine delete main; tine gc --full-scan")
	require.NoError(t, h.cluster.Kill(t.Context(), second.node.Name))
	require.NoError(t, os.RemoveAll(filepath.Join(h.node.DataDirectory, "cache")))
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitUntil("the fencing", func() bool { return h.tryTine("checkpoint", "job").Error.Code == "fenced" })
	return h
}

func TestRescueAfterARemovalByAgeHasTheFilesOfItsBase(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "scheduled-removal-frees-base", "the rescue is incomplete") {
		return
	}
	h := startWithCollectedBase(t)
	require.NotContains(t, h.runScript("", "tine rescue job --name rescued 2>&1"), "incomplete")
	require.Equal(t, "base\n", h.runScript("", "tine export rescued - | tar -xO ./sub/base"))
}

func TestRescueKeepsTheLayersFilesWhenItsBaseIsCollected(t *testing.T) {
	t.Parallel()
	h := startWithCollectedBase(t)
	require.Contains(t, h.runScript("", "tine rescue job --name rescued 2>&1"), "the rescue is incomplete")
	h.runTine("verify", "rescued")
	require.Equal(t, "base\nunsaved\nunsaved\n", h.runScript(h.runTine("mount", "rescued").Path, "cat sub/*"))
}

func TestRescueWaitsUntilTheMountIsReadOnly(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	path := first.runTine("fork", "main", "--name", "job").Path
	accessSwitch := first.pauseAt("access-switch")
	second.runTine("mount", "job", "--force")
	waitForReply := first.startTine("rescue", "job", "--name", "rescued")
	accessSwitch.waitUntilReached()
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(pollInterval) {
		require.Empty(t, second.tryTine("log", "rescued").Checkpoints, "the rescue precedes the read-only switch")
	}
	first.runScript(path, "echo accepted > late")
	accessSwitch.resume()
	require.Zero(t, waitForReply().Error)
	require.Equal(t, "accepted\n", second.runScript("", "tine export rescued - | tar -xO ./late"))
}
