package exclude_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

func compilePolicy(t *testing.T, patterns string) *exclude.Policy {
	policy, err := exclude.Compile(strings.Fields(patterns))
	require.NoError(t, err)
	return policy
}

func TestOnlyLocksOfGitAreTransient(t *testing.T) {
	var policy *exclude.Policy
	for _, repository := range []string{
		".git/", "nested/.git/", ".git/worktrees/x/", ".git/modules/libs/a/", ".git/modules/a/modules/b/",
		".git/modules/a/worktrees/x/", ".git/worktrees/x/modules/a/", ".git/wt/x/nested/.git/",
		".git/modules/services/logs/", ".git/modules/info/a/", ".git/modules/objects/a/",
	} {
		for _, name := range strings.Fields(`index.lock HEAD.lock ORIG_HEAD.lock config.lock packed-refs.lock
			packed-refs.new gc.pid shallow.lock next-index-12.lock refs/heads/a/b.lock logs/HEAD.lock
			logs/refs/heads/a.lock objects/pack/multi-pack-index.lock objects/info/commit-graph.lock
			objects/maintenance.lock reftable/tables.list.lock info/sparse-checkout.lock`) {
			assert.Equal(t, exclude.Transient, policy.Classify(repository+name, false), repository+name)
		}
		for _, name := range strings.Fields(`index refs/heads/gc.pid Cargo.lock hooks/yarn.lock mygc.pid
			info/flake.lock info/x/Cargo.lock logs/x/Cargo.lock objects/x/Cargo.lock`) {
			assert.Equal(t, exclude.Saved, policy.Classify(repository+name, false), repository+name)
		}
	}
	for _, path := range strings.Fields("index.lock refs/a.lock .git/wt/index.lock .git/wt/x/refs/a.lock") {
		assert.Equal(t, exclude.Saved, policy.Classify(path, false), path)
	}
	assert.Equal(t, exclude.Saved, policy.Classify(".git/index.lock", true))
}

func TestNewPatternsCannotNameAPathInsideGit(t *testing.T) {
	for _, pattern := range []string{
		".git/refs", "/sub/.git/lfs/", "**/.git/**/build", ".git/*", ".git/**", `\.git/a`,
	} {
		assert.ErrorContains(t, exclude.CheckPatterns([]string{"build/", pattern}), "inside .git", pattern)
	}
	assert.NoError(t, exclude.CheckPatterns([]string{".git", "/sub/.git/", "!.git/config", ".git*/a", "", "# .git/a"}))
}

func TestPatternsReachARepositoryOnlyByName(t *testing.T) {
	for _, patterns := range []string{"build/", "fix", ".*", ".git*", "* !sub", "**/heads/**", "*/refs", "**/*/refs/"} {
		for _, path := range []string{".git/refs/heads/build/fix", "sub/.git/refs/heads/build/fix", "sub/.git"} {
			assert.Equal(t, exclude.Saved, compilePolicy(t, patterns).Classify(path, false), "%s, %s", patterns, path)
		}
	}
	for _, patterns := range []string{".git", ".git/", "/sub/.git/lfs", "**/.git/lfs/**", "sub/"} {
		assert.Equal(t, exclude.Excluded, compilePolicy(t, patterns).Classify("sub/.git/lfs/object", false), patterns)
	}
}

func TestScopesDifferOnlyWhereClassificationsCan(t *testing.T) {
	policy := compilePolicy(t, "*.o node_modules/ /out/secret")
	require.True(t, policy.GetScope("a").Equal(policy.GetScope("b/c")))
	require.True(t, policy.GetScope("a").Equal(policy.GetScope("out/a")))
	for _, path := range []string{"", "out", "a/.git", ".git/wt", "a/node_modules"} {
		require.False(t, policy.GetScope("a").Equal(policy.GetScope(path)), path)
	}
}
