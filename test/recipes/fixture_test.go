// Package recipes_test runs examples/ and deploy/ as the manual shows them, against clusters of real processes.
package recipes_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond

	// shellFunctions are available to every script.
	shellFunctions = `
wait_until() { until "$@"; do ((SECONDS < 60)) || { echo "timeout: $*" >&2; return 1; }; sleep 0.05; done; }
expect_status() {
	local status=0
	"${@:2}" || status=$?
	((status == $1)) || { echo "${*:2}: status $status, expected $1" >&2; return 1; }
}
`
)

func TestMain(m *testing.M) {
	runStandInIfRequested()
	devclustertest.RunTests(m)
}

// fixture is a cluster whose workspace "main" is the commit of the git repository "repository"
// in the scratch directory.
type fixture struct {
	*devclustertest.Cluster
	t *testing.T
}

func newFixture(t *testing.T, options devcluster.Options) fixture {
	f := fixture{devclustertest.Start(t, options), t}
	f.runScript(`git init -q -b main repository; cd repository; mkdir src; echo original > src/file
		git add .; git commit -qm First; tine import --git . main`)
	return f
}

func newSmallFixture(t *testing.T) fixture {
	return newFixture(t, devcluster.Options{ServerCount: 1, HostCount: 1})
}

func getRepositoryRoot(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	return root
}

// runScript runs bash in the scratch directory, where the cluster's directory is "cluster",
// and returns its trimmed stdout.
func (f fixture) runScript(script string) string {
	f.t.Helper()
	return runScript(f.t, f.ScratchDirectory, script, "TINE_SOCKET="+f.ListNodes(devcluster.RoleHost)[0].Socket,
		"PATH="+filepath.Dir(devclustertest.GetBinary())+":"+os.Getenv("PATH"))
}

func runScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", shellFunctions+script)
	command.Dir = directory
	command.WaitDelay = waitTimeout
	command.Env = append(
		command.Environ(), "ROOT="+getRepositoryRoot(t), "LC_ALL=C", "GIT_CONFIG_GLOBAL=/dev/null",
		"GIT_AUTHOR_NAME=Test", "GIT_AUTHOR_EMAIL=test@example.com",
		"GIT_COMMITTER_NAME=Test", "GIT_COMMITTER_EMAIL=test@example.com",
	)
	command.Env = append(command.Env, environment...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(t, err, "script:\n%s\nstdout:\n%s\nstderr:\n%s", script, stdout, &stderr)
	return strings.TrimSpace(string(stdout))
}

// listWorkspaces returns the names that `tine list` prints with flags, separated by spaces.
func (f fixture) listWorkspaces(flags string) string {
	f.t.Helper()
	return f.runScript(`tine list --json ` + flags + ` | jq -r '[.workspaces[].name] | join(" ")'`)
}

func (f fixture) readSavedFile(ref, path string) string {
	f.t.Helper()
	return f.runScript("tine export " + ref + " - | tar -xO ./" + path)
}
