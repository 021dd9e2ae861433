package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func (h host) getStoreDirectory() string {
	return h.cluster.ListNodes(devcluster.RoleStore)[0].DataDirectory
}

// restartWithStore changes the store_dir of a server or host.
func (h host) restartWithStore(node devcluster.Node, directory string) {
	h.Helper()
	h.runScript("", `sed -i "s|^store_dir = .*|store_dir = '`+directory+`'|" `+node.ConfigPath)
	require.NoError(h, h.cluster.Kill(h.Context(), node.Name))
	if node.Role == devcluster.RoleHost {
		require.NoError(h, h.cluster.DetachMounts(h.Context(), node.Name))
	}
	require.NoError(h, h.cluster.Start(h.Context(), node.Name))
}

// waitForHealth waits until the node's /healthz has the HTTP status, and a body that contains text.
func (h host) waitForHealth(node devcluster.Node, status, text string) {
	h.Helper()
	h.waitUntil("/healthz "+status+" "+text, func() bool {
		output := h.runScript("", "curl -s -w '%{http_code}' http://"+node.MetricsAddress+"/healthz")
		return strings.HasSuffix(output, status) && strings.Contains(output, text)
	})
}

func TestHostRejectsAnotherStore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ script, reason string }{
		"misspelled": {"true", "no marker"},
		"copied":     {"mkdir $OTHER; cp -a $STORE/* $OTHER", "copy of the store"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			first.importScript("main", "echo original > file")
			path := first.runTine("fork", "main", "--name", "job").Path
			first.runScript(path, "echo edited > file; sync file")
			other := filepath.Join(first.newDirectory(), "store")
			first.runScript("", "STORE="+first.getStoreDirectory()+" OTHER="+other+"; "+test.script+"; mkdir -p $OTHER")
			listPacks := "find . -path '*/packs/*' -type f | sort"
			packsBefore := first.runScript(other, listPacks)

			first.restartWithStore(first.node, other)
			first.waitForState("job", "writable")
			first.requireError("failed_precondition", test.reason, "unmount", "job", "--checkpoint")
			first.requireError("failed_precondition", test.reason, "fork", "main")
			first.requireError("failed_precondition", test.reason, "import", first.newDirectoryWithFile(), "imported")
			first.waitForHealth(first.node, "503", test.reason)
			require.EqualValues(t, 1, first.sumMetric("tine_store_rejected"))
			require.Equal(t, packsBefore, first.runScript(other, listPacks))

			first.restartWithStore(first.node, first.getStoreDirectory())
			first.waitForHealth(first.node, "200", "")
			first.waitForState("job", "writable")
			first.runTine("unmount", "job", "--checkpoint")
			require.Equal(t, "edited\n", second.runScript(second.runTine("mount", "job").Path, "cat file"))
		})
	}
}

func (h host) newDirectoryWithFile() string {
	directory := h.newDirectory()
	h.runScript(directory, "head -c 10000 /dev/urandom > file")
	return directory
}

func TestServerRejectsAnotherStore(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	first.importScript("garbage", "echo data > file")
	first.runTine("delete", "garbage")
	server := first.cluster.ListNodes(devcluster.RoleServer)[0]
	other := first.newDirectory()

	first.restartWithStore(server, other)
	first.waitForHealth(first.node, "200", "")
	first.requireError("failed_precondition", "no marker", "gc")
	first.requireError("failed_precondition", "no marker", "cluster", "backup")
	first.waitForHealth(server, "503", "no marker")
	// Without the leader's confirmation, the host's store might be a copy.
	first.requireError("unavailable", "", "import", first.newDirectoryWithFile(), "main", "--timeout", "3s")
	require.Empty(t, first.runScript(other, "find . -type f"))

	first.restartWithStore(server, first.getStoreDirectory())
	first.waitForHealth(server, "200", "")
	first.waitForHealth(first.node, "200", "")
	first.importScript("main", "echo data > file")
	first.runScript("", "tine gc --json | jq -e '.deleted_pack_count > 0'; tine verify main")
}

// The host can verify nothing, and must serve its mounts all the same.
func TestHostRestartsWithNoServerAndVerifiesItsStoreLater(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	second.importScript("main", "echo uncached > file")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.runScript(path, "echo unsaved > other; sync other .")
	server := first.cluster.ListNodes(devcluster.RoleServer)[0]
	require.NoError(t, first.cluster.Kill(t.Context(), server.Name))
	first.restartDaemon()
	require.Equal(t, "uncached\nunsaved\n", first.runScript(path, "cat file other"))

	require.NoError(t, first.cluster.Start(t.Context(), server.Name))
	first.waitForState("job", "writable")
	first.runTine("checkpoint", "job")
	second.runTine("verify", "job")
}

func TestStoreThatIsReplacedUnderARunningHostGetsNoCheckpoint(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo base > file")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "echo edited > file")
	// A node that starts while the store's filesystem is not mounted leaves such a directory.
	store := first.getStoreDirectory()
	first.runScript("", "mv "+store+" "+store+".right; mkdir -p "+store+"/.uploads")
	first.requireError("failed_precondition", "no marker", "unmount", "job", "--checkpoint")
	require.Empty(t, first.runScript(store, "find . -type f"))

	first.runScript("", "rm -r "+store+"; mv "+store+".right "+store)
	first.runTine("unmount", "job", "--checkpoint")
	second.runTine("verify", "job")
	require.Equal(t, "edited\n", second.runScript(second.runTine("mount", "job").Path, "cat file"))
}

func TestHostThatIsLeftOnAMovedStoreSavesNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > file")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "echo edited > file")
	server := h.cluster.ListNodes(devcluster.RoleServer)[0]
	moved := h.newDirectory()
	h.runScript(h.getStoreDirectory(), "cp -a --parents */identity */packs "+moved)
	h.restartWithStore(server, moved)
	h.waitForHealth(server, "200", "")
	h.runTine("log", "job") // The host has found the leader again.
	h.requireError("failed_precondition", "is not in the store", "unmount", "job", "--checkpoint")
}
