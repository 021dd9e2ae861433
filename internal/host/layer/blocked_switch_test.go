package layer

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSwitchStopsOtherChangesBesideStalledWrites(t *testing.T) {
	for _, closedCount := range []int{20, maxAwaitedFileCount} {
		t.Run(fmt.Sprint("closed=", closedCount), func(t *testing.T) {
			f := startMemoryFixture(t, nil)
			f.runShell(fmt.Sprint("touch $(seq ", closedCount, ")"))
			var openFiles []*os.File
			var endWrites []func()
			for index := range 70 { // visitOpenFiles has 64 goroutines.
				endWrites = append(endWrites, f.startStalledWriteTo(fmt.Sprint("stalled", index)))
				openFiles = append(openFiles, f.openFile(fmt.Sprint("open", index), os.O_WRONLY|os.O_CREATE))
				require.NoError(t, os.Remove(openFiles[index].Name())) // No walk finds it.
			}
			switchErr := make(chan error, 1)
			go func() { switchErr <- f.layer.SetReadOnly(t.Context()) }()
			waitUntilRejected := func(name string, change func() error) {
				isRejected := func() bool { return errors.Is(change(), unix.EPERM) }
				require.Eventually(t, isRejected, conditionTimeout, time.Millisecond, name)
			}
			for index := range closedCount {
				waitUntilRejected("truncate", func() error { return os.Truncate(f.getPath(fmt.Sprint(index+1)), 0) })
			}
			for _, file := range openFiles {
				waitUntilRejected("write", func() error { return getError(file.WriteString("late")) })
			}
			for _, endWrite := range endWrites {
				endWrite()
			}
			require.NoError(t, <-switchErr)
			require.ErrorIs(t, os.Truncate(f.getPath("stalled0"), 0), unix.EPERM)
			require.NoError(t, f.layer.SetWritable(t.Context()))
			f.verifyCheckpoint()
		})
	}
}
