package residency

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

type millisecondSource struct{ pack.Source }

func (millisecondSource) Read(context.Context, pack.Extent) ([]byte, error) {
	time.Sleep(time.Millisecond)
	return nil, nil
}

func TestListingIsThrottledOnlyWhileTheHostStartsJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &ThrottledSource{Source: millisecondSource{}}
		countReads := func(duration time.Duration) (readCount int) {
			for start := time.Now(); time.Since(start) < duration; readCount++ {
				_, err := source.Read(t.Context(), pack.Extent{})
				require.NoError(t, err)
			}
			return readCount
		}
		require.Equal(t, 1000, countReads(time.Second))
		source.RecordMount()
		require.InEpsilon(t, 5000/16, countReads(jobActivityTime), 0.1)
		require.Equal(t, 1000, countReads(time.Second))
	})
}
