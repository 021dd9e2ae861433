package mount

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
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

// Only a fork that waits for the flush can know of its failure before the attachment.
func TestForkAttachesNothingIfTheFlushFails(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.faults.start("FlushMount#1")
	c := f.newCall(rand.Text())
	_, err := f.Fork(f.Context(), c, &tinev1.ForkRequest{RequestId: c.RequestID, Ref: "main", Name: "job"}, nil)
	require.ErrorIs(t, err, errInjected)
	require.NotContains(t, f.faults.stop(), "FinishLayer#1")
}
