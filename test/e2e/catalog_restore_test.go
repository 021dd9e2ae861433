package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// saveCatalog returns a function that takes the cluster's one server back to this moment with the command method,
// which is "restore" or "recover".
func (h host) saveCatalog(method string) (rollBack func()) {
	h.Helper()
	server := h.cluster.ListNodes(devcluster.RoleServer)[0]
	runStopped := func(script string) {
		require.NoError(h, h.cluster.Kill(h.Context(), server.Name))
		h.runScript(server.Directory, script)
		require.NoError(h, h.cluster.Start(h.Context(), server.Name))
		require.NoError(h, h.cluster.WaitUntilReady(h.Context()))
	}
	if method == "restore" {
		name := h.runTine("cluster", "backup").Name
		return func() { runStopped("rm -r data; tine cluster restore --config server.toml --backup " + name) }
	}
	runStopped("cp -a data lagging")
	return func() {
		runStopped("rm -r data; mv lagging data; tine cluster recover --config server.toml --accept-loss")
	}
}

// collectPastBackupScript also deletes the garbage that the backup of saveCatalog has, which is then not the newest.
const collectPastBackupScript = "{ tine gc; tine cluster backup; tine gc; } > /dev/null"

func runWithEachRollback(t *testing.T, run func(t *testing.T, first, second host, method string)) {
	t.Parallel()
	for _, method := range []string{"restore", "recover"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			first.importScript("main", "echo base > base")
			run(t, first, second, method)
		})
	}
}

func TestNothingBuildsOnACheckpointThatWasCollectedAfterTheBackup(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, first, second host, method string) {
		data := first.newDirectory()
		first.runScript(data, "head -c 2M /dev/urandom > large")
		path := first.runTine("fork", "main", "--name", "job", "--keep-last", "1").Path
		first.runScript(path, "cp "+data+"/large .")
		first.runTine("checkpoint", "job")
		rollBack := first.saveCatalog(method)
		for index := range 4 {
			first.runScript(path, fmt.Sprint("rm -f large; echo ", index, " > counter"))
			first.runTine("checkpoint", "job")
			first.runScript("", collectPastBackupScript)
		}
		// The mount has the file of job@1 again, and the host still has the trees of job@1 in its cache.
		first.runScript(path, "cp "+data+"/large .")
		rollBack()
		first.waitForState("job", "fenced")

		first.runTine("rescue", "job", "--name", "rescued")
		second.runTine("verify", "rescued")
		second.runScript(second.runTine("mount", "rescued").Path, "cmp large "+data+"/large; grep 3 counter")

		first.requireError("corrupt", "job@1 has lost packs", "fork", "job")
		second.requireError("corrupt", "job@1 has lost packs", "mount", "job")
		second.requireError("corrupt", "job@1 has lost packs", "restore", "rescued", "job@1")
		first.requireError("corrupt", "job@1 has lost packs", "import", data, "job")
		first.requireError("unsaved_changes", "", "unmount", "job")
		require.Contains(t, first.runScript("", "tine log job"), "job@1 (corrupt)")
		require.Equal(t, "job@1\n", first.runScript("", "tine cluster status --json | jq -r '.corrupt_checkpoints[]'"))

		first.runScript("", "tine discard job; tine delete job; tine cluster resume-gc; tine gc; tine verify --all")
		require.Equal(t, "0\n", first.runScript("", "tine cluster status --json | jq .corrupt_checkpoint_count"))
	})
}

func TestNothingIsSharedWithAWorkspaceThatWasDeletedAfterTheBackup(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, first, second host, method string) {
		data := first.newDirectory()
		first.runScript(data, "head -c 2M /dev/urandom > large")
		first.runScript(first.runTine("fork", "main", "--name", "deleted").Path, "cp "+data+"/large .")
		first.runTine("unmount", "deleted", "--checkpoint")
		// A read caches the trees, so the next checkpoint finds the file there without asking the store.
		first.runScript("", "tine export deleted - > /dev/null")
		rollBack := first.saveCatalog(method)
		first.runScript("", "tine delete deleted; "+collectPastBackupScript)
		rollBack()

		first.runScript(first.runTine("fork", "main", "--name", "job").Path, "cp "+data+"/large .")
		first.runTine("checkpoint", "job")
		second.runTine("verify", "job")
	})
}

func TestCommitsThatLostTheirPacksAreImportedAgain(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	repository := h.newDirectory()
	const commit = gitIdentity + `commit() { echo $1 > file; git add .; git commit -qm $1; git tag $1; }
		`
	h.runScript(repository, commit+`git init -q -b main; commit trimmed; tine import --git . main --keep-last 2
		commit kept; tine import --git . main; tine fork main --name built --no-mount
		git switch -qc side; commit proposed; git switch -q main; tine import --git . main --rev proposed --detached
		tine run built --advance main@git:$(git rev-parse proposed) --rm -- true`)
	rollBack := h.saveCatalog("restore")
	h.runScript(repository, `tine delete --selector tine/derived-from; tine set main --keep-last 1`)
	h.waitUntil("the collection of the deleted packs", func() bool {
		// A pack's name starts with the id of its workspace.
		script := collectPastBackupScript +
			`; find . -path '*/packs/*' -type f -printf '%f\n' | cut -d- -f1 | sort -u | wc -l`
		return h.runScript(h.getStoreDirectory(), script) == "1\n"
	})
	rollBack()
	h.waitUntil("the audit", func() bool {
		return h.runScript("", "tine cluster status --json | jq .corrupt_checkpoint_count") == "3\n"
	})

	require.Equal(t, "proposed\nproposed\ntrimmed\n", h.runScript(repository, `
		saved=$(tine import --git . main --rev proposed --detached --json | jq -r .workspace)
		tine verify $saved >/dev/null
		tine run main@git:$(git rev-parse proposed) --rm -- cat file
		tine run built --advance main@git:$(git rev-parse proposed) --rm -- cat file
		tine run main@git:$(git rev-parse trimmed) --rm -- cat file`))
}

func TestDetachedImportBeforeTheAuditReturnsNoLostCheckpoint(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	repository := h.newDirectory()
	h.runScript(repository, gitIdentity+`git init -q -b main; echo kept > file; git add .; git commit -qm kept
		tine import --git . main; git switch -qc side; echo proposed > file; git commit -qam proposed
		tine import --git . main --detached`)
	rollBack := h.saveCatalog("restore")
	h.runTine("delete", "--selector", "tine/derived-from")
	h.waitUntil("the collection of the deleted packs", func() bool {
		script := collectPastBackupScript +
			`; find . -path '*/packs/*' -type f -printf '%f\n' | cut -d- -f1 | sort -u | wc -l`
		return h.runScript(h.getStoreDirectory(), script) == "1\n"
	})
	server := h
	server.node = h.cluster.ListNodes(devcluster.RoleServer)[0]
	audit := server.pauseAt("server-before-audit")
	defer audit.resume()
	rollBack()

	saved := h.runTine("import", "--git", repository, "main", "--detached")
	require.Equal(t, "proposed\n", h.runScript("", "tine run "+saved.Workspace+" --rm -- cat file"))
}

func TestNoRefGetsASecondMeaning(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, first, second host, method string) {
		digests := map[string]string{}
		save := func(h host, path, content string) reply {
			h.runScript(path, "echo "+content+" > file")
			saved := h.runTine("checkpoint", path)
			ref := fmt.Sprint(saved.Workspace, "@", saved.Sequence)
			require.NotContains(t, digests, ref)
			digests[ref] = saved.Digest
			return saved
		}
		path := first.runTine("fork", "main", "--name", "job").Path
		save(first, path, "kept")
		rollBack := first.saveCatalog(method)
		lost := save(first, path, "lost")
		save(first, first.runTine("fork", "main", "--name", "late").Path, "lost")
		rollBack()

		path = second.runTine("mount", "job").Path
		require.Greater(t, save(second, path, "new").Epoch, lost.Epoch)
		save(second, second.runTine("fork", "main", "--name", "late").Path, "new")
		second.requireError("not_found", "lost in a restore", "fork", "job@2")
		second.requireError("not_found", "", "fork", "late@1")
		require.Len(t, second.runTine("log", "job").Checkpoints, 3)
		require.Equal(t, []change{{"file", "modified"}}, second.runTine("diff", "job").Changes)

		second.requireError("not_found", "", "fork", "late@0")
		second.runTine("cluster", "resume-gc")
		later := second.runTine("fork", "main", "--name", "later")
		require.NotZero(t, later.Sequence)
		save(second, later.Path, "new")
		second.requireError("not_found", "", "fork", "later@1")
		require.Equal(t, []change{{"file", "added"}}, second.runTine("diff", "later@start", "later").Changes)
		require.Equal(t, later.Digest, second.runTine("restore", "later", "@start").Digest)
	})
}

func TestRescueOfAForkThatTheBackupLacksSharesItsSource(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", "head -c 2M /dev/urandom > large")
	rollBack := first.saveCatalog("restore")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "echo work > file")
	rollBack()
	first.waitForState("job", "fenced")
	first.waitUntil("the audit", func() bool {
		return first.runScript("", "tine cluster status --json | jq '.auditing == true'") == "false\n"
	})

	require.Less(t, first.runTine("rescue", "job", "--name", "rescued").UploadedBytes, uint64(1<<20))
	first.runScript("", "tine discard job; tine delete main; tine cluster resume-gc; "+collectPastBackupScript)
	second.waitForHealth(second.node, "200", "")
	second.runTine("verify", "rescued")
	second.runScript(second.runTine("mount", "rescued").Path, "cmp large "+source+"/large; grep work file")
}
