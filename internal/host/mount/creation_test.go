package mount

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestForkCreatesItsLayerDuringTheFlushAndAttachesAfterIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	layerStarted := make(chan struct{})
	f.faults.start("")
	f.faults.setHook("CreateLayer#1", func() { close(layerStarted) })
	f.faults.setHook("FlushMount#1", func() {
		<-layerStarted
		_ = f.faults.reach("FlushResumed")
	})
	f.faults.setHook("FinishLayer#1", func() {
		assert.Contains(t, f.faults.stop(), "FlushResumed#1")
		assert.NoFileExists(t, filepath.Join(f.getPath("job"), "work"))
	})
	f.forkWithWork("job")
	require.Contains(t, f.faults.stop(), "FinishLayer#1")
}
