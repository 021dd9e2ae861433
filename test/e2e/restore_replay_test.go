package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestMountKeepsTheLinksAndTimeOfAChangedRestoredFile(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", `mkdir src; echo 1 | tee src/a pair tool; ln pair other; ln -s a src/symlink
		find . -exec touch -h -d @1000 {} +`)
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo abandoned | tee src/a pair tool; rm src/symlink")
	h.runTine("restore", "job", "main")
	h.runScript(path, "cp -al src dist; mv other renamed; chmod +x tool")
	h.runTine("checkpoint", "job")
	path = h.remountOn(h, "job")
	require.Empty(t, h.runTine("status", "job").Changes)
	require.Empty(t, h.runScript(path, "find -type f ! -newermt @2000"))
	require.Equal(t, "2\n2\n", h.runScript(path, "echo 2 | tee src/a > pair; cat dist/a renamed"))
}

func TestMountFindsARestoreAfterAGapOfSequences(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch base")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "touch abandoned")
	h.runTine("unmount", "job", "--checkpoint")
	h.saveCatalog("recover")()
	path := h.runTine("mount", "job").Path
	h.runTine("restore", "job", "job@0")
	h.runScript(path, "touch -d @1000 extracted")
	h.runTine("checkpoint", "job")
	require.Equal(t, "1000\n", h.runScript(h.remountOn(h, "job"), "stat -c %Y extracted"))
}

// The replay has left the mtime of a directory changed, which is no job's write.
func TestUnmountOfAMountThatWasFencedInItsReplayKeepsNoLayer(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir sub; touch sub/edited sub/removed")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "echo new > sub/edited; rm sub/removed")
	h.runTine("restore", "job", "main")
	h.runTine("unmount", "job")

	path := h.newDirectory()
	step := h.pauseAt("restore-directory-mtime")
	mount := h.newCommand("", devclustertest.GetBinary(), "mount", "job", path)
	require.NoError(t, mount.Start())
	step.waitUntilReached()
	require.NoError(t, mount.Process.Kill()) // A repetition would remove the mount.
	require.Error(t, mount.Wait())
	other.runTine("mount", "job", "--force")
	h.waitForState(path, "fenced")
	h.killWorker()
	step.resume()

	h.runTine("unmount", path)
	h.waitForUnmountedLayers(0)
	require.Empty(t, h.listLocalStates())
}

// No graft can replace the root, so a replay must copy each of its files.
func TestMountSucceedsIfItsReplayDoesNotFitInTheLayer(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", "head -c 12M < <(yes) | split -b 1M; touch -d @1000 * .")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "rm *")
	h.runTine("restore", "job", "main")
	h.runTine("unmount", "job")

	path := h.newDirectory()
	h.requireWarning("the layer has no room", "mount", "job", path, "--max-bytes", "8MiB")
	requireEqualTrees(t, source, path)
	h.runScript(path, "head -c 7M /dev/zero > output")
	h.runTine("discard", "job")

	path = h.runTine("mount", "job", "--max-bytes", "32MiB").Path
	require.Equal(t, "12\n", h.runScript(path, "find . -type f -newermt @2000 | wc -l"))
}

// The first restore changes only output. The replay of the second, which changes input, does not fit.
func TestSkippedReplayKeepsAnOutputStaleAfterAnUnorderedOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ outputSize, assetSize string }{
		"too large by itself":       {outputSize: "1", assetSize: "12M"},
		"too large after the first": {outputSize: "8M", assetSize: "8M"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			h.importScript("main", "head -c "+test.outputSize+" < <(yes) > output; head -c "+test.assetSize+
				" < <(yes) > asset; echo 1 > input; touch -d @1000 asset input .; touch -d @1100 output")
			path := h.runTine("fork", "main", "--name", "job").Path
			h.runScript(path, "echo 2 > input")
			h.runTine("checkpoint", "job")
			h.runScript(path, "echo 1 > input; touch -d @1000 input; rm output")
			h.runTine("restore", "job", "main", "--mtimes", "now")
			h.runScript(path, "rm asset")
			h.runTine("restore", "job", "job@1")
			h.runTine("unmount", "job")

			path = h.newDirectory()
			h.requireWarning("the layer has no room", "mount", "job", path, "--max-bytes", "20MiB")
			require.Equal(t, "input\n", h.runScript(path, "find input -newer output"))
			h.runTine("discard", "job")

			path = h.runTine("mount", "job", "--max-bytes", "64MiB").Path
			require.Equal(t, "input\n", h.runScript(path, "find input -newer output"))
			require.Empty(t, h.runScript(path, "find -type f ! -newermt @2000"))
		})
	}
}
