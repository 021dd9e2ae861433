package bench_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestReadBackFindsAMissingOrDifferentCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1})
	ledgerPath := filepath.Join(t.TempDir(), "ledger")
	cluster.runBench(t, "checkpoint --files 100 --working-set 20 --mounts 1 --rate 50 --duration 100ms "+
		"--probe-rate 0 --keep-last 2 --keep", "--ledger", ledgerPath)
	requireCounts(t, cluster.runBench(t, "read-back", "--ledger", ledgerPath), map[string]int{"read_back": 2})
	sample := cluster.runBench(t, "read-back --sample 1", "--ledger", ledgerPath)
	requireCounts(t, sample, map[string]int{"read_back": 1})
	ledger, err := os.ReadFile(ledgerPath)
	require.NoError(t, err)
	rewriteLedger := func(pattern, replacement string) {
		changed := regexp.MustCompile(pattern).ReplaceAll(ledger, []byte(replacement))
		require.NotEqual(t, ledger, changed)
		require.NoError(t, os.WriteFile(ledgerPath, changed, 0o600))
	}

	// Only the first line remains, as if the acknowledgements of the checkpoints that displaced it had been lost.
	rewriteLedger(`(?s)\n.*`, "\n")
	requireCounts(t, cluster.runBench(t, "read-back", "--ledger", ledgerPath), map[string]int{"read_back": 1})

	for pattern, replacement := range map[string]string{
		`"keep_last":2`: `"keep_last":0`, `"workspace":"`: `"workspace":"other-`, `"Hash":\d+`: `"Hash":1`,
	} {
		rewriteLedger(pattern, replacement)
		status, _, text := runTine(t, "bench read-back --allow-errors",
			"--dir", cluster.Directory(), "--ledger", ledgerPath)
		require.Equal(t, 1, status, text)
		require.Contains(t, text, "wrong_answer")
	}
}
