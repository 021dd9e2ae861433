package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestArgumentsAreNotMisreadSilently(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo old > file")
	job := first.runTine("fork", "main", first.newDirectory(), "--name", "job", "--keep-last", "010")

	t.Run("an integer with a leading zero", func(t *testing.T) {
		first := first.withTest(t)
		const getKeepLast = `tine list --json | jq -j '.workspaces[] | select(.name == "job") | .keep_last'`
		require.Equal(t, "10", first.runScript("", getKeepLast))
		first.runTine("set", "job", "--keep-last", "09")
		require.Equal(t, "9", first.runScript("", getKeepLast))
	})
	t.Run("an absolute path in a diff", func(t *testing.T) {
		first := first.withTest(t)
		first.runScript(job.Path, "echo new > file; tine checkpoint job")
		for _, mode := range []string{"--stat", "--patch"} {
			require.Contains(t, first.runScript("", "tine diff main job "+mode+" -- /file"), "file")
			require.Empty(t, first.runScript("", "tine diff main job --patch -- absent"))
			output := first.runScript("", "tine diff main job "+mode+" -- "+job.Path+"/file 2>&1 || echo status $?")
			require.Contains(t, output, "relative to")
			require.Contains(t, output, "status 2")
		}
	})
}
