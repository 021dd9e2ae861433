package gitlock

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAcquireWaitsForTheStartupOfAReader(t *testing.T) {
	// On a device of its own, the git commands of other tests do not count.
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, ""))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.NoError(t, exec.CommandContext(t.Context(), "git", "init", "-q", directory).Run())
	root, err := os.Open(directory)
	require.NoError(t, err)
	defer func() { assert.NoError(t, root.Close()) }()

	reader := exec.CommandContext(t.Context(), "git", "-C", directory, "cat-file", "--batch")
	input, err := reader.StdinPipe()
	require.NoError(t, err)
	output, err := reader.StdoutPipe()
	require.NoError(t, err)
	startTime := time.Now()
	require.NoError(t, reader.Start())
	// After its first reply the reader opens no file, so the lock never holds it.
	_, err = io.WriteString(input, "missing\n")
	require.NoError(t, err)
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)

	lock, err := Acquire(t.Context(), root, []string{".git"})
	require.NoError(t, err)
	lock.Release()
	require.Greater(t, time.Since(startTime), startupDuration/2)
	require.NoError(t, input.Close())
	require.NoError(t, reader.Wait())
}
