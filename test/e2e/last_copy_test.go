package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestRestoreKeepsTheLastCopyOfALostPack(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-overwrites-lost-pack", "the restore removed the last copy") {
		return
	}
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	h.deleteLargestPack()
	h.requireError("corrupt", "", "verify", "job")
	require.NotZero(t, h.tryTine("restore", "job", "job@0").exitStatus, "the restore removed the last copy")
}

func TestUnmountKeepsTheLastCopyOfATruncatedPack(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "unmount-check-misses-lost-pack", "the unmount removed the last copy") {
		return
	}
	h, path := startHostWithJob(t)
	h.runScript(path, "head -c 150000 /dev/urandom > saved; tine checkpoint")
	h.runScript(h.getStoreDirectory(), "truncate -s 75000 "+largestPack)
	h.requireError("corrupt", "", "verify", "job")
	require.NotZero(t, h.tryTine("unmount", "job").exitStatus, "the unmount removed the last copy")
}
