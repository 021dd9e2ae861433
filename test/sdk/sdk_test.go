// Package sdk_test builds the Python and TypeScript SDKs as packages, installs them outside the checkout, and runs
// them against real clusters and against a scripted daemon. The scenarios are in testdata.
package sdk_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// sdk is an installed SDK. Its fields are shell commands.
type sdk struct{ driver, orchestrator string }

func TestPython(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runScript(t, directory, `PATH=$ROOT/.tools/sdk/python/bin:$PATH
		pip wheel --quiet --no-index --no-build-isolation --no-cache-dir $ROOT/sdk/python
		python -m venv --without-pip environment
		pip --python environment install --quiet --no-index *.whl
		test -e environment/lib/python3.10/site-packages/tine/py.typed
		cp $ROOT/test/sdk/testdata/driver.py $ROOT/examples/orchestrator/orchestrator.py .`)
	prefix := directory + "/environment/bin/python " + directory
	runSuite(t, sdk{driver: prefix + "/driver.py", orchestrator: prefix + "/orchestrator.py"})
}

func TestTypeScript(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runScript(t, directory, `modules=$ROOT/.tools/sdk/node/node_modules
		export npm_config_offline=true npm_config_loglevel=error npm_config_cache=$PWD/cache
		mkdir package; cp -r $ROOT/sdk/typescript/{src,*.json} package; ln -s $modules package/node_modules
		npm pack ./package
		npm pack --ignore-scripts $modules/@bufbuild/protobuf
		rm -r package; echo {} > package.json
		npm install --no-audit --no-fund ./*.tgz
		cp $ROOT/test/sdk/testdata/driver.mts $ROOT/examples/orchestrator/orchestrator.mts .
		$modules/.bin/tsc --strict --module nodenext --target es2022 --typeRoots $modules/@types --types node *.mts`)
	prefix := "node " + directory
	installed := sdk{driver: prefix + "/driver.mjs", orchestrator: prefix + "/orchestrator.mjs"}
	runSuite(t, installed)
	t.Run("abort", func(t *testing.T) {
		daemon := startScriptedDaemon(t, []step{hang})
		daemon.isAdvancing.Store(true)
		output := runScript(t, directory, installed.driver+" abort", "TINE_SOCKET="+daemon.socket)
		require.Equal(t, "outcome_unknown|the reason|"+daemon.listRequests()[0].id, output)
	})
}

func runSuite(t *testing.T, installed sdk) {
	for name, test := range map[string]func(*testing.T, sdk){
		"contract": testContract, "socket": testSocket, "gateway": testGateway,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, installed)
		})
	}
}

// runScript runs bash in directory, and returns its trimmed stdout.
func runScript(t *testing.T, directory, script string, environment ...string) string {
	t.Helper()
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "timeout", "5m", "bash", "-euo", "pipefail", "-c", script)
	command.Dir = directory
	command.WaitDelay = time.Minute
	command.Env = append(command.Environ(), "ROOT="+root, "GIT_CONFIG_GLOBAL=/dev/null",
		"PATH="+filepath.Dir(devclustertest.GetBinary())+":"+os.Getenv("PATH"))
	command.Env = append(command.Env, environment...)
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	require.NoError(t, err, "script:\n%s\nstdout:\n%s\nstderr:\n%s", script, stdout, &stderr)
	return strings.TrimSpace(string(stdout))
}
