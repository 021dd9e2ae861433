package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestWhatARestoreOverwritesOutlivesKeepLast(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo original > file")
	path := first.runTine("fork", "main", "--name", "job", "--keep-last", "1").Path
	first.runScript(path, "echo edited > file")
	first.runTine("restore", "job", "main")
	for index := range 3 {
		first.runScript(path, fmt.Sprint("echo ", index, " > later"))
		first.runTine("checkpoint", "job")
	}
	first.runScript("", "tine unmount job; tine gc")

	log := second.runTine("log", "job").Checkpoints
	require.Len(t, log, 2)
	require.Equal(t, "before restore to main@1", log[1].Message)
	require.Equal(t, "edited", second.runScript("", "tine run job@1 --rm -- cat file 2>/dev/null | tr -d '\\n'"))

	for _, raised := range []string{"5", "0"} {
		second.runTine("set", "job", "--keep-last", raised)
		require.Len(t, second.runTine("log", "job").Checkpoints, 2)
	}
	second.runTine("set", "job", "--keep-last", "1")
	require.Len(t, second.runTine("log", "job").Checkpoints, 1)
}

func TestUndeletablePackStopsNoOtherCollection(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	listPacks := func() []string {
		return strings.Fields(first.runScript("", "find "+first.getStoreDirectory()+" -path '*/packs/*' -type f"))
	}
	first.importScript("first", "echo first > file")
	undeletable := listPacks()[:1]
	first.importScript("second", "echo second > file")
	// unlink fails on a mount point, and unlike an immutable flag the mount ends with the tests' namespace.
	first.runScript("", "tine delete first; tine delete second")
	first.runScript("", "mount --bind "+undeletable[0]+" "+undeletable[0])
	unmountPack := "! mountpoint -q " + undeletable[0] + " || umount " + undeletable[0]
	defer first.runScript("", unmountPack)

	result := first.tryTine("gc")
	require.Equal(t, undeletable, listPacks())
	require.Contains(t, result.Error.Message, "the object store failed on 1 deletions")
	first.runScript("", unmountPack+"; tine gc")
	require.Empty(t, listPacks())
}

func TestDepartedHostsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	idle, busy := startHosts(t, devcluster.Options{
		ServerCount: 1, Grace: shortGrace,
		CustomizeNode: func(node *devcluster.Node) {
			if node.Role == devcluster.RoleServer {
				node.Arguments = append(node.Arguments, "--host-retention=1s")
			}
		},
	})
	busy.importScript("main", "echo base > base")
	busy.runScript(busy.runTine("fork", "main", "--name", "job").Path, "echo unsaved > file; sync file .")
	for _, gone := range []host{idle, busy} {
		require.NoError(t, gone.cluster.Kill(t.Context(), gone.node.Name))
		require.NoError(t, gone.cluster.DetachMounts(t.Context(), gone.node.Name))
	}
	listHosts := func() string { return idle.runScript("", "tine cluster status --json | jq -r '.hosts[].name'") }
	server := idle
	server.node = idle.cluster.ListNodes(devcluster.RoleServer)[0]
	idle.waitUntil("the idle host's expiry", func() bool { return listHosts() == busy.node.Name+"\n" })
	idle.waitUntil("the alert's metric", func() bool {
		return server.sumMetric("tine_catalog_oldest_lapsed_mount_seconds") >= 2
	})
	require.EqualValues(t, 1, server.sumMetric("tine_catalog_lapsed_mounts"))

	idle.runTine("cluster", "remove-host", "--lapsed-for", "1h")
	require.Equal(t, busy.node.Name+"\n", listHosts())
	idle.runTine("cluster", "remove-host", "--lapsed-for", "1s")
	require.Empty(t, listHosts())

	// Neither is rejected if it returns after all, and the unsaved changes are still there.
	for _, returned := range []host{idle, busy} {
		require.NoError(t, returned.cluster.Start(t.Context(), returned.node.Name))
	}
	busy.waitForState("job", "fenced")
	busy.runTine("rescue", "job", "--name", "rescued")
	require.Equal(t, "unsaved\n", idle.runScript(idle.runTine("mount", "rescued").Path, "cat file"))
}

// The daemon that would delete a temporary workspace is gone with its machine, so only the TTL can.
func TestTemporaryWorkspaceOfALostHostIsCollectedOnceTheHostIsRemoved(t *testing.T) {
	t.Parallel()
	survivor, lost := startHosts(t, devcluster.Options{ServerCount: 1})
	listPacks := func() string {
		return survivor.runScript("", "find "+survivor.getStoreDirectory()+" -path '*/packs/*' -type f | sort")
	}
	survivor.importScript("main", "echo base > base")
	basePacks := listPacks()
	directory := lost.newDirectory()
	run := lost.newCommand(directory, devclustertest.GetBinary(), "run", "main", "--name", "job", "--rm", "--ttl", "1s",
		"--", "sh", "-c", "echo saved > file && tine checkpoint && touch "+directory+"/ready && exec sleep 600")
	require.NoError(t, run.Start())
	lost.waitUntil("the job's checkpoint", func() bool { return lost.runScript(directory, "ls") == "ready\n" })
	require.NoError(t, lost.cluster.Kill(t.Context(), lost.node.Name))
	require.NoError(t, run.Process.Kill())
	require.Error(t, run.Wait())

	survivor.runTine("gc")
	require.NotEqual(t, basePacks, listPacks())
	survivor.runTine("cluster", "remove-host", lost.node.Name)
	survivor.waitUntil("the collection of the job's pack", func() bool {
		survivor.runTine("gc")
		return listPacks() == basePacks
	})
	survivor.requireError("not_found", "job", "log", "job")
}
