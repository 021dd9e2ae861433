package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestCheckpointContents(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	first.runScript(first.node.Directory, "touch verify-hints")
	first.importScript("main", "mkdir -p v1/src; echo 1 | tee settings.py v1/src/{main,parser,lexer}.c")

	t.Run("a copy-up takes the inode number of a deleted directory with the same lower one", func(t *testing.T) {
		h := first.withTest(t)
		for index := range 3 {
			name := fmt.Sprint("reuse", index)
			path := h.runTine("fork", "main", "--name", name).Path
			h.runScript(path, `cp -a v1 v2; echo edit | tee -a v2/src/{parser,lexer}.c; tine checkpoint
				rm -rf v2; mv v1 v2; tine restore @1
				touch note{1..20}; rm -rf v2/src; echo edit >> v1/src/main.c; tine checkpoint`)
			requireEqualContents(t, path, h.runTine("fork", name).Path)
		}
	})

	t.Run("directories have the whole second in which a restore ended", func(t *testing.T) {
		h := first.withTest(t)
		path := h.runTine("fork", "main", "--name", "second").Path
		// The edit and the restore share a second, so the restore moves its mtimes into the next one.
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1050 * time.Millisecond)))
		h.runScript(path, `echo 2 > settings.py; modified=$(stat -c %Y settings.py); tine restore @0
			mkdir -p var/log; touch -d @$((modified + 1)) var/log var; tine checkpoint`)
		require.DirExists(t, h.runTine("fork", "second").Path+"/var/log")
	})

	t.Run("a directory has the mtime and the attributes of a residue", func(t *testing.T) {
		h := first.withTest(t)
		h.runScript(h.runTine("fork", "main", "--name", "residue", "--exclude", "*.o").Path, `
			mkdir kept; touch kept/a.o; tine restore @0; cp -a kept copied; tine checkpoint`)
		require.Equal(t, "copied\nsettings.py\nv1\n", h.runScript(h.runTine("fork", "residue").Path, "ls"))
	})

	t.Run("a deleted and excluded .git stays deleted after a restart", func(t *testing.T) {
		h := first.withTest(t)
		h.importScript("repository", createRepository)
		path := h.runTine("fork", "repository", "--name", "deleted", "--exclude", ".git").Path
		h.runScript(path, "rm -rf .git; tine checkpoint; mkdir .git; tine checkpoint")
		h.killWorker()
		h.waitForState("deleted", "writable")
		require.Empty(t, h.runTine("status", "deleted").Changes)
		h.runTine("checkpoint", "deleted")
		require.NoDirExists(t, h.runTine("fork", "deleted").Path+"/.git")
	})
}

func TestUnmountFindsChangesThatEveryCheckpointHasMissed(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo old > file")
	h.runScript(h.node.Directory, "touch drop-incremental-changes")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "echo new > file; tine checkpoint")
	require.Empty(t, h.runTine("status", "job").Changes)
	h.runTine("unmount", "job", "--checkpoint")
	h.rescueKeptLayer("job", `"file" differs`)
	require.Equal(t, "new\n", h.runScript(h.runTine("mount", "rescued").Path, "cat file"))
}
