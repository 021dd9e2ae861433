package s3

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func breakConnection(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		_, _ = io.Copy(io.Discard, request.Body)
	}
	return nil, io.ErrUnexpectedEOF
}

// failFirstPut gives every request to the endpoint that receives the first PUT to fault.
func failFirstPut(fault respondFunc) respondFunc {
	var faultyHost atomic.Pointer[string]
	return func(request *http.Request) (*http.Response, error) {
		faultyHost.CompareAndSwap(nil, &request.URL.Host)
		if *faultyHost.Load() == request.URL.Host {
			return fault(request)
		}
		return respondNormally(request)
	}
}

func TestPutIsSentAgainOnlyIfItCannotTakeEffect(t *testing.T) {
	for name, test := range map[string]struct {
		fault     respondFunc
		isInDoubt bool
	}{
		"paused":             {neverRespond, true},
		"broken connection":  {breakConnection, true},
		"no quorum":          {respondWithError(http.StatusServiceUnavailable, "ServiceUnavailable"), true},
		"refused connection": {refuseConnection, false},
		"access denied":      {respondWithError(http.StatusForbidden, "AccessDenied"), false},
		"throttled":          {respondWithError(http.StatusServiceUnavailable, "SlowDown"), false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
				fake.setResponder(failFirstPut(test.fault), 0, 1, 2)
				start := time.Now()
				err := s.Put(t.Context(), "key", []byte("x"))
				require.Less(t, time.Since(start), time.Second)
				if !test.isInDoubt {
					require.NoError(t, err)
					require.Len(t, fake.takeRequests(), 2)
					return
				}
				require.ErrorIs(t, err, errcode.ErrWriteInDoubt)
				require.Equal(t, errcode.Unavailable, errcode.Classify(err))
				require.Len(t, fake.takeRequests(), 1)
				require.NoError(t, s.Put(t.Context(), "other", []byte("x")), "the faulty endpoint is avoided")
			})
		})
	}
}

func TestPutThatTimesOutIsInDoubt(t *testing.T) {
	runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodPut {
				return neverRespond(request)
			}
			return respondNormally(request)
		}, 0, 1, 2)
		require.ErrorIs(t, s.Put(t.Context(), "key", []byte("x")), errcode.ErrWriteInDoubt)
		require.Len(t, fake.takeRequests(), 1)
	})
}

func TestLargePutOutlastsAShortStall(t *testing.T) {
	runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(failFirstPut(respondAfter(2*idleResponseTimeout, http.StatusOK, "")), 0, 1, 2)
		require.NoError(t, s.Put(t.Context(), "key", make([]byte, 8<<20)))
		require.Len(t, fake.takeRequests(), 1)
	})
}

func TestPutsOutlastAPauseWhoseBacklogIsServedOutOfOrder(t *testing.T) {
	const putCount = 8
	for _, pauseTime := range []time.Duration{9 * time.Second, 15 * time.Second, 20 * time.Second} {
		runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			resumeAt := time.Now().Add(pauseTime)
			var backlogLength atomic.Int64
			fake.setResponder(func(request *http.Request) (*http.Response, error) {
				delay := usualLatency
				if request.Method == http.MethodPut {
					delay = time.Duration(backlogLength.Add(1)) * time.Second
				}
				return respondAfter(max(time.Until(resumeAt), 0)+delay, http.StatusOK, "x")(request)
			}, 0)
			var puts sync.WaitGroup
			for index := range putCount {
				puts.Go(func() { assert.NoError(t, s.Put(t.Context(), fmt.Sprint("key", index), []byte("x"))) })
			}
			time.Sleep(pauseTime)
			repeatCall(t, s, 500, getObject)
			puts.Wait()
		})
	}
}
