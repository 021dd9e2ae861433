package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// The catalog returns to a backup that lacks the mount's base, so the rescue must upload all that the mount shows.
func TestWholeMountRescueHandlesAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	const untouchedBytes = 256 << 10
	for name, test := range map[string]struct{ jobScript, expected string }{
		"racing write": {"echo job > b", "sub/b: new\ntine-conflict: job\n"},
		"no write":     {"true", "sub/b: new\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := startHosts(t, devcluster.Options{ServerCount: 1})
			backupName := first.runTine("cluster", "backup").Name
			source := first.importScript(
				"main", fmt.Sprint("mkdir sub; echo old > sub/b; head -c ", untouchedBytes, " /dev/urandom > a"),
			)
			first.importScript("target", "mkdir sub; echo new > sub/b; cp -p "+source+"/a a")
			path := first.runTine("fork", "main", "--name", "job", "--exclude", ".*").Path + "/sub"
			beforeSwap := first.pauseAt("restore-before-swap")
			afterSwap := first.pauseAt("restore-after-swap")
			waitForReply := first.startTine("restore", "job", "target")
			beforeSwap.waitUntilReached()
			first.runScript(path, test.jobScript)
			beforeSwap.resume()
			afterSwap.waitUntilReached()
			second.runTine("mount", "job", "--force")
			first.waitForState("job", "fenced")
			afterSwap.resume()
			require.Equal(t, "fenced", waitForReply().Error.Code)
			first.runScript(path, "ls ../.tine-restore-*/0")

			server := first.cluster.ListNodes(devcluster.RoleServer)[0]
			require.NoError(t, first.cluster.Kill(t.Context(), server.Name))
			first.runScript(server.Directory,
				"rm -r "+server.DataDirectory+"; tine cluster restore --config server.toml --backup "+backupName)
			require.NoError(t, first.cluster.Start(t.Context(), server.Name))
			require.NoError(t, first.cluster.WaitUntilReady(t.Context()))
			first.killWorker()

			rescued := first.runTine("rescue", "job", "--name", "rescued")
			require.Greater(
				t, rescued.UploadedBytes, uint64(untouchedBytes), "expected an upload of the base's files too",
			)
			first.runTine("discard", "job")
			second.runTine("verify", "rescued")
			listScript := "cmp a " + source + `/a; for name in $(find . -type f ! -name a -printf '%P\n' | sort); do
				echo "${name%-*-*}: $(cat $name)"; done`
			require.Equal(t, test.expected, second.runScript(second.runTine("mount", "rescued").Path, listScript))
		})
	}
}
