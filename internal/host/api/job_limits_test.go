package api

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
)

func TestControlSocketQueuesLargeCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		finish := make(chan struct{})
		server := newJobServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			startedCount.Add(1)
			<-finish
		}))
		startCall := func(procedure string) {
			go server.Handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, procedure, nil))
			synctest.Wait()
		}
		for range 16 {
			startCall(tinev1connect.HostServiceStreamPatchProcedure)
		}
		startCall(tinev1connect.HostServiceCreateCheckpointProcedure)
		runningCount := startedCount.Load()
		close(finish)
		synctest.Wait()
		require.EqualValues(t, maxLargeCallCount+1, runningCount)
		require.EqualValues(t, 17, startedCount.Load())
	})
}
