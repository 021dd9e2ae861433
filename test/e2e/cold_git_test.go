package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestFirstGitOnAColdHostIsIntercepted(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.newDirectory()
	first.runScript(source, `git init -q .; echo text > file; git add file
		git -c user.name=a -c user.email=a@example.com commit -qm one; tine import --git . main`)
	global := second.newDirectory() + "/global"
	second.runScript("", "git config -f "+global+" gc.auto 77")

	// Whether a cold host has fetched .git by the end of a fork depends on the timing.
	second.runScript(second.node.Directory, "touch git-paths-uncached")
	step := second.pauseAt("git-before-fetch")
	path := second.runTine("fork", "main", "--name", "job").Path
	step.waitUntilReached()
	value := second.runScript(path, "GIT_CONFIG_GLOBAL="+global+" git config gc.auto")
	step.resume()
	require.Equal(t, "77\n", value)
	second.waitUntil("the end of the watch on all opens", func() bool {
		return second.runScript("", `pid=$(tine host status --json | jq -r .worker_pid)
			grep -hs '^fanotify sdev:.* mask:10000 ' /proc/$pid/fdinfo/* || true`) == ""
	})
}
