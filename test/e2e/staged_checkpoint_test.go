package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// noStaging is for the tests of checkpoints that wait for the store, or fail with it.
const noStaging = "--staging-size=0"

const stagedBaseScript = "mkdir sub other; seq 100000 > sub/file; seq 5000 > other/file"

// startStagingHosts returns once the second host has mounted the workspace job, a fork of main.
func startStagingHosts(t *testing.T) (first, second host, mountPath string) {
	first, second = startHosts(t, devcluster.Options{Store: devcluster.StoreMinIO})
	first.importScript("main", stagedBaseScript)
	return first, second, second.runTine("fork", "main", "--name", "job").Path
}

func (h host) applyToRole(role string, action func(context.Context, string) error) {
	h.Helper()
	for _, node := range h.cluster.ListNodes(role) {
		require.NoError(h, action(h.Context(), node.Name))
	}
}

func TestCheckpointInAStoreOutageSurvivesTheLossOfItsHost(t *testing.T) {
	t.Parallel()
	first, second, mountPath := startStagingHosts(t)
	cluster := first.cluster
	first.applyToRole(devcluster.RoleStore, cluster.Kill)

	// The peers hold the import, so a new fork reads all of it.
	first.runScript(first.runTine("fork", "main").Path, "seq 100000 | cmp sub/file; seq 5000 | cmp other/file")
	for _, script := range []string{"echo one > sub/new", "echo two > other/new"} {
		second.runScript(mountPath, script)
		require.True(t, second.runTine("checkpoint", "job").Staged)
	}
	require.True(t, second.runTine("status", "job").Staged)
	second.runScript(mountPath, "head -c 20000000 /dev/urandom > large")
	second.requireError("unavailable", "store", "checkpoint", "job", "--timeout", "2s")
	require.NoError(t, cluster.Kill(t.Context(), second.node.Name))

	const checkScript = "seq 100000 | cmp sub/file; cat sub/new other/new; ls"
	const expected = "one\ntwo\nother\nsub\n"
	exportPath := filepath.Join(first.newDirectory(), "export")
	first.runTine("export", "job", exportPath)
	require.Equal(t, expected, first.runScript(exportPath, checkScript))
	require.Equal(t, []change{{"other/new", "added"}}, first.runTine("diff", "job@1", "job@2").Changes)
	require.Equal(t, expected, first.runScript(first.runTine("mount", "job", "--force").Path, checkScript))

	first.applyToRole(devcluster.RoleStore, cluster.Start)
	first.waitUntil("a stored head", func() bool { return !first.runTine("status", "job").Staged })
	require.Zero(t, first.runTine("verify", "--all").StagedPackCount)
}

func TestStagedHeadIsUsableWithoutItsWriterTheStoreOrTheServers(t *testing.T) {
	t.Parallel()
	first, second, mountPath := startStagingHosts(t)
	cluster := first.cluster
	restoredPath := first.runTine("fork", "main", "--name", "restored").Path
	first.applyToRole(devcluster.RoleStore, cluster.Kill)
	for _, name := range []string{"one", "two"} {
		second.runScript(mountPath, "mkdir "+name+"; seq 20000 | sed s/^/"+name+"/ > "+name+"/file")
		require.True(t, second.runTine("checkpoint", "job").Staged)
	}
	require.NoError(t, cluster.Kill(t.Context(), second.node.Name))

	childPath := first.runTine("fork", "job", "--name", "child").Path
	first.runScript(childPath, "echo three > three")
	require.True(t, first.runTine("checkpoint", "child").Staged)
	require.True(t, first.runTine("fork", "child", "--name", "grandchild", "--no-mount").Staged)
	exportPath := filepath.Join(first.newDirectory(), "export")
	first.runTine("export", "grandchild", exportPath)
	first.runTine("restore", "restored", "child")
	paths := []string{
		exportPath, childPath, restoredPath, first.runTine("mount", "grandchild").Path,
		first.runTine("mount", "job", "--force").Path, first.runTine("mount", "job@2", "--read-only").Path,
	}

	// Neither the kernel nor the disk cache has the files then.
	first.applyToRole(devcluster.RoleServer, cluster.Kill)
	require.NoError(t, cluster.WipeCache(t.Context(), first.node.Name))
	require.NoError(t, cluster.Start(t.Context(), first.node.Name))
	for _, path := range paths {
		first.runScript(path, "for name in one two; do seq 20000 | sed s/^/$name/ | cmp $name/file || exit 1; done")
	}

	first.applyToRole(devcluster.RoleStore, cluster.Start)
	first.applyToRole(devcluster.RoleServer, cluster.Start)
	first.waitUntil("the deletion of the copies", func() bool {
		entries, err := os.ReadDir(filepath.Join(first.node.DataDirectory, "staged-packs"))
		return err == nil && len(entries) == 0
	})
	require.False(t, first.runTine("fork", "grandchild", "--no-mount").Staged)
	require.Zero(t, first.runTine("verify", "--all").StagedPackCount)
}

func TestLargeAndRecentCheckpointsOutliveTheirHostAndTheStore(t *testing.T) {
	t.Parallel()
	first, second, mountPath := startStagingHosts(t)
	cluster := first.cluster
	second.runScript(mountPath, "mkdir small large; seq 1000 > small/file")
	second.runTine("checkpoint", "job")
	second.runScript(mountPath, "head -c 2000000 /dev/urandom > large/stored")
	second.runTine("checkpoint", "job")
	second.waitUntil("a stored head", func() bool { return !second.runTine("status", "job").Staged })
	second.waitUntil("a copy of each pack", func() bool {
		return hostGroup{second}.sumMetric("tine_host_offered_pack_bytes") == 0
	})
	first.applyToRole(devcluster.RoleStore, cluster.Pause)
	second.runScript(mountPath, "head -c 16M /dev/urandom > large/staged")
	require.True(t, second.runTine("checkpoint", "job").Staged)
	const checkScript = "sha256sum small/* large/*"
	expected := second.runScript(mountPath, checkScript)
	require.NoError(t, cluster.Kill(t.Context(), second.node.Name))

	require.Equal(t, expected, first.runScript(first.runTine("mount", "job", "--force").Path, checkScript))
	first.applyToRole(devcluster.RoleStore, func(_ context.Context, name string) error { return cluster.Resume(name) })
	first.waitUntil("a stored head", func() bool { return !first.runTine("status", "job").Staged })
	require.Zero(t, first.runTine("verify", "--all").StagedPackCount)
}

func TestOftenForkedWorkspaceSavesAndStaysForkableInAStoreOutage(t *testing.T) {
	t.Parallel()
	first, second, mountPath := startStagingHosts(t)
	trunkPath := second.runTine("fork", "main", "--name", "trunk", "--no-staging").Path
	second.runScript(mountPath, "echo one > sub/new")
	second.runTine("checkpoint", "job")
	countResidentPacks := func() float64 { return hostGroup{second}.sumMetric("tine_peer_resident_packs") }
	second.waitUntil("a resident import", func() bool {
		return countResidentPacks() == hostGroup{first}.sumMetric("tine_peer_resident_packs")
	})
	importedPackCount := countResidentPacks()
	second.waitUntil("a resident job", func() bool {
		first.runTine("unmount", first.runTine("fork", "job").Path)
		return countResidentPacks() > importedPackCount
	})
	first.applyToRole(devcluster.RoleStore, first.cluster.Pause)

	second.runScript(mountPath, "echo two >> sub/new")
	require.True(t, second.runTine("checkpoint", "job").Staged)
	require.Equal(t, "one\ntwo\n", first.runScript(first.runTine("fork", "job").Path, "cat sub/new"))
	second.runScript(trunkPath, "echo one > sub/new")
	second.requireError("unavailable", "", "checkpoint", "trunk", "--timeout", "2s")
	require.Equal(t, "file\n", first.runScript(first.runTine("fork", "trunk").Path, "ls sub"))

	first.applyToRole(devcluster.RoleStore, func(_ context.Context, name string) error {
		return first.cluster.Resume(name)
	})
	first.runTine("verify", "--all")
}

func TestHostWithAnEmptyCacheContinuesFromAStagedHead(t *testing.T) {
	t.Parallel()
	first, second, mountPath := startStagingHosts(t)
	cluster := first.cluster
	// Later checkpoints read only nodes of this one, so they need no block of the lost cache.
	second.runScript(mountPath, "rm -r sub other; mkdir new; echo one > new/first")
	first.applyToRole(devcluster.RoleStore, cluster.Pause)
	require.True(t, second.runTine("checkpoint", "job").Staged)

	first.applyToRole(devcluster.RoleServer, cluster.Kill)
	require.NoError(t, cluster.WipeCache(t.Context(), second.node.Name))
	require.NoError(t, cluster.Start(t.Context(), second.node.Name))
	first.applyToRole(devcluster.RoleServer, cluster.Start)
	second.waitForState("job", "writable")
	second.runScript(mountPath, "echo two > new/second")
	require.Equal(t, []change{{"new/second", "added"}}, second.runTine("status", "job").Changes)
	require.True(t, second.runTine("checkpoint", "job").Staged)

	waitForFork := first.startTine("fork", "job@2")
	waitForRestore := second.startTine("restore", "job", "job@1")
	first.applyToRole(devcluster.RoleStore, func(_ context.Context, name string) error { return cluster.Resume(name) })
	fork := waitForFork()
	require.Zero(t, fork.Error)
	require.Equal(t, "one\ntwo\n", first.runScript(fork.Path, "cat new/*"))
	require.Zero(t, waitForRestore().Error)
	require.Equal(t, "one\n", second.runScript(mountPath, "cat new/*"))
	second.waitUntil("a stored head", func() bool { return !second.runTine("status", "job").Staged })
	first.runTine("verify", "--all")
}

func TestVerifyCountsThePacksThatOnlyTheServersHave(t *testing.T) {
	t.Parallel()
	b := startTwoBuckets(t)
	b.first.importScript("main", stagedBaseScript)
	b.first.runScript(b.first.runTine("fork", "main", "--name", "job").Path, "echo one > new")
	b.hostProxy.rejectsPuts.Store(true)
	b.serverProxy.rejectsPuts.Store(true)
	require.True(t, b.first.runTine("checkpoint", "job").Staged)
	require.EqualValues(t, 1, b.second.runTine("verify", "job").StagedPackCount)
	b.second.runTine("fork", "job", "--name", "child", "--no-mount")
	require.EqualValues(t, 1, b.second.runTine("verify", "child").StagedPackCount)
	require.EqualValues(t, 1, b.second.runTine("verify", "--all").StagedPackCount)
}
