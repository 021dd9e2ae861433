package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/bench"
)

func newGitBenchmark(a *application) *cobra.Command {
	scenario := &bench.Git{}
	c := newScenarioCommand(a, scenario, "git", "import --git, and stock git in forks of the result",
		"  tine bench git --files 2000000\n  tine bench git --repository ./linux --git /usr/local/bin/git")
	c.flags.StringVar(
		&scenario.Repository, "repository", "", "`directory` of a repository to import instead of a generated one",
	)
	c.flags.addCount(&scenario.CommitCount, "commits", 20, 0, "commits to import after the first")
	c.flags.addCount(&scenario.ForkCount, "forks", 5, 1, "forks in which to run status, add, commit and checkpoint")
	c.flags.StringVar(&scenario.Program, "git", "git", "`program` to run in the forks")
	return c.Command
}
