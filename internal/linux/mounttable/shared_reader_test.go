package mounttable

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCallersThatArriveDuringAReadShareTheNextOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 100
		tables := make(chan []int)
		var readCount int
		reader := SharedReader[int]{Read: func(isSelected func(int) bool) ([]int, error) {
			readCount++
			return slices.DeleteFunc(<-tables, func(id int) bool { return !isSelected(id) }), nil
		}}
		var callers sync.WaitGroup
		startCaller := func(expectedID int) {
			callers.Go(func() {
				ids, err := reader.List(func(id int) bool { return id == expectedID })
				assert.NoError(t, err)
				assert.Equal(t, []int{expectedID}, ids)
			})
		}
		startCaller(-1)
		synctest.Wait()
		var laterIDs []int
		for id := range callerCount {
			laterIDs = append(laterIDs, id)
			startCaller(id)
		}
		synctest.Wait()
		require.Equal(t, 1, readCount)
		tables <- []int{-1}
		tables <- laterIDs
		callers.Wait()
		require.Equal(t, 2, readCount)
	})
}

func TestFailedReadIsNotReused(t *testing.T) {
	t.Parallel()
	var readErr error = unix.EMFILE
	reader := SharedReader[int]{Read: func(func(int) bool) ([]int, error) { return nil, readErr }}
	_, err := reader.List(func(int) bool { return true })
	require.ErrorIs(t, err, unix.EMFILE)
	readErr = nil
	_, err = reader.List(func(int) bool { return true })
	require.NoError(t, err)
}
