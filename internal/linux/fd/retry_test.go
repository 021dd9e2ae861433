package fd

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRetryRepeatsOnlyAnInterruptedCall(t *testing.T) {
	results := []error{unix.EINTR, os.NewSyscallError("read", unix.EINTR), unix.EAGAIN, nil}
	callCount := 0
	err := Retry(func() error {
		callCount++
		return results[callCount-1]
	})
	require.ErrorIs(t, err, unix.EAGAIN)
	require.Equal(t, 3, callCount)
}

func TestReadAtReportsAShortRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("abcde"), 0o600))
	file, err := OpenFile(unix.AT_FDCWD, path)
	require.NoError(t, err)
	defer Close(file)
	buffer := make([]byte, 3)
	readCount, err := ReadAt(file, buffer, 2)
	require.NoError(t, err)
	require.Equal(t, "cde", string(buffer[:readCount]))
	readCount, err = ReadAt(file, buffer, 3)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "de", string(buffer[:readCount]))
}
