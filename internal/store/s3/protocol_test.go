package s3

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestRequestsGoToTheConfiguredEndpointAndRegion(t *testing.T) {
	t.Setenv("AWS_REGION", "us-west-2")
	const vpcHost = "bucket.vpce-1a2b.s3.eu-west-3.vpce.amazonaws.com"
	for _, test := range []struct{ endpoint, region, bucket, expectedURL, expectedRegion string }{
		{globalEndpoint, "", "bucket", "bucket.s3.us-west-2.amazonaws.com/key", "us-west-2"},
		{globalEndpoint, "xx-future-7", "bucket", "bucket.s3.xx-future-7.amazonaws.com/key", "xx-future-7"},
		{globalEndpoint, "cn-north-1", "bucket", "bucket.s3.cn-north-1.amazonaws.com.cn/key", "cn-north-1"},
		{globalEndpoint, "", "my.bucket", "s3.us-west-2.amazonaws.com/my.bucket/key", "us-west-2"},
		{"https://s3.eu-west-1.amazonaws.com:443", "", "bucket", "bucket.s3.eu-west-1.amazonaws.com/key", "eu-west-1"},
		{"https://s3.dualstack.eu-west-1.amazonaws.com", "", "bucket",
			"bucket.s3.dualstack.eu-west-1.amazonaws.com/key", "eu-west-1"},
		{"https://s3-fips.us-gov-west-1.amazonaws.com", "", "bucket",
			"bucket.s3-fips.us-gov-west-1.amazonaws.com/key", "us-gov-west-1"},
		{"https://" + vpcHost, "", "data", vpcHost + "/data/key", "eu-west-3"},
		{"https://store.example:9000/", "garage", "bucket", "store.example:9000/bucket/key", "garage"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent *http.Request
			s := openTestStore(t, Config{
				Bucket: test.bucket, Endpoints: []string{test.endpoint}, Region: test.region,
				CredentialsFile: writeCredentials(t, validCredentials),
				Transport: respondFunc(func(request *http.Request) (*http.Response, error) {
					sent = request
					return respondNormally(request)
				}),
			})
			require.NoError(t, getObject(t.Context(), s))
			assert.Equal(t, "https://"+test.expectedURL, sent.URL.String())
			assert.Contains(t, sent.Header.Get("Authorization"), "/"+test.expectedRegion+"/s3/")
		})
	}
}

func TestPutThatAdvancesOnTheOnlyEndpointIsSentOnce(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(func(request *http.Request) (*http.Response, error) {
			for request.Body != nil && request.Context().Err() == nil {
				if _, err := io.CopyN(io.Discard, request.Body, 32<<10); err != nil {
					break
				}
				time.Sleep(time.Second)
			}
			return respondNormally(request)
		}, 0)
		require.NoError(t, s.Put(t.Context(), "key", make([]byte, 8<<20)))
		require.Len(t, fake.takeRequests(), 1)
	})
}

func TestPutHasAChecksum(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		require.NoError(t, s.Put(t.Context(), "key", []byte("content")))
		digest := md5.Sum([]byte("content"))
		require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), fake.takeRequests()[0].Header.Get("Content-MD5"))
	})
}

func TestStatus200WithAnotherDocumentIsAnError(t *testing.T) {
	for body, expected := range map[string]errcode.Code{
		"<Error><Code>InternalError</Code></Error>": errcode.Unavailable,
		"<Error><Code>AccessDenied</Code></Error>":  errcode.PermissionDenied,
		"<html>Log in first</html>":                 errcode.Unavailable,
		"<ListBucketResult><Contents>":              errcode.Unavailable,
	} {
		runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(func(request *http.Request) (*http.Response, error) {
				response, err := respondAfter(usualLatency, http.StatusOK, body)(request)
				if err == nil {
					response.Header.Del("ETag")
				}
				return response, err
			}, 0)
			var listErr, uploadsErr error
			for _, err := range s.List(t.Context(), "", "") {
				listErr = err
			}
			for _, err := range s.ListUploads(t.Context(), "") {
				uploadsErr = err
			}
			assert.ErrorIs(t, listErr, expected, body)
			assert.ErrorIs(t, uploadsErr, expected, body)
			assert.ErrorIs(t, s.Delete(t.Context(), []string{"key"}), expected, body)
			assert.ErrorIs(t, s.Put(t.Context(), "key", []byte("x")), errcode.ErrWriteInDoubt, body)
		})
	}
}

func TestListingContinuesPastAnEmptyPage(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(func(request *http.Request) (*http.Response, error) {
			page := "<IsTruncated>true</IsTruncated><NextContinuationToken>a+b=</NextContinuationToken>"
			if request.URL.Query().Get("continuation-token") == "a+b=" {
				page = "<EncodingType>url</EncodingType><Contents><Key>a%2Fb</Key><Size>3</Size></Contents>"
			}
			return respondAfter(usualLatency, http.StatusOK, "<ListBucketResult>"+page+"</ListBucketResult>")(request)
		}, 0)
		var objects []store.Object
		for object, err := range s.List(t.Context(), "", "") {
			require.NoError(t, err)
			objects = append(objects, object)
		}
		require.Equal(t, []store.Object{{Key: "a/b", Size: 3}}, objects)
	})
}

func TestDeletionRepeatsOnlyTheThrottledKeys(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		random := rand.New(rand.NewPCG(1, 1))
		deletionCounts := map[string]int{}
		fake.setResponder(func(request *http.Request) (*http.Response, error) {
			var document deleteRequest
			assert.NoError(t, xml.NewDecoder(request.Body).Decode(&document))
			var failures strings.Builder
			for _, object := range document.Objects {
				if random.IntN(20) == 0 {
					fmt.Fprintf(&failures, "<Error><Key>%s</Key><Code>SlowDown</Code></Error>", object.Key)
				} else {
					deletionCounts[object.Key]++
				}
			}
			return respondAfter(usualLatency, http.StatusOK,
				"<DeleteResult>"+failures.String()+"</DeleteResult>")(request)
		}, 0)
		var keys []string
		for index := range 4000 {
			keys = append(keys, fmt.Sprint(index))
		}
		require.NoError(t, s.Delete(t.Context(), keys))
		for _, key := range keys {
			require.Equal(t, 1, deletionCounts[key], key)
		}
	})
}

func FuzzDecodeDocument(f *testing.F) {
	f.Add([]byte("<DeleteResult><Error><Key>k</Key><Code>SlowDown</Code></Error></DeleteResult>"))
	f.Add([]byte("<Error><Code>&#10;</Code><Message>&#13;</Message></Error>"))
	f.Fuzz(func(t *testing.T, content []byte) {
		err := decodeDocument(content, "DeleteResult", &struct{}{})
		if err == nil {
			require.Contains(t, string(content), "DeleteResult")
		}
		require.False(t, strings.ContainsAny(getResponse(err).Error(), "\r\n\x1b"))
	})
}

func TestGetWithAMarkerNeedsBothObjectsOnOneEndpoint(t *testing.T) {
	runWithFakeStore(t, 2, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		for index, missingKey := range []string{"/key", "/marker"} {
			fake.setResponder(func(request *http.Request) (*http.Response, error) {
				if strings.HasSuffix(request.URL.Path, missingKey) {
					return respondWithError(http.StatusNotFound, codeNoSuchKey)(request)
				}
				return respondNormally(request)
			}, index)
		}
		ctx := store.WithMarker(t.Context(), "marker")
		require.NoError(t, getObject(t.Context(), s))
		for range 20 {
			require.Contains(t, []errcode.Code{errcode.NotFound, errcode.FailedPrecondition},
				errcode.Classify(getObject(ctx, s)))
		}
		fake.setResponder(respondNormally, 1)
		require.NoError(t, getObject(ctx, s))
	})
}
