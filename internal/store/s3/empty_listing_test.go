package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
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
