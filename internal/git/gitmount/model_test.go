package gitmount_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gittest"
)

const withoutDaemon = "# without a daemon\n"

// TestGitAgreesWithAPlainClone applies random operations to a chain of forks and to a clone with no fsmonitor.
func TestGitAgreesWithAPlainClone(t *testing.T) {
	gittest.RunWithEachGit(t, func(t *testing.T, shell gittest.Shell) {
		gittest.RunWithEachSeed(t, func(t *testing.T, random *rand.Rand) { runModel(newFixture(t, shell), random) })
	})
}

func runModel(f *fixture, random *rand.Rand) {
	plain := f.TempDir() + "/clone"
	f.shell.Run(f, f.source, "git clone -q . "+plain+"; cp -T /dev/null "+plain+"/.git/info/exclude")
	current := f.fork(f.imported)
	var history []string
	for step := range 150 {
		script := gittest.GenerateOperation(random, step)
		switch random.IntN(25) {
		case 0:
			history = append(history, "# fork")
			current = f.fork(current.saveCheckpoint())
		case 1:
			history = append(history, "# checkpoint")
			current.saveCheckpoint()
		case 2:
			history = append(history, "# restart")
			current.restart()
		case 3:
			script = withoutDaemon + script
			current.monitor.Detach()
		case 4, 5, 6, 7, 8, 9, 10:
			script += "\ngit status --porcelain"
		case 11, 12, 13, 14, 15:
			script += "\n" + gittest.Observation
		}
		history = append(history, script)
		require.Equal(f, f.shell.Run(f, plain, script), current.run(script), strings.Join(history, "\n"))
		if strings.HasPrefix(script, withoutDaemon) {
			current.restart()
		}
	}
	require.Equal(f, f.shell.Run(f, plain, gittest.Observation+"; git diff"),
		current.run(gittest.Observation+"; git diff"), strings.Join(history, "\n"))
}
