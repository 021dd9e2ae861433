package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// A restore can show one directory of the base under two names, of which neither is a rename.
func TestExcludedFileGetsNoSavedVersionFromAnotherDirectory(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir out; echo data > out/data")
	h.runScript(h.runTine("fork", "main", "--name", "targets").Path, `
		mv out tmp; echo first > tmp/secret; tine checkpoint
		mkdir out; mv tmp/data out; echo second > tmp/secret; tine checkpoint`)
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "/out/secret").Path
	h.runScript(path, "echo excluded > out/secret")
	h.runScript(path, `tine restore job targets@1; echo edit > out/data; tine checkpoint
		tine restore job targets@2; rm tmp/secret; tine restore job targets@2`)
	restored := h.runTine("checkpoint", "job")
	require.Equal(t, restored.Digest, h.runTine("unmount", "job", "--checkpoint", "--discard-excluded").Digest)
}

func TestDiscardOfExcludedFilesRemovesTheDirectoriesThatWereKeptForThem(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", "mkdir -p app/sub; touch app/a.c app/sub/a.o")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "*.o").Path
	h.runScript(path, `mv app web; tine restore job job@0 --mtimes=stored; test -e web/sub/a.o
		tine restore job job@0 --mtimes=stored --discard-excluded`)
	requireEqualTrees(t, source, path)
	require.Empty(t, h.runTine("status", "job").Changes)
}
