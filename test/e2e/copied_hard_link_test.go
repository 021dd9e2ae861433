package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

// startWithCopiedHardLink creates the workspace "parent", which has one hard link both at its old, excluded paths and
// below the directory that those were moved to.
func startWithCopiedHardLink(t *testing.T) host {
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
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
	if knownbug.ExpectFailure(t, "excluded-hard-link-has-wrong-count", "the write is lost") {
		return
	}
	h := startWithCopiedHardLink(t)
	path := h.runTine("fork", "parent").Path
	expected := h.runScript(h.runTine("fork", "parent").Path, "echo edit >> cache/a; cat moved/cache/sub/b")
	actual := h.runScript(path, "echo edit >> cache/a; rm -r cache; cat moved/cache/sub/b")
	require.Equal(t, expected, actual, "the write is lost")
}

func TestForkCountsTheNamesOfAnExcludedHardLink(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "excluded-hard-link-has-wrong-count", "st_nlink differs from the name count") {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir cache; echo base > a; ln a cache/b; ln a cache/c")
	h.runScript(h.runTine("fork", "main", "--name", "job", "--exclude", "cache/").Path, "rm a; tine checkpoint")
	linkCount := h.runScript(h.runTine("fork", "job").Path, "stat -c %h cache/b")
	require.Equal(t, "2\n", linkCount, "st_nlink differs from the name count")
}
