package gitmount

import (
	"os"
	"os/exec"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestReplyGoesOnlyIntoTheWriteEndOfAPipe(t *testing.T) {
	t.Parallel()
	readEnd, writeEnd, err := os.Pipe()
	require.NoError(t, err)
	defer closeFile(readEnd)
	defer closeFile(writeEnd)
	openOutput := func(stdout *os.File) (*os.File, error) {
		command := exec.CommandContext(t.Context(), "sleep", "600")
		command.Stdout = stdout
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
		process, err := procfs.NewProc(command.Process.Pid)
		require.NoError(t, err)
		return openOutputPipe(process)
	}
	_, err = openOutput(readEnd)
	require.ErrorContains(t, err, "not open for writing")
	output, err := openOutput(writeEnd)
	require.NoError(t, err)
	require.NoError(t, output.Close())
}
