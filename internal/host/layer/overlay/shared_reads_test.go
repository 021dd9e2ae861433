package overlay

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// It replaces a variable of the package, so it is not parallel.
func TestConcurrentUnmountsShareTheSearchForCopies(t *testing.T) {
	defer func() { namespaceReader.Read = readAllNamespaces }()
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		var readCount int
		namespaceReader.Read = func(func(mountRecord) bool) ([]mountRecord, error) {
			readCount++
			<-release
			return nil, nil
		}
		var unmounts sync.WaitGroup
		for index := range 100 {
			name := Name{Source: "tine:shared-" + strconv.Itoa(index)}
			unmounts.Go(func() { assert.NoError(t, Registered{Name: name}.CheckCopiesBeforeDetach("/mount")) })
			synctest.Wait()
			unmounts.Go(func() { assert.NoError(t, Registered{Name: name}.CheckCopiesUnused("/mount")) })
			synctest.Wait()
		}
		close(release)
		unmounts.Wait()
		require.Equal(t, 2, readCount)
	})
}
