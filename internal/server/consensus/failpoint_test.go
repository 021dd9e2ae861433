//go:build failpoint

package consensus_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSkippingRejoinCheckLosesAcknowledgedWrite(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TINE_FAILPOINT_DIR", directory)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "skip-rejoin-check"), nil, 0o600))
	cluster, _ := loseWriteOnOldDisk(t)
	cluster.requireEverywhere("key", "old")
}
