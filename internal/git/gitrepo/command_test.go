package gitrepo

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGitDoesNotInheritTheOOMScoreAdjustment(t *testing.T) {
	const path = "/proc/self/oom_score_adj"
	previous, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("100"), 0)) // A negative value needs a capability.
	defer func() { require.NoError(t, os.WriteFile(path, previous, 0)) }()

	command := new(runner).newProcess(t.Context(), "-c", "alias.score=!cat; cat /proc/$PPID/oom_score_adj", "score")
	input, output, err := command.startWithPipes()
	require.NoError(t, err)
	require.NoError(t, input.Close())
	score, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
	require.Equal(t, "0\n", string(score))
}
