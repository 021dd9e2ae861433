package processors

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlySysmonKeepsTheRaisedTimerSlack(t *testing.T) {
	mainThread := fmt.Sprint("/proc/", os.Getpid())
	require.NoError(t, setTimerSlack(mainThread, sysmonTimerSlack))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	RunSysmonSlack(ctx)
	sysmon, err := findSysmonThread()
	require.NoError(t, err)
	for thread, expected := range map[string]time.Duration{sysmon: sysmonTimerSlack, mainThread: defaultTimerSlack} {
		slack, err := os.ReadFile(thread + "/timerslack_ns")
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintln(expected.Nanoseconds()), string(slack))
	}
	// An idle thread that runs goroutines waits on a futex instead.
	require.Eventually(t, func() bool {
		call, _ := os.ReadFile(sysmon + "/syscall")
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_NANOSLEEP, " "))
	}, 30*time.Second, time.Millisecond, "the thread is in nanosleep")
}
