package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// respondWithByte replies to a GET of one byte with the result of getByte, in place of the stored "x".
func respondWithByte(getByte func() byte) respondFunc {
	return func(request *http.Request) (*http.Response, error) {
		response, err := respondNormally(request)
		if err == nil {
			response.Body = io.NopCloser(strings.NewReader(string([]byte{getByte()})))
		}
		return response, err
	}
}

var respondWithWrongByte = respondWithByte(func() byte { return 'y' })

func newVaryingResponder() respondFunc {
	var count atomic.Uint32
	return respondWithByte(func() byte { return byte(count.Add(1) % 100) })
}

func getVerified(ctx context.Context, s *testStore) error {
	_, err := store.GetVerified(ctx, s, "key", 0, 1, func(data []byte) error {
		if string(data) != "x" {
			return errcode.Corrupt.Errorf("got %q", data)
		}
		return nil
	})
	return err
}

func TestOnlyGoodEndpointIsFoundAndTheOthersAreAvoided(t *testing.T) {
	for _, endpointCount := range []int{2, 3, 8} {
		runWithFakeStore(t, endpointCount, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			for index := 1; index < endpointCount; index++ {
				fake.setResponder(respondWithWrongByte, index)
			}
			repeatCall(t, s, 200, getVerified)
			fake.takeRequests()
			repeatCall(t, s, 50, getObject)
			for _, request := range fake.takeRequests() {
				assert.Equal(t, "store0", request.URL.Hostname())
			}
			assert.Zero(t, testutil.ToFloat64(s.endpoints[0].corruptReplies))
			assert.EqualValues(t, 1, testutil.ToFloat64(s.endpoints[1].corruptReplies))
			assert.Zero(t, testutil.ToFloat64(s.endpoints[1].healthGauge))

			time.Sleep(corruptionAvoidanceTime)
			require.NoError(t, getObject(t.Context(), s))
			assert.EqualValues(t, 1, testutil.ToFloat64(s.endpoints[1].healthGauge))
		})
	}
}

func TestObjectIsCorruptOnlyIfTheEndpointsProveIt(t *testing.T) {
	wrong := respondWithWrongByte
	for name, test := range map[string]struct {
		responders []respondFunc
		expected   errcode.Code
	}{
		"the only endpoint":        {[]respondFunc{wrong}, errcode.Corrupt},
		"all endpoints":            {[]respondFunc{wrong, wrong, wrong}, errcode.Corrupt},
		"two, and one is down":     {[]respondFunc{wrong, wrong, refuseConnection}, errcode.Corrupt},
		"two, and one varies":      {[]respondFunc{wrong, wrong, newVaryingResponder()}, errcode.Corrupt},
		"one, and one is down":     {[]respondFunc{wrong, refuseConnection}, errcode.Unavailable},
		"one, and one is empty":    {[]respondFunc{wrong, respondWithMiss}, errcode.Unavailable},
		"no two replies are equal": {[]respondFunc{newVaryingResponder()}, errcode.Unavailable},
	} {
		runWithFakeStore(t, len(test.responders), func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			for index, respond := range test.responders {
				fake.setResponder(respond, index)
			}
			for range 10 {
				assert.Equal(t, test.expected, errcode.Classify(getVerified(t.Context(), s)), name)
			}
			for _, e := range s.endpoints {
				assert.Zero(t, testutil.ToFloat64(e.corruptReplies), name)
			}
		})
	}
}

func TestBytesWithoutAChecksumNeedTwoEndpoints(t *testing.T) {
	runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(respondWithWrongByte, 1)
		for range 50 {
			data, err := store.GetConfirmed(t.Context(), s, "key", 0, 1)
			require.NoError(t, err)
			require.Equal(t, "x", string(data))
		}
		for index, expected := range []float64{0, 1, 0} {
			assert.Equal(t, expected, testutil.ToFloat64(s.endpoints[index].corruptReplies))
		}
	})
	for _, fault := range []respondFunc{respondWithWrongByte, respondWithMiss} {
		runWithFakeStore(t, 2, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(fault, 1)
			_, err := store.GetConfirmed(t.Context(), s, "key", 0, 1)
			assert.Equal(t, errcode.Unavailable, errcode.Classify(err))
		})
	}
}

func TestLockTimeoutLowersTheLimitAndLeavesThePutInDoubt(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(respondWithError(http.StatusServiceUnavailable, "RequestTimeout"), 0)
		require.ErrorIs(t, s.Put(t.Context(), "key", []byte("x")), errcode.ErrWriteInDoubt)
		assert.True(t, s.limiter.IsUnderPressure())
	})
}
