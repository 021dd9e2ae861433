package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextOutputReportsAWriteError(t *testing.T) {
	host := startFakeHost(t, map[string][]any{"Diff": {`{"changes": [{"path": "file", "kind": "added"}]}`}})
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, full.Close()) }()
	for _, line := range []string{"diff job", "log job", "checkpoint job --quiet"} {
		var stderr strings.Builder
		command := host.newCommand(strings.Fields(line)...)
		command.Stdout = full
		command.Stderr = &stderr
		require.EqualError(t, command.Run(), "exit status 1", line)
		require.Contains(t, stderr.String(), "no_space", line)
	}
}
