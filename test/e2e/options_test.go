package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestExcludedFilesAreKeptButNeverSaved(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	mount := first.runTine(
		"fork", "main", "--name", "job", "--exclude", "node_modules/", "--exclude", "*.log", "--autosave", "200ms",
	)
	first.runScript(mount.Path, "mkdir node_modules; touch node_modules/f build.log; touch kept")
	first.waitUntil("an autosave", func() bool { return len(first.runTine("status", "job").Changes) == 0 })

	fork := second.runTine("fork", "job")
	require.Equal(t, "kept\n", second.runScript(fork.Path, "ls"))
	second.runScript(fork.Path, "touch inherited.log other")
	require.Equal(t, []change{{"other", "added"}}, second.runTine("status", fork.Workspace).Changes)
	first.requireError("unsaved_changes", "--discard-excluded", "unmount", "job")
	first.runTine("unmount", "job", "--discard-excluded")
}

func TestWorkspacesOfOneHostShareAnInstallation(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	dependencies := first.newDirectory()
	first.runScript(dependencies, "for i in $(seq 100); do head -c 30000 /dev/urandom > $i; done")
	install := func(name string) (mount, saved reply) {
		mount = first.runTine("fork", "main", "--name", name)
		first.runScript(mount.Path, "cp -r "+dependencies+" vendor")
		return mount, first.runTine("checkpoint", name)
	}
	install("a")
	_, saved := install("b")
	require.Less(t, saved.UploadedBytes, uint64(50_000))

	first.runTine("unmount", "a")
	first.runTine("delete", "a")
	first.runTine("gc")
	mount, _ := install("c")
	requireEqualTrees(t, mount.Path, second.runTine("fork", "c").Path)
	second.runTine("verify", "--all")
}

func TestDrainSavesAndRejectsNewMounts(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "echo unsaved > file")
	first.runTine("host", "drain", "--unmount")
	first.requireError("unavailable", "draining", "fork", "main")
	require.Equal(t, "unsaved\n", second.runScript(second.runTine("mount", "job").Path, "cat file"))
	first.runTine("host", "resume")
	first.runTine("fork", "main")
}

func TestImportRejectsAnExcludePatternThatTheWorkspaceLacks(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", "touch file")
	h.runScript(source, "echo secret > .env")
	h.requireError("failed_precondition", "tine set", "import", source, "main", "--exclude", ".env")
	h.runTine("set", "main", "--exclude", ".env")
	h.runTine("import", source, "main", "--exclude", ".env")
	require.Equal(t, "file\n", h.runScript(h.runTine("fork", "main").Path, "ls -A"))
}

func TestImportAppliesLabelsAndRetentionToAnExistingWorkspace(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", "touch file")
	h.runTine("set", "main", "--label", "team=build", "--label", "version=1")
	h.runScript(source, "touch other")
	getOptions := func() string {
		return h.runScript("", `tine list --json | jq -cS '.workspaces[0] | [.labels, .keep_last, .ttl_seconds]'`)
	}

	h.requireError("not_found", "missing", "import", source+"/missing", "main", "--keep-last", "1")
	require.Equal(t, `[{"team":"build","version":"1"},null,null]`+"\n", getOptions())

	arguments := []string{
		"import", source, "main", "--label", "version=2", "--keep-last", "1", "--ttl", "1h", "--request-id", "import",
	}
	h.runTine(arguments...)
	require.Equal(t, `[{"team":"build","version":"2"},1,3600]`+"\n", getOptions())
	require.Len(t, h.runTine("log", "main").Checkpoints, 1)

	h.runTine("set", "main", "--label", "version=3")
	h.runTine(arguments...)
	h.runTine("import", source, "main", "--label", "team=release")
	require.Equal(t, `[{"team":"release","version":"3"},1,3600]`+"\n", getOptions())
}
