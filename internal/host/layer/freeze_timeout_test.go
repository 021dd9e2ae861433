package layer

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The manager stays alive and does not resume the writers, as in a worker that hangs.
func TestVolumeIsThawedAfterFreezeTimeout(t *testing.T) {
	f := startMemoryFixture(t, nil)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	defer f.freezeVolume()()
	written := make(chan error, 1)
	go func() { written <- getError(file.WriteString("data")) }()
	select {
	case err := <-written:
		require.NoError(t, err)
	case <-time.After(conditionTimeout):
		t.Fatalf("the volume is still frozen after %v", conditionTimeout)
	}
}
