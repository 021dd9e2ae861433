package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

var (
	respondWithMiss = respondWithError(http.StatusNotFound, codeNoSuchKey)
	endpointFaults  = map[string]respondFunc{
		"dead": refuseConnection, "reset": breakConnection, "paused": neverRespond,
		"failing": respondWithError(http.StatusInternalServerError, "InternalError"),
		"wiped":   respondWithError(http.StatusForbidden, "AccessDenied"),
		"stalled disk": func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodOptions {
				return respondNormally(request)
			}
			return neverRespond(request)
		},
	}
)

func readPack(t *testing.T, s *testStore) error {
	_, err := packstore.NewReader(s, "cluster", nil).Get(t.Context(), pack.NewID(1, 1, 1), 0, 1)
	return err
}

func TestMissThatNoSecondEndpointConfirmsIsUnavailable(t *testing.T) {
	for name, fault := range endpointFaults {
		runWithFakeStore(t, 2, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(respondWithMiss, 0)
			fake.setResponder(fault, 1)
			for range 5 {
				start := time.Now()
				assert.Equal(t, errcode.Unavailable, errcode.Classify(readPack(t, s)), name)
				assert.Less(t, time.Since(start), 2*limit.ReadStallTimeout, name)
				assert.Less(t, len(fake.takeRequests()), 150, name)
				assert.Equal(t, errcode.Unavailable, errcode.Classify(getObject(t.Context(), s)), name)
				assert.Less(t, len(fake.takeRequests()), 20, name)
			}
		})
	}
}

func TestFlushedPackIsReadPastAFaultyEndpoint(t *testing.T) {
	for name, fault := range endpointFaults {
		runWithFakeStore(t, 2, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(func(request *http.Request) (*http.Response, error) {
				if strings.HasSuffix(request.URL.Path, ".2") {
					return respondNormally(request)
				}
				return respondWithMiss(request)
			}, 0)
			fake.setResponder(fault, 1)
			for range 20 {
				start := time.Now()
				assert.NoError(t, readPack(t, s), name)
				assert.Less(t, time.Since(start), limit.ReadStallTimeout, name)
			}
		})
	}
}

func TestPackIsReadFromASlowEndpointAfterAnotherHasMissedIt(t *testing.T) {
	runWithFakeStore(t, 2, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(respondWithMiss, 0)
		fake.setResponder(respondAfter(2*time.Second, http.StatusOK, "x"), 1)
		for range 20 {
			assert.NoError(t, readPack(t, s))
		}
	})
}
