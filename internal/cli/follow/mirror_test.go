package follow

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestPackOfFewObjectsCountsAsProgress(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		directory := t.TempDir()
		gitPath := shell.Run(t, directory, `git init -q -b main remote; git init -q --bare mirror
			git -C remote commit -q --allow-empty -m first; command -v git`)
		// The shell ends only once the test has seen progress, and closes its input.
		command := exec.CommandContext(t.Context(), "sh", "-ec", `"$0" -C mirror fetch -q ../remote main; cat`, gitPath)
		command.Dir = directory
		input, err := command.StdinPipe()
		require.NoError(t, err)
		stop, err := watchPackData(command, func() { _ = input.Close() })
		require.NoError(t, err)
		defer stop()
		require.NoError(t, command.Run())
	})
}
