package e2e

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// requireWarning runs a command that must succeed with one warning that has text, or with none if text is empty.
func (h host) requireWarning(text string, arguments ...string) {
	h.Helper()
	output, err := h.newCommand("/", append([]string{devclustertest.GetBinary(), "--json"}, arguments...)...).Output()
	require.NoError(h, err, "tine %q: %s", arguments, output)
	var result struct{ Warnings []string }
	require.NoError(h, json.Unmarshal(output, &result))
	warnings := result.Warnings
	if text == "" {
		require.Empty(h, warnings, "tine %q", arguments)
		return
	}
	require.Len(h, warnings, 1, "tine %q", arguments)
	require.Contains(h, warnings[0], text)
}

func TestOutputThatCanLookFreshIsReported(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", `echo 'wait: ; @echo started; cat' > Makefile; echo 1 > a.c`)

	t.Run("a build during a restore", func(t *testing.T) {
		h := first.withTest(t)
		mount := h.runTine("fork", "main")
		neighbour := h.runTine("fork", "main")
		build := h.newCommand(mount.Path, "make")
		input, inputErr := build.StdinPipe()
		output, outputErr := build.StdoutPipe()
		require.NoError(t, errors.Join(inputErr, outputErr, build.Start()))
		_, err := output.Read(make([]byte, 100))
		require.NoError(t, err)
		h.runScript("", "echo 2 | tee "+mount.Path+"/a.c "+neighbour.Path+"/a.c")
		h.requireWarning("", "restore", neighbour.Workspace, "main")
		h.requireWarning("make was running", "restore", mount.Workspace, "main")
		require.NoError(t, errors.Join(input.Close(), build.Wait()))
		h.runScript(mount.Path, "echo 3 > a.c")
		h.requireWarning("", "restore", mount.Workspace, "main")
	})

	t.Run("no build file", func(t *testing.T) {
		h := first.withTest(t)
		h.importScript("script", "echo stale > output; touch -d yesterday output; echo edit > input")
		mount := h.runTine("fork", "script")
		h.runScript(mount.Path, "cp input output")
		h.requireWarning("", "restore", mount.Workspace, "script")
		h.runScript(mount.Path, "test input -nt output")
	})

	t.Run("an excluded input", func(t *testing.T) {
		h := first.withTest(t)
		mount := h.runTine("fork", "main", "--exclude", "settings")
		h.runScript(mount.Path, "touch -d yesterday settings; echo 2 > a.c")
		h.requireWarning("", "restore", mount.Workspace, "main")
		h.runScript(mount.Path, "echo 2 > settings; cp settings a.c")
		h.requireWarning(`the excluded "settings"`, "restore", mount.Workspace, "main")
		h.runScript(mount.Path, "rm settings; mkdir settings; echo 3 | tee settings/a a.c")
		h.requireWarning(`the excluded "settings/"`, "restore", mount.Workspace, "main")
	})

	t.Run("an excluded output that checkpoints keep", func(t *testing.T) {
		h := first.withTest(t)
		h.importScript("built", "mkdir out; echo 1 | tee a.c out/a")
		h.importScript("built", "mkdir out; echo 2 | tee a.c out/a")
		mount := h.runTine("fork", "built", "--exclude", "out/")
		h.requireWarning("can look fresh in a fork", "restore", mount.Workspace, "built@1", "--mtimes=now")
	})

	t.Run("a symlink that leaves the mount", func(t *testing.T) {
		h := first.withTest(t)
		h.importScript("linked", "ln -s /usr/bin/gcc compiler")
		mount := h.runTine("fork", "linked")
		h.runScript(mount.Path, "ln -sf /usr/bin/clang compiler")
		h.requireWarning(`symlink "compiler"`, "restore", mount.Workspace, "linked")
	})

	t.Run("a path that had other files", func(t *testing.T) {
		h := first.withTest(t)
		path := h.newDirectory()
		h.requireWarning("", "fork", "main", path, "--name", "first")
		h.runScript(path, "echo 2 > a.c")
		h.runTine("unmount", "first", "--checkpoint")
		h.requireWarning("", "mount", "first", path)
		h.runScript(path, "echo 3 > a.c")
		h.runTine("discard", "first")
		h.requireWarning(path, "mount", "first", path)
		h.runTine("unmount", "first")
		h.requireWarning(path, "fork", "main", path)
	})

	t.Run("a shared target directory", func(t *testing.T) {
		h := first.withTest(t)
		path := h.newDirectory()
		const run = " tine run main --rm --at $PWD -- true"
		require.Contains(t, h.runScript(path, "CARGO_TARGET_DIR=$PWD-target"+run), "warning: CARGO_TARGET_DIR")
		require.Empty(t, h.runScript(path, "CARGO_TARGET_DIR=$PWD/target"+run+"; CARGO_TARGET_DIR=target"+run))
	})
}
