package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func respondWithHeader(status int, body string, header http.Header) respondFunc {
	return func(request *http.Request) (*http.Response, error) {
		response, err := respondAfter(usualLatency, status, body)(request)
		if err == nil {
			response.Header = header
		}
		return response, err
	}
}

func TestReplyThatIsNoDefiniteResultOfS3IsAnOutage(t *testing.T) {
	for name, respond := range map[string]respondFunc{
		"empty 200":      respondWithHeader(http.StatusOK, "", nil),
		"weak ETag":      respondWithHeader(http.StatusOK, "", http.Header{"Etag": {`W/"0"`}}),
		"static page":    respondAfter(usualLatency, http.StatusOK, "ok"),
		"204":            respondAfter(usualLatency, http.StatusNoContent, ""),
		"plain 302":      respondAfter(usualLatency, http.StatusFound, ""),
		"plain 403":      respondAfter(usualLatency, http.StatusForbidden, "<html>Forbidden</html>"),
		"plain 404":      respondAfter(usualLatency, http.StatusNotFound, "404 page not found"),
		"plain 416":      respondAfter(usualLatency, http.StatusRequestedRangeNotSatisfiable, ""),
		"redirect":       respondWithError(http.StatusTemporaryRedirect, "TemporaryRedirect"),
		"aborted":        respondWithError(http.StatusConflict, "OperationAborted"),
		"unknown reason": respondWithError(http.StatusBadRequest, "InvalidRequest"),
	} {
		runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(respond, 0)
			assert.ErrorIs(t, s.Put(t.Context(), "key", []byte("x")), errcode.Unavailable, name)
			for _, span := range [][2]int64{{0, 1}, {0, 100}, {5, 100}, {5, store.ToEnd}} {
				_, err := s.Get(t.Context(), "key", span[0], span[1])
				assert.ErrorIs(t, err, errcode.Unavailable, "%s, range %v", name, span)
			}
		})
	}
}

func TestGetNeedsTheRequestedRange(t *testing.T) {
	for contentRange, isAccepted := range map[string]bool{
		"bytes 5-7/8": true, "bytes 5-7/9": false, "bytes 5-7/*": false, "bytes 0-2/3": false, "bytes 5-8/9": false,
	} {
		runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			header := http.Header{"Content-Range": {contentRange}}
			fake.setResponder(respondWithHeader(http.StatusPartialContent, "abc", header), 0)
			_, err := s.Get(t.Context(), "key", 5, 4)
			assert.Equal(t, isAccepted, err == nil, contentRange)
		})
	}
}

func TestPutIsRepeatedAfterATransientRejection(t *testing.T) {
	for status, code := range map[int]string{
		http.StatusTemporaryRedirect: "TemporaryRedirect", http.StatusConflict: "OperationAborted",
	} {
		runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(func(request *http.Request) (*http.Response, error) {
				fake.setResponder(respondNormally, 0)
				return respondWithError(status, code)(request)
			}, 0)
			assert.NoError(t, s.Put(t.Context(), "key", []byte("x")), code)
		})
	}
}
