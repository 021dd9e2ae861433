// Package operations_test follows the operator's procedures through the command line, on real processes.
package operations_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/dev/stall"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// fixture is a cluster with the workspace "main", and its fork "job" mounted on host0.
type fixture struct {
	*devclustertest.Cluster
	t *testing.T
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	f := fixture{devclustertest.Start(t, devcluster.Options{HostCount: 1}), t}
	require.NoError(t, os.Mkdir(filepath.Join(f.ScratchDirectory, "source"), 0o755))
	f.writeFile("source/file", "original")
	f.requireSuccess("import source main")
	f.requireSuccess("fork main job --name job")
	return f
}

func (f fixture) writeFile(path, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.ScratchDirectory, path), []byte(content), 0o644))
}

func (f fixture) readFile(path string) string {
	content, err := os.ReadFile(filepath.Join(f.ScratchDirectory, path))
	require.NoError(f.t, err)
	return string(content)
}

// newCommand returns tine in the scratch directory, where the cluster's directory is "cluster".
func (f fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(devclustertest.GetBinary(), arguments...)
	command.Dir = f.ScratchDirectory
	command.Env = append(command.Environ(), "TINE_SOCKET="+f.ListNodes(devcluster.RoleHost)[0].Socket)
	return command
}

// runTine splits line at spaces, adds --json, and returns the exit status and the result.
func (f fixture) runTine(line string) (int, map[string]any) {
	f.t.Helper()
	command := f.newCommand(append([]string{"--json"}, strings.Fields(line)...)...)
	stdout, _ := command.Output() // The status is part of the result.
	var result map[string]any
	require.NoError(f.t, json.Unmarshal(stdout, &result), "tine %s: %s", line, stdout)
	return command.ProcessState.ExitCode(), result
}

// runTineUntilAnswered is runTine for a line with a --timeout. The client waits for the daemon's error for only 0.5 s
// after that, so the command is repeated if it got no response and the machine stalled meanwhile.
func (f fixture) runTineUntilAnswered(line string) (status int, result map[string]any) {
	f.t.Helper()
	stall.RepeatIfLate(f.t, func() bool {
		status, result = f.runTine(line)
		return strings.Contains(fmt.Sprint(result["error"]), "no progress for")
	})
	return status, result
}

func (f fixture) requireSuccess(line string) map[string]any {
	f.t.Helper()
	status, result := f.runTine(line)
	require.Zero(f.t, status, "tine %s: %v", line, result)
	return result
}

func (f fixture) waitForMountState(expected string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		_, result := f.runTine("status job")
		return result["state"] == expected
	}, waitTimeout, pollInterval)
}

// killServers kills every server, and empties the data directories of all but the first keptCount.
func (f fixture) killServers(keptCount int) {
	for index, server := range f.ListNodes(devcluster.RoleServer) {
		f.requireSuccess("dev kill --dir cluster " + server.Name)
		if index >= keptCount {
			require.NoError(f.t, os.RemoveAll(server.DataDirectory))
		}
	}
}
