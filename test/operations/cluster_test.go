package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestAuthorityRotatesUnderLiveMount(t *testing.T) {
	f := newFixture(t)
	oldBundle := f.readFile("cluster/ca.pem")
	oldCertificate := f.readFile("cluster/nodes/host0/host.pem")
	pidsBefore := f.requireSuccess("dev status --dir cluster")
	for index, step := range []string{"trust", "switch", "retire"} {
		f.requireSuccess("cluster rotate-ca --dir cluster " + step)
		f.requireSuccess("cluster status") // A new connection, with the new files.
		f.writeFile("job/file", step)
		require.EqualValues(t, index+1, f.requireSuccess("checkpoint job")["sequence"])
	}
	require.Equal(t, pidsBefore, f.requireSuccess("dev status --dir cluster"))

	f.writeFile("old-ca.pem", oldBundle+f.readFile("cluster/ca.pem"))
	f.writeFile("old.pem", oldCertificate)
	f.writeFile(
		"old.toml",
		fmt.Sprintf(
			"ca_file = 'old-ca.pem'\ncertificate_file = 'old.pem'\nservers = ['%s']",
			f.ListNodes(devcluster.RoleServer)[0].Address,
		),
	)
	require.Eventually(t, func() bool {
		_, result := f.runTine("cluster status --config old.toml --timeout 500ms")
		return strings.Contains(fmt.Sprint(result["error"]), "bad certificate")
	}, waitTimeout, pollInterval)

	// The host, which never restarted, must now connect with its new certificate.
	f.killServers(3)
	f.requireSuccess("dev up --dir cluster")
	f.writeFile("job/file", "reconnected")
	f.requireSuccess("checkpoint job")
}

func TestCatalogIsRebuilt(t *testing.T) {
	// The kept server is killed first, so the others may commit and back up an entry that it lacks.
	for command, keptCount := range map[string]int{"recover --accept-loss": 1, "restore": 0} {
		t.Run(strings.Fields(command)[0], func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("job/file", "saved")
			digest := f.requireSuccess("checkpoint job")["digest"]
			f.requireSuccess("cluster backup")
			f.waitForServersToCatchUp(3)
			f.writeFile("job/file", "unsaved")
			f.killServers(keptCount)
			status, _ := f.runTineUntilAnswered("fork main --timeout 500ms")
			require.Equal(t, 3, status)

			f.requireSuccess("cluster " + command + " --config cluster/nodes/server0/server.toml")
			f.requireSuccess("dev up --dir cluster")
			require.Equal(t, true, f.requireSuccess("cluster status")["collection_suspended"])
			f.waitForMountState("fenced")
			require.Equal(t, "unsaved", f.readFile("job/file"))
			require.Equal(t, digest, f.requireSuccess("fork job copy")["digest"])
			require.Equal(t, "saved", f.readFile("copy/file"))
			f.requireSuccess("cluster resume-gc")
			require.Equal(t, false, f.requireSuccess("cluster status")["collection_suspended"])
		})
	}
}

// waitForServersToCatchUp returns when there are count servers, and all vote and hold the same log.
func (f fixture) waitForServersToCatchUp(count int) {
	require.Eventually(f.t, func() bool {
		_, result := f.runTine("cluster status")
		servers, _ := result["servers"].([]any)
		indexes := map[any]bool{}
		voterCount := 0
		for _, server := range servers {
			fields := server.(map[string]any)
			indexes[fields["match_index"]] = true
			if fields["state"] == "leader" || fields["state"] == "follower" {
				voterCount++
			}
		}
		return len(servers) == count && voterCount == count && len(indexes) == 1
	}, waitTimeout, pollInterval)
}

func TestServerIsReplaced(t *testing.T) {
	f := newFixture(t)
	// The new server takes the port that the old one had reserved for metrics.
	old := f.ListNodes(devcluster.RoleServer)[2]
	f.requireSuccess("dev kill --dir cluster " + old.Name)
	f.requireSuccess("cluster remove-server " + old.Name)
	f.requireSuccess("cluster issue --dir cluster --role server added")
	server := f.newCommand("server", "--config", "cluster/nodes/added/server.toml", "--data-dir", "added",
		"--listen", old.MetricsAddress, "--metrics-listen=", "--store-dir", "cluster/store")
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Signal(os.Interrupt))
		require.NoError(t, server.Wait())
	})
	f.requireSuccess("cluster add-server added=" + old.MetricsAddress)
	f.waitForServersToCatchUp(3)

	f.requireSuccess("dev kill --dir cluster server0") // Every quorum now needs the new server.
	f.writeFile("job/file", "edited")
	require.EqualValues(t, 1, f.requireSuccess("checkpoint job")["sequence"])
}

func TestRemovedHostIsRejected(t *testing.T) {
	f := newFixture(t)
	require.EqualValues(t, 1, f.requireSuccess("cluster remove-host host0 --dir cluster")["released_mount_count"])
	status, result := f.runTineUntilAnswered("fork main --timeout 2s")
	require.NotZero(t, status)
	require.Contains(t, fmt.Sprint(result["error"]), "removed")
}

func TestRepeatedRemovalsMarkTheirNodes(t *testing.T) {
	f := newFixture(t)
	_, status := f.runTine("cluster status")
	hostID := status["hosts"].([]any)[0].(map[string]any)["id"].(string)
	for marker, command := range map[string]string{
		"nodes/host0/host.removed":     "cluster remove-host --dir cluster " + hostID,
		"nodes/server2/server.removed": "cluster remove-server --dir cluster server2",
	} {
		path := filepath.Join(f.Directory(), marker)
		f.requireSuccess(command)
		require.NoError(t, os.Remove(path)) // A call that has lost its reply leaves none.
		f.requireSuccess(command)
		require.FileExists(t, path)
	}
}

func TestRemovedNodesGetNoNewSecrets(t *testing.T) {
	f := newFixture(t)
	_, status := f.runTine("cluster status")
	hostID := status["hosts"].([]any)[0].(map[string]any)["id"].(string)
	f.requireSuccess("cluster remove-host --dir cluster " + hostID)
	f.requireSuccess("cluster remove-server --dir cluster server2")
	certificate := f.readFile("cluster/nodes/host0/host.pem")

	f.writeFile("cluster/store-credentials", "new secret")
	f.requireSuccess("cluster issue --dir cluster --all")
	require.Equal(t, certificate, f.readFile("cluster/nodes/host0/host.pem"))
	f.requireSuccess("cluster issue --dir cluster host0")
	paths, err := filepath.Glob(filepath.Join(f.Directory(), "nodes/*/store-credentials"))
	require.NoError(t, err)
	var names []string
	for _, path := range paths {
		names = append(names, filepath.Base(filepath.Dir(path)))
	}
	require.Equal(t, []string{"server0", "server1"}, names)
}
