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
	path := t.TempDir()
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
			unmounts.Go(func() { assert.NoError(t, Placeholder(-1).Remove(path)) })
			synctest.Wait()
		}
		close(release)
		unmounts.Wait()
		require.Equal(t, 2, readCount)
	})
}
