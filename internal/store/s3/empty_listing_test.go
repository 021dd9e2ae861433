package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestConfirmedListingIsEmptyOnlyIfTwoEndpointsAgree(t *testing.T) {
	respondWithListing := func(contents string) respondFunc {
		return respondAfter(usualLatency, http.StatusOK, "<ListBucketResult>"+contents+"</ListBucketResult>")
	}
	for _, test := range []struct {
		other         respondFunc
		expectedCount int
		expectedErr   error
	}{
		{other: respondWithListing("<Contents><Key>cluster/key</Key></Contents>"), expectedCount: 1},
		{other: respondWithListing("")},
		{other: refuseConnection, expectedErr: errcode.Unavailable},
	} {
		runWithFakeStore(t, 2, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(respondWithListing(""), 0)
			fake.setResponder(test.other, 1)
			for range 10 {
				var objectCount int
				var listErr error
				for _, listErr = range s.List(store.WithConfirmedListing(t.Context()), "cluster/", "") {
					if listErr == nil {
						objectCount++
					}
				}
				require.ErrorIs(t, listErr, test.expectedErr)
				require.Equal(t, test.expectedCount, objectCount)
			}
		})
	}
}

func TestConfirmedListingOutvotesACorruptingEndpoint(t *testing.T) {
	respondWithKey := func(key string) respondFunc {
		body := "<ListBucketResult><Contents><Key>" + key + "</Key></Contents></ListBucketResult>"
		return respondAfter(usualLatency, http.StatusOK, body)
	}
	right, wrong := respondWithKey("cluster/1"), respondWithKey("cluster/9")
	for _, test := range []struct {
		responders  []respondFunc
		expectedErr error
	}{
		{responders: []respondFunc{wrong, right, right}},
		{responders: []respondFunc{right, refuseConnection}},
		{responders: []respondFunc{wrong, right}, expectedErr: errcode.Unavailable},
	} {
		runWithFakeStore(t, len(test.responders), func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			for index, respond := range test.responders {
				fake.setResponder(respond, index)
			}
			for range 30 {
				itemCount := 0
				for object, err := range s.List(store.WithConfirmedListing(t.Context()), "cluster/", "") {
					itemCount++
					require.ErrorIs(t, err, test.expectedErr)
					require.True(t, err != nil || object.Key == "cluster/1", object.Key)
				}
				require.Equal(t, 1, itemCount)
			}
		})
	}
}
