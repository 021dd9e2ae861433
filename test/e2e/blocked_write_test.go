package e2e

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// mappingWriter prints its process id, and after a line of input writes from a mapping that it has not read yet.
const mappingWriter = `import mmap, os
mapping = mmap.mmap(os.open("source", os.O_RDONLY), 0, prot=mmap.PROT_READ)
output = os.open("output", os.O_WRONLY | os.O_CREAT)
print(os.getpid(), flush=True)
input()
print("started", flush=True)
os.write(output, mapping)`

func TestWatchdogStopsChangesBesideABlockedWrite(t *testing.T) {
	t.Parallel()
	const grace = 8 * time.Second
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "head -c 4M /dev/urandom > source")
	path := h.runTine("fork", "main", "--name", "job").Path
	require.NoError(t, os.Symlink("target", path+"/link"))
	run, _ := h.startShell(path)
	writerPID, err := strconv.Atoi(run("exec /usr/bin/python3 -Ic '" + mappingWriter + "'"))
	require.NoError(t, err)
	watchdogPID := h.findWatchdogPID()
	require.NotZero(t, watchdogPID)

	h.pauseAt("connection-timeout")
	step := h.pauseAt("watchdog-after-crash")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	defer func() { require.NoError(t, syscall.Kill(watchdogPID, syscall.SIGKILL)) }() // That fails the write.
	step.waitUntilReached()
	require.Equal(t, "started", run("start"))
	h.waitUntil("a write that waits for its source", func() bool {
		stack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stack", writerPID)) // A failure ends in the timeout.
		return strings.Contains(string(stack), "fault_in_")
	})
	step.resume()
	time.Sleep(grace) // A late check cannot hide the bug, since the write stays blocked.
	require.Error(t, os.Lchown(path+"/link", 7, 7), "lchown succeeded")
}
