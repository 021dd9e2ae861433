package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

// A new mount namespace has a copy of every test's mounts, so the tests of this file do not run in parallel.
func TestDrainLeavesJobOutsideThePIDNamespaceOfTheDaemon(t *testing.T) {
	h, namespacePID := startHostInPIDNamespace(t)
	h.importScript("main", "echo data > file")
	mountCount := h.runScript("", fmt.Sprint("nsenter --mount --target ", namespacePID, " unshare --mount-proc ")+
		`tine run main --name job -- sh -c 'cd /; tine host drain --unmount --json | jq .mount_count'`)
	require.Equal(t, "1\ntine: saved job@0\n", mountCount, "the drain has unmounted a running job")
}

func TestLaterWorkspaceIsHiddenFromAJobOutsideThePIDNamespaceOfTheDaemon(t *testing.T) {
	if knownbug.ExpectFailure(t, "hidden-run-is-unprotected", "the job saw another workspace") {
		return
	}
	h, namespacePID := startHostInPIDNamespace(t)
	h.importScript("main", "echo data > file")
	listing := h.runScript("", fmt.Sprintf(`shared=%s enter='nsenter --mount --target %d'
		$enter mount -n --bind $shared $shared; $enter mount -n --make-shared $shared
		tine="$enter unshare --mount-proc --propagation slave tine"
		mkfifo $shared/started $shared/mounted
		$tine run main --at $shared/job -- sh -c "cd $shared; echo >started; cat mounted; ls later >listing" &
		read _ <$shared/started; $tine fork main $shared/later; : >$shared/mounted; wait $!
		echo listing: $(cat $shared/listing)`, h.newDirectory(), namespacePID))
	require.Contains(t, listing, "listing:")
	require.Contains(t, listing, "listing:\n", "the job saw another workspace")
}

// verifyHiddenWriterIsSaved takes checkpoints while a process outside the daemon's PID namespace repeats statement,
// which is Python and changes the descriptor table or the mapping memory.
func verifyHiddenWriterIsSaved(t *testing.T, statement string, checkpointCount int) {
	h, namespacePID := startHostInPIDNamespace(t)
	h.importScript("main", "echo data > file")
	path := fmt.Sprint("/proc/", namespacePID, "/root", h.runTine("fork", "main", "--name", "job").Path)
	writer := h.newCommand(path, "python3", "-c", `import mmap, os
table = os.open("table", os.O_RDWR | os.O_CREAT)
os.write(table, os.urandom(32 << 20))
memory = mmap.mmap(table, 8)
os.mkdir("started")
while True: `+statement)
	require.NoError(t, writer.Start())
	t.Cleanup(func() { _ = writer.Wait() }) // The end of the test kills it.
	h.waitUntil("the writer", func() bool { return os.Remove(path+"/started") == nil })
	// A checkpoint finds a gap in the writes if the writer is not scheduled.
	for range checkpointCount {
		h.runTine("checkpoint", "job")
	}
}

func TestBusyWriterOutsideThePIDNamespaceOfTheDaemonIsSaved(t *testing.T) {
	verifyHiddenWriterIsSaved(t, "os.pwrite(table, os.urandom(8), 0)", 10)
}

func TestBusyMappingOutsideThePIDNamespaceOfTheDaemonIsSaved(t *testing.T) {
	if knownbug.ExpectFailure(t, "hidden-writer-fails-busy-checkpoints", "outside the daemon's PID namespace") {
		return
	}
	verifyHiddenWriterIsSaved(t, "memory[:] = os.urandom(8)", 100)
}
