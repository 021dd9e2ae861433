package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestCheckpointSurvivesTheLossOfItsHost(t *testing.T) {
	t.Parallel()
	for _, store := range []string{
		devcluster.StoreDirectory, devcluster.StoreGarage, devcluster.StoreMinIO, devcluster.StoreLimited,
	} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{Store: store})
			source := first.newDirectory()
			require.NoError(t, treegen.New(1, 50_000).WriteDirectory(t.Context(), source, func(int) {}))
			imported := first.runTine("import", source, "main")
			mount := first.runTine("fork", "main", "--name", "job")
			expectedMount := reply{
				Workspace:  "job",
				Digest:     imported.Digest,
				Epoch:      1,
				ForkedFrom: "main@1",
				Path:       mount.Path,
				MountID:    mount.MountID,
				State:      "writable",
			}
			require.Equal(t, expectedMount, mount)

			const edit = `find . -type f | sort | sed -n '100p;20000p;40000p' |
		while read -r path; do echo edit >> "$path"; done`
			first.runScript(mount.Path, edit)
			first.runScript(source, edit)
			putCount := first.sumMetric("tine_store_write_requests_total")
			saved := first.runTine("checkpoint", "job", "-m", "three files")
			first.waitUntil("a stored head", func() bool { return !first.runTine("status", "job").Staged })
			require.LessOrEqual(t, first.sumMetric("tine_store_write_requests_total"), putCount+1)
			expected := describeTree(t, mount.Path, true)

			require.NoError(t, first.cluster.Kill(t.Context(), first.node.Name))
			require.NoError(t, os.RemoveAll(first.node.DataDirectory))
			second.requireError("lease_held", "--force", "mount", "job")
			resumed := second.runTine("mount", "job", "--force")
			require.Equal(t, saved.Digest, resumed.Digest)
			require.Equal(t, expected, describeTree(t, resumed.Path, true))
			requireEqualContents(t, source, resumed.Path)
			require.Greater(t, second.runTine("verify", "job").ObjectCount, uint64(50_000))
		})
	}
}

func TestWorkspaceLifecycle(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir sub; echo one > sub/file; echo two > gone")
	mount := h.runTine("fork", "main", filepath.Join(h.newDirectory(), "new"), "--name", "job", "--label", "team=a")
	require.Zero(t, h.runTine("checkpoint", "job").Sequence)

	h.runScript(mount.Path, "echo edit > sub/file; rm gone; touch new")
	expected := []change{{"gone", "deleted"}, {"new", "added"}, {"sub/file", "modified"}}
	require.Equal(t, expected, h.runTine("status", mount.Path+"/sub").Changes)
	h.requireError("unsaved_changes", "gone", "unmount", "job")
	h.requireError("lease_held", "job", "delete", "job")
	saved := h.runTine("checkpoint", "job", "-m", "first", "--request-id", "once")
	require.Equal(t, expected, other.runTine("diff", "main", "job").Changes)

	h.runScript(mount.Path, "touch unsaved")
	require.Equal(t, saved, h.runTine("checkpoint", "job", "--request-id", "once"))
	require.Equal(t, []change{{"unsaved", "added"}}, h.runTine("status", "job").Changes)
	h.runTine("discard", "job", "--request-id", "discard")
	require.NoDirExists(t, mount.Path)

	mount = h.runTine("mount", "job")
	h.runTine("discard", "job", "--request-id", "discard")
	require.Equal(t, saved.Digest, h.runTine("status", "job").Digest, "a repeated discard leaves a later mount")
	file, err := os.Open(mount.Path)
	require.NoError(t, err)
	h.requireError("busy", "", "unmount", "job")
	require.NoError(t, file.Close())
	h.runScript(mount.Path, "touch last")
	h.runTine("unmount", "job", "--checkpoint")

	history := other.runTine("log", "job").Checkpoints
	require.Len(t, history, 3)
	require.Equal(t, "first", history[1].Message)
	readOnly := other.runTine("mount", "--read-only", "job@1")
	other.runScript(readOnly.Path, "test -e new; test ! -e last; ! touch x 2> /dev/null")
	require.Len(t, other.runTine("list", "--selector", "team=a").Workspaces, 1)
	other.runTine("delete", "job")
	other.runTine("gc")
	require.Equal(t, "edit\n", other.runScript(readOnly.Path, "cat sub/file"), "a mount pins its snapshot")
	require.Len(t, other.runTine("list").Workspaces, 1)
}

func TestBadInputLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", "echo data > file; mkdir empty")
	mount := h.runTine("fork", "main", "--name", "taken")
	fresh := filepath.Join(h.newDirectory(), "fresh")
	withDevice := h.newDirectory()
	h.runScript(withDevice, "mknod null c 1 3")

	h.requireError("not_found", "missing", "fork", "missing", fresh)
	h.requireError("not_found", "main", "fork", "main@9", fresh)
	h.requireError("already_exists", "taken", "fork", "main", fresh, "--name", "taken")
	h.requireError("invalid_argument", "bad name", "fork", "main", fresh, "--name", "bad name")
	h.requireError("already_exists", "not empty", "fork", "main", source)
	h.requireError("already_exists", "inside the mount", "fork", "main", mount.Path+"/empty")
	h.requireError("not_found", "no-parent", "fork", "main", fresh, "--control-socket", "/no-parent/socket")
	h.requireError("not_found", fresh, "import", fresh, "other")
	h.requireError("invalid_argument", "not a directory", "import", source+"/file", "other")
	h.requireError("invalid_argument", "null", "import", withDevice, "other")
	h.requireError("invalid_argument", "[", "fork", "main", "--exclude", "[")
	h.requireError("not_found", "unknown", "checkpoint", "unknown")
	h.requireError("already_exists", "not empty", "export", "main", source)
	h.requireError("failed_precondition", "not fenced", "rescue", "taken", "--name", "other")

	require.NoDirExists(t, fresh)
	require.Len(t, h.runTine("list").Workspaces, 2)
	require.Len(t, h.runTine("list", "--local").Workspaces, 1)
	require.Empty(t, h.runTine("status", "taken").Changes)
}

func TestCorruptObjectNeverReachesAJob(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "head -c 3000000 /dev/urandom > altered; echo fine > intact")
	storeDirectory := first.cluster.ListNodes(devcluster.RoleStore)[0].DataDirectory
	first.runScript(
		storeDirectory, `printf XXXX | dd of="$(find . -type f -size +2M)" bs=1 seek=1500000 conv=notrunc status=none`,
	)
	// The import has left intact copies in the caches.
	hostGroup{first, second}.wipeCaches()
	hostGroup{first, second}.start()

	mount := second.runTine("fork", "main")
	require.Equal(
		t, "fine\ncat: altered: Input/output error\n",
		second.runScript(mount.Path, "cat intact; ! cat altered > /dev/null"),
	)
	verified := second.tryTine("verify", "--all")
	require.Equal(t, 1, verified.exitStatus)
	require.EqualValues(t, 2, verified.ErrorCount, "the import and its fork each have one")
	second.requireError("corrupt", "altered", "export", "main", second.newDirectory())
}

func TestConcurrentMountsOfOneSnapshotGetTheirOwnPaths(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo data > file")
	require.Equal(t, strings.Repeat("data\n", 48), h.runScript("", `seq 48 | xargs -P 8 -n 1 bash -ec '
		path=$(tine mount --read-only main --json | jq -r .path); cat "$path/file"; tine unmount "$path" > /dev/null'`))
}
