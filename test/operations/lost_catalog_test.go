package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestMountsKeepWhatARestoredCatalogHasLost(t *testing.T) {
	f := newFixture(t)
	backupName, _ := f.requireSuccess("cluster backup")["name"].(string)
	f.requireSuccess("fork main late --name late")
	for _, name := range []string{"job", "late"} {
		f.writeFile(name+"/saved", "after the backup")
		f.requireSuccess("checkpoint " + name)
	}
	f.killServers(0)
	f.requireSuccess("cluster restore --config cluster/nodes/server0/server.toml --backup " + backupName)
	f.requireSuccess("dev up --dir cluster")
	f.waitForMountState("fenced")

	for _, name := range []string{"job", "late"} {
		t.Run("rescue "+name, func(t *testing.T) {
			f := fixture{f.Cluster, t}
			f.requireSuccess("rescue " + name + " --name rescued-" + name)
			f.requireSuccess("verify rescued-" + name)
			f.requireSuccess("export rescued-" + name + " exported-" + name)
			require.Equal(
				t, "original, after the backup",
				f.readFile("exported-"+name+"/file")+", "+f.readFile("exported-"+name+"/saved"),
			)
		})
		t.Run("unmount "+name, func(t *testing.T) {
			status, result := fixture{f.Cluster, t}.runTine("unmount " + name)
			require.Equal(t, 6, status, "the layer has the only copy of the last checkpoint: %v", result)
			_, err := os.Stat(filepath.Join(f.ScratchDirectory, name, "saved"))
			require.NoError(t, err)
		})
	}
}

// waitForBackup returns once the store has the changes from before the call.
func (f fixture) waitForBackup() {
	calledAt := time.Now()
	f.requireSuccess("set main --label marked=" + strconv.FormatInt(calledAt.UnixNano(), 10))
	require.Eventually(f.t, func() bool {
		_, status := f.runTine("cluster status")
		backup, _ := status["backup"].(map[string]any)
		text, _ := backup["newest_change_at"].(string)
		changedAt, _ := time.Parse(time.RFC3339, text) // The zero time follows an error.
		return changedAt.After(calledAt)
	}, waitTimeout, pollInterval)
}

func TestRestoreNeedsNoNamedBackupAndStopsAtACorruptSegmentOnlyIfAsked(t *testing.T) {
	f := newFixture(t)
	f.writeFile("source/file", "imported later")
	digest := f.requireSuccess("import source main")["digest"]
	f.waitForBackup()
	pattern := filepath.Join(f.ListNodes(devcluster.RoleStore)[0].DataDirectory, "*/backups/log/segments/*/*")
	intactPaths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	f.requireSuccess("import source other")
	f.waitForBackup()
	f.killServers(0)
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths[len(intactPaths):] {
		require.NoError(t, os.Truncate(path, 20))
	}

	const restore = "cluster restore --config cluster/nodes/server0/server.toml"
	_, result := f.runTine(restore)
	require.Contains(t, fmt.Sprint(result), "add --stop-at-gap")
	require.Len(t, f.requireSuccess(restore + " --stop-at-gap")["warnings"], 1)
	f.requireSuccess("dev up --dir cluster")
	require.Equal(t, digest, f.requireSuccess("fork main copy")["digest"])
	require.Equal(t, "imported later", f.readFile("copy/file"))
	status, _ := f.runTine("log other")
	require.NotZero(t, status)
}
