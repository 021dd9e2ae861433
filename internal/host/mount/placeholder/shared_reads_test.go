package placeholder

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// It replaces a variable of the package, so it is not parallel.
func TestConcurrentUnmountsShareTheMountTable(t *testing.T) {
	original := tableReader.Read
	defer func() { tableReader.Read = original }()
	target, err := OpenPath(t.TempDir())
	require.NoError(t, err)
	defer target.Close() //nolint:errcheck // It was opened with O_PATH.
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		var readCount int
		tableReader.Read = func(func(*mountinfo.Info) bool) ([]*mountinfo.Info, error) {
			readCount++
			<-release
			return nil, nil
		}
		var unmounts sync.WaitGroup
		for range 100 {
			unmounts.Go(func() { assert.NoError(t, Placeholder(-1).Remove()) })
			synctest.Wait()
			unmounts.Go(func() {
				_, err := InstallBeneath("absent", target)
				assert.ErrorContains(t, err, "is not at its path")
			})
			synctest.Wait()
		}
		close(release)
		unmounts.Wait()
		require.Equal(t, 2, readCount)
	})
}
