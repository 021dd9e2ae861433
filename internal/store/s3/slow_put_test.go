package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedPutOutlastsAStoreThatIsSlowOnlyToWrite(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodPut {
				return respondAfter(stuckTimeout+4*time.Second, http.StatusOK, "")(request)
			}
			return respondNormally(request)
		}, 0)
		err := putObject(t.Context(), s)
		if err != nil {
			err = putObject(t.Context(), s)
		}
		require.NoError(t, err)
	})
}
