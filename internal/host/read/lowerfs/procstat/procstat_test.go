package procstat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const killedStatus = "Name:\tx\\nState:\tR\nState:\tD (disk sleep)\nSigPnd:\t0000000000000100\n" +
	"ShdPnd:\t0000000000000000\n"

func TestReadThread(t *testing.T) {
	thread, err := parseStatus([]byte(killedStatus))
	require.NoError(t, err)
	require.Equal(t, Thread{State: 'D', IsKilled: true}, thread)

	thread, err = ReadThread("/proc/thread-self")
	require.NoError(t, err)
	require.False(t, thread.IsKilled)
}

func FuzzParseStatus(f *testing.F) {
	f.Add([]byte(killedStatus))
	f.Add([]byte("\nState:\t\nSigPnd:\t0"))
	f.Fuzz(func(t *testing.T, status []byte) {
		if thread, err := parseStatus(status); err == nil {
			require.Contains(t, string(status), "\nState:\t"+string([]byte{thread.State}))
		}
	})
}
