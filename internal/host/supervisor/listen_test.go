package supervisor

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestAddressInUseIsRetriedOnlyAfterACrash(t *testing.T) {
	var failures []error
	s := &supervisor{Config: Config{DataDirectory: t.TempDir(), StopTimeout: time.Minute}}
	s.Listen = func() (map[string]net.Listener, error) {
		err := failures[0]
		failures = failures[1:]
		return nil, err
	}
	listen := func(results ...error) error {
		failures = results
		_, err := s.listenWithRetries(t.Context())
		return err
	}
	require.ErrorIs(t, listen(unix.EADDRINUSE, nil), unix.EADDRINUSE)

	require.NoError(t, writeWorkerPID(s.DataDirectory, 1))
	require.NoError(t, listen(errcode.AlreadyExists.Errorf("socket"), unix.EADDRINUSE, nil))
	require.ErrorIs(t, listen(unix.EACCES, nil), unix.EACCES)
	s.StopTimeout = 0
	require.ErrorIs(t, listen(unix.EADDRINUSE, nil), unix.EADDRINUSE)
}
