package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// startWithCopiedHardLink creates the workspace "parent", which has one hard link both at its old, excluded paths and
// below the directory that those were moved to.
func startWithCopiedHardLink(t *testing.T) host {
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir -p cache/cache/sub; echo base > cache/a; ln cache/a cache/cache/sub/b")
	path := h.runTine("fork", "main", "--name", "parent", "--exclude", "cache/").Path
	h.runScript(path, "mv cache moved; mkdir cache; tine checkpoint")
	return h
}

func TestCheckpointHasAWriteToACopiedHardLinkThatWasMoved(t *testing.T) {
	t.Parallel()
	h := startWithCopiedHardLink(t)
	path := h.runTine("fork", "parent", "--name", "job").Path
	h.runScript(path, `touch new cache/new; tine checkpoint
		echo edit >> cache/a; mv moved/cache/sub kept; tine checkpoint`)
	require.Equal(t, h.runScript(path, "cat kept/b"), h.runScript(h.runTine("fork", "job").Path, "cat kept/b"))
}

func TestCheckpointHasAWriteToACopiedHardLinkThatIsNoLongerExcluded(t *testing.T) {
	t.Parallel()
	h := startWithCopiedHardLink(t)
	h.runTine("set", "parent", "--clear-exclude")
	path := h.runTine("fork", "parent", "--name", "job").Path
	h.runScript(path, "echo edit >> cache/a; tine checkpoint")
	const script = "cat cache/a moved/cache/sub/b"
	require.Equal(t, h.runScript(path, script), h.runScript(h.runTine("fork", "job").Path, script))
}

func TestLastNameOfACopiedHardLinkKeepsAWrite(t *testing.T) {
	t.Parallel()
	h := startWithCopiedHardLink(t)
	path := h.runTine("fork", "parent").Path
	expected := h.runScript(h.runTine("fork", "parent").Path, "echo edit >> cache/a; cat moved/cache/sub/b")
	actual := h.runScript(path, "echo edit >> cache/a; rm -r cache; cat moved/cache/sub/b")
	require.Equal(t, expected, actual, "the write is lost")
}

func TestForkCountsTheNamesOfAnExcludedHardLink(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir cache; echo base > a; ln a cache/b; ln a cache/c")
	h.runScript(h.runTine("fork", "main", "--name", "job", "--exclude", "cache/").Path, "rm a; tine checkpoint")
	linkCount := h.runScript(h.runTine("fork", "job").Path, "stat -c %h cache/b")
	require.Equal(t, "2\n", linkCount, "st_nlink differs from the name count")
}

func TestCopiedHardLinkIsOneFileInAForkAnExportAndARestore(t *testing.T) {
	t.Parallel()
	h := startWithCopiedHardLink(t)
	h.runTine("set", "parent", "--clear-exclude")
	exportPath := filepath.Join(h.newDirectory(), "export")
	h.runTine("export", "parent", exportPath)
	h.importScript("empty", "true")
	restoredPath := h.runTine("fork", "empty", "--name", "restored").Path
	h.runTine("restore", "restored", "parent")
	for _, path := range []string{h.runTine("fork", "parent").Path, exportPath, restoredPath} {
		require.Equal(t, "3\n3\n3\n", h.runScript(path, "stat -c %h cache/a cache/cache/sub/b moved/cache/sub/b"), path)
	}
}

func TestOnlyRemainingNameOfAHardLinkKeepsAWrite(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir cache; echo base > a; ln a cache/b")
	h.runScript(h.runTine("fork", "main", "--name", "parent", "--exclude", "cache/").Path, "rm a; tine checkpoint")
	h.runTine("set", "parent", "--clear-exclude")
	const script = "stat -c %h cache/*; cat cache/*"
	path := h.runTine("fork", "parent", "--name", "job").Path
	require.Equal(t, "1\nbase\n", h.runScript(path, script))
	h.runScript(path, "echo edit >> cache/b; ln cache/b cache/c; tine checkpoint")
	require.Equal(t, "2\n2\nbase\nedit\nbase\nedit\n", h.runScript(h.runTine("fork", "job").Path, script))
}

// The stored count of both files is 2, and overlayfs copies them up with no entry in its index.
func TestOnlyRemainingNameOfAHardLinkSurvivesARestart(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir cache; echo a > a; echo b > b; ln a b cache")
	h.runScript(h.runTine("fork", "main", "--name", "parent", "--exclude", "cache/").Path, "rm a b; tine checkpoint")
	path := h.runTine("fork", "parent", "--name", "job").Path
	h.runScript(path, "echo edit >> cache/a; mv cache/b moved")
	h.restartHost("job")
	const script = "ls . cache > /dev/null; echo again >> moved; cat cache/a moved; tine checkpoint > /dev/null"
	require.Equal(t, "a\nedit\nb\nagain\n", h.runScript(path, script))
	require.Equal(t, "b\nagain\n", h.runScript(h.runTine("fork", "job").Path, "cat moved"))
}

// The copy-up separates the saved name from the base's excluded one in the next checkpoint, so status must list it.
func TestStatusAgreesWithDiffAfterALinkAtAnExcludedPath(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir cache; echo a > linked; ln linked cache/old; echo b > plain")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "cache/").Path
	h.runScript(path, "ln linked cache/new; ln plain cache/plain")
	expected := []change{{"linked", "modified"}}
	require.Equal(t, expected, h.runTine("status", "job").Changes)
	h.runTine("checkpoint", "job")
	require.Equal(t, expected, h.runTine("diff", "job").Changes)
	require.Empty(t, h.runTine("status", "job").Changes)
	require.Equal(t, "1\n1\n", h.runScript(h.runTine("fork", "job").Path, "stat -c %h linked cache/old"))
}

func TestNewNamesOfAHardLinkWithOneNameStayOneFileAfterARestart(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir cache; echo a > a; ln a cache")
	h.runScript(h.runTine("fork", "main", "--name", "parent", "--exclude", "cache/").Path, "rm a; tine checkpoint")
	path := h.runTine("fork", "parent", "--name", "job").Path
	h.runScript(path, "mkdir one two; ln cache/a one/file; ln cache/a two/file")
	h.restartHost("job")
	other := h.runTine("fork", "parent").Path
	require.Equal(t, "a\nsame\n",
		h.runScript(path, "exec 3< one/file; cat "+other+"/cache/a; if test one/file -ef two/file; then echo same; fi"))
}
