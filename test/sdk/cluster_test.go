package sdk_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// attemptScript fails with the smallest change in attempt 1, and succeeds with a smaller change in attempt 2 than in 3.
const attemptScript = `'echo attempt $ATTEMPT > src/file; for i in $(seq $ATTEMPT); do echo new > src/new$i; done
	test $ATTEMPT != 1'`

// fixture is a cluster with one host. Its scratch directory has a git repository "repository".
type fixture struct {
	*devclustertest.Cluster
	t           *testing.T
	host        devcluster.Node
	environment []string
}

func newFixture(t *testing.T, gatewayCount int) *fixture {
	cluster := devclustertest.Start(t, devcluster.Options{
		ServerCount: 1, HostCount: 1, MinGatewayCount: gatewayCount,
		CustomizeNode: func(node *devcluster.Node) {
			node.Environment = append(node.Environment, "TINE_FAILPOINT_DIR="+node.Directory)
		},
	})
	f := &fixture{Cluster: cluster, t: t, host: cluster.ListNodes(devcluster.RoleHost)[0]}
	f.environment = []string{"TINE_SOCKET=" + f.host.Socket}
	f.runScript(`git init -q -b main repository; cd repository; mkdir src; echo original > src/file; git add .
		git remote add origin https://user:secret@example.com/repository
		git remote set-url --add origin https://example.com/mirror
		git -c user.name=Test -c user.email=test@example.com commit -qm First`)
	return f
}

func (f *fixture) runScript(script string) string {
	f.t.Helper()
	return runScript(f.t, f.ScratchDirectory, script, f.environment...)
}

// checkBestOfN kills the worker twice under the orchestrator: after a fork's lease, and after an unmount's commit.
func (f *fixture) checkBestOfN(installed sdk) {
	var crashPaths []string
	for _, name := range []string{"mount-after-lease.crash", "unmount-after-commit.crash"} {
		crashPaths = append(crashPaths, filepath.Join(f.host.Directory, name))
		require.NoError(f.t, os.WriteFile(crashPaths[len(crashPaths)-1], nil, 0o600))
	}
	require.Equal(f.t, "attempt 2\nfile\nnew1\nnew2\nmain task\n2", f.runScript(`
		path=$(`+installed.orchestrator+` $PWD/repository task sh -c `+attemptScript+`)
		cat $path/src/file; ls $path/src
		tine list --json | jq -r '[.workspaces[].name] | join(" ")'
		tine log task --json | jq '.checkpoints | length'`))
	for _, path := range crashPaths {
		require.NoFileExists(f.t, path, "the worker removes it when it kills itself")
	}
}

func (f *fixture) checkFeatures(installed sdk) {
	f.runScript(`mkdir source; cd source; head -c 3000000 /dev/urandom > large; echo text > text
		echo exact > $'\xff'; ln -s $'\xff' link; mkfifo fifo
		` + installed.driver + ` features $PWD`)
}

func testSocket(t *testing.T, installed sdk) {
	f := newFixture(t, 0)
	f.checkBestOfN(installed)
	f.checkFeatures(installed)
	f.runScript(`export CONTROL_SOCKET=$PWD/control.sock
		tine fork main --name agent --control-socket $CONTROL_SOCKET
		TINE_ENDPOINT=overridden ` + installed.driver + ` control`)
	require.Equal(t, "unavailable", f.runScript(`TINE_SOCKET=$PWD/absent `+installed.driver+` list`))
}

func testGateway(t *testing.T, installed sdk) {
	f := newFixture(t, 2)
	gateways := f.ListNodes(devcluster.RoleGateway)
	f.runScript("git -C repository branch -m trunk")
	f.environment = []string{
		"GIT_DIR=/nonexistent", // An upload must ignore it.
		"TINE_SOCKET=/nonexistent", "TINE_ENDPOINT=" + gateways[0].GetURL() + ", " + gateways[1].GetURL(),
		"TINE_TOKEN=" + f.runScript(`tine token create --dir cluster --write '*'`) + "\r\n",
	}
	require.NoError(t, f.Kill(t.Context(), gateways[0].Name))
	f.checkBestOfN(installed)
	f.checkFeatures(installed)
	f.runScript(`digest=$(tine --socket ` + f.host.Socket + ` import source local --json | jq -r .digest)
		tine log source --json | grep $digest
		tine cat main .git/HEAD | grep -x 'ref: refs/heads/trunk'
		tine cat main .git/config | grep -F 'https://example.com/repository'`)

	f.runScript(`tine cluster init --dir other --servers server1 --store-bucket tine --store-region none
		printf '\xef\xbb\xbf' > edited.pem; sed 's/$/\r/' cluster/ca.pem >> edited.pem`)
	foreignToken := `TINE_TOKEN=$(tine token create --dir other --write '*')`
	for settings, expected := range map[string]string{
		"TINE_CA_FILE=edited.pem":          "ok",
		"TINE_CA_FILE=repository/src/file": "invalid_argument",
		"TINE_ENDPOINT=http://127.0.0.1:1": "invalid_argument",
		"TINE_TOKEN=":                      "permission_denied",
		"TINE_TOKEN=${TINE_TOKEN:0:40}":    "permission_denied",
		foreignToken:                       "untrusted",

		"TINE_CA_FILE=other/ca.pem SSL_CERT_FILE=cluster/ca.pem": "untrusted",
		foreignToken + " SSL_CERT_FILE=cluster/ca.pem":           "permission_denied",
	} {
		single := "export TINE_ENDPOINT=${TINE_ENDPOINT#*,}; "
		require.Equal(t, expected, f.runScript(single+settings+" "+installed.driver+" list"), settings)
	}
}
