package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

const listFileTimes = "find . -type f -printf '%p %T@\n' | sort"

func TestRestoreHasTheMtimesOfItsMode(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", `mkdir -p gone/sub kept; echo 1 | tee old kept/newer gone/sub/file
		touch -d @1000 old gone/sub/file; touch -d @2000 kept/newer`)
	start := func(t *testing.T, arguments ...string) (host, reply) {
		t.Parallel()
		h := first.withTest(t)
		return h, h.runTine(append([]string{"fork", "main"}, arguments...)...)
	}
	const listNewFiles = "find . -type f -newermt @3000 | sort | xargs"

	t.Run("stored, also for the files of earlier restores", func(t *testing.T) {
		h, mount := start(t)
		for _, edit := range []string{"echo 2 > old", ":"} {
			h.runScript(mount.Path, "echo 2 > old; rm -r gone; tine restore main; "+edit)
			require.Equal(t, mount.Digest, h.runTine("restore", mount.Workspace, "main", "--mtimes=stored").Digest)
			require.Equal(t, h.runScript(source, listFileTimes), h.runScript(mount.Path, listFileTimes))
		}
	})

	t.Run("now, also in a later mount", func(t *testing.T) {
		h, mount := start(t)
		h.runScript(mount.Path, "echo 2 > old")
		require.Equal(t, mount.Digest, h.runTine("restore", mount.Workspace, "main", "--mtimes=now").Digest)
		require.Equal(t, "./old\n", h.runScript(mount.Path, listNewFiles))
		require.Equal(t, "./old\n", h.runScript(h.remountOn(h, mount.Workspace), listNewFiles))
	})

	t.Run("an unknown mode", func(t *testing.T) {
		h, mount := start(t)
		h.requireError("invalid_argument", `"stored"`, "restore", mount.Workspace, "main", "--mtimes=old")
	})

	t.Run("with the excluded files discarded", func(t *testing.T) {
		h, mount := start(t, "--exclude", "*.o", "--exclude", "/build/")
		for _, edit := range []string{"mkdir new; touch new/a.o new/a.c; echo 2 > old", ":"} {
			h.runScript(mount.Path, edit+"; mkdir -p build/sub; touch build/sub/a kept/b.o; tine checkpoint")
			restored := h.runTine("restore", mount.Workspace, "main", "--mtimes=stored", "--discard-excluded")
			require.Equal(t, mount.Digest, restored.Digest)
			requireEqualContents(t, source, mount.Path)
			require.Equal(t, h.runScript(source, listFileTimes), h.runScript(mount.Path, listFileTimes))
		}
	})
}

func TestDiscardedExcludedPathsGetTheVersionsOfTheTarget(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main",
		"mkdir -p build/sub keep; echo saved | tee build/{a,sub/b} keep/c.o; ln -s a build/l")
	for edit, keepsDigest := range map[string]bool{
		"chmod 700 build": true, "touch keep/c.o": true, "echo more >> build/a; touch build/sub/new": true,
		"rm -r build; mkdir build": false, "rm keep/c.o build/sub/b build/l; mkdir build/l": false,
	} {
		mount := h.runTine("fork", "main", "--exclude", "*.o", "--exclude", "/build/")
		h.runScript(mount.Path, edit)
		restored := h.runTine("restore", mount.Workspace, "main", "--mtimes=stored", "--discard-excluded")
		requireEqualContents(t, source, mount.Path)
		require.Equal(t, h.runScript(source, listFileTimes), h.runScript(mount.Path, listFileTimes), edit)
		if keepsDigest {
			require.Equal(t, mount.Digest, restored.Digest, edit)
		}
	}
}

func TestRestoreKeepsTheOrderOfMtimesAfterACrash(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch -d @1000 output; touch -d @2000 input")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo built > output")
	step := h.pauseAt("restore-before-swap")
	waitForReply := h.startTine("restore", "job", "main")
	step.waitUntilReached()
	h.killWorker()
	step.resume()
	waitForReply()
	h.runTine("checkpoint", "job")
	h.runScript(path, "test ! -s output; test input -nt output")
}

func TestStoredMtimesRebuildWhatExcludedAndExternalInputsAffect(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", copyRuleScript+"echo 1 > output; touch -d yesterday output")
	path := h.runTine("fork", "main", "--exclude", "input").Path
	h.runScript(path, "echo 2 | tee input output; tine restore main --mtimes=stored")
	require.Equal(t, "2\n", h.runScript(path, buildOutputScript))

	external := h.newDirectory()
	h.runScript(external, "echo 1 > first; echo 2 > second")
	h.importScript("linked", copyRuleScript+"ln -s "+external+"/first input")
	path = h.runTine("fork", "linked", "--exclude", "output").Path
	h.runScript(path, "ln -sf "+external+"/second input; make; tine restore linked --mtimes=stored --discard-excluded")
	require.Equal(t, "1\n", h.runScript(path, buildOutputScript))
}
