package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

// All durations in these tests are on a virtual clock, and no test opens a socket.
const usualLatency = 20 * time.Millisecond

type respondFunc func(*http.Request) (*http.Response, error)

func (f respondFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// fakeEndpoints is the transport of endpoints named store0, store1 and so on.
type fakeEndpoints struct {
	mutex      sync.Mutex
	responders map[string]respondFunc
	// requests has every request but the probes.
	requests                []*http.Request
	putCount, maxPutOverlap int
}

func (f *fakeEndpoints) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mutex.Lock()
	respond := f.responders[request.URL.Hostname()]
	if request.Method != http.MethodOptions && !strings.HasSuffix(request.URL.Path, probeKey) {
		f.requests = append(f.requests, request)
	}
	if request.Method == http.MethodPut {
		f.putCount++
		f.maxPutOverlap = max(f.maxPutOverlap, f.putCount)
		defer func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.putCount--
		}()
	}
	f.mutex.Unlock()
	return respond(request)
}

func (f *fakeEndpoints) setResponder(respond respondFunc, indexes ...int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, index := range indexes {
		f.responders[fmt.Sprint("store", index)] = respond
	}
}

func (f *fakeEndpoints) takeRequests() (requests []*http.Request) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	requests = f.requests
	f.requests = nil
	return requests
}

func respondAfter(delay time.Duration, status int, body string) respondFunc {
	return func(request *http.Request) (*http.Response, error) {
		if request.Body != nil {
			if _, err := io.Copy(io.Discard, request.Body); err != nil {
				return nil, err
			}
		}
		select {
		case <-time.After(delay):
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
		header := http.Header{"Etag": {`"0"`}}
		body := body
		if body == "x" && request.Method == http.MethodPut { // That body stands for the success of any request.
			body = ""
		} else if body == "x" {
			header.Set("Content-Range", "bytes 0-0/1")
		}
		return &http.Response{
			StatusCode: status, Request: request, Body: io.NopCloser(strings.NewReader(body)),
			ContentLength: int64(len(body)), Header: header,
		}, nil
	}
}

func respondWithError(status int, code string) respondFunc {
	return respondAfter(
		usualLatency, status, fmt.Sprintf("<Error><Code>%s</Code><Message>rejected</Message></Error>", code),
	)
}

var (
	respondNormally = respondAfter(usualLatency, http.StatusOK, "x")
	neverRespond    = respondAfter(time.Hour, http.StatusOK, "x")
)

func refuseConnection(*http.Request) (*http.Response, error) { return nil, net.ErrClosed }

func writeCredentials(t *testing.T, contents string) string {
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte(contents), 0o600))
	return file
}

const validCredentials = "[default]\naws_access_key_id = FILEKEY\naws_secret_access_key = SECRET\n"

// testStore is a Store behind its limiter, as package backend opens it.
type testStore struct {
	store.Store
	endpoints []*endpoint
	limiter   *limit.Limiter
}

func openTestStore(t *testing.T, config Config) *testStore {
	config.Bucket = cmp.Or(config.Bucket, "bucket")
	config.Limiter = limit.New(limit.Config{})
	s, err := Open(config)
	require.NoError(t, err)
	return &testStore{Store: config.Limiter.Wrap(s), endpoints: s.endpoints, limiter: config.Limiter}
}

func openFakeStore(t *testing.T, endpointCount int, credentialsFile string) (*testStore, *fakeEndpoints) {
	fake := &fakeEndpoints{responders: map[string]respondFunc{}}
	config := Config{CredentialsFile: credentialsFile, Transport: fake}
	for index := range endpointCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprint("http://store", index))
		fake.setResponder(respondNormally, index)
	}
	t.Cleanup(func() { time.Sleep(2 * busyResponseTimeout) }) // The last probes end.
	return openTestStore(t, config), fake
}

func runWithFakeStore(t *testing.T, endpointCount int, test func(*testing.T, *testStore, *fakeEndpoints)) {
	synctest.Test(t, func(t *testing.T) {
		s, fake := openFakeStore(t, endpointCount, writeCredentials(t, validCredentials))
		test(t, s, fake)
	})
}

func getObject(ctx context.Context, s *testStore) error {
	_, err := s.Get(ctx, "key", 0, 1)
	return err
}

// putObject takes a new key once if the first is left in doubt.
func putObject(ctx context.Context, s *testStore) error {
	if err := s.Put(ctx, rand.Text(), []byte("x")); !errors.Is(err, errcode.ErrWriteInDoubt) {
		return err
	}
	return s.Put(ctx, rand.Text(), []byte("x"))
}

// repeatCall returns how much longer than usual count calls took.
func repeatCall(t *testing.T, s *testStore, count int, call func(context.Context, *testStore) error) time.Duration {
	start := time.Now()
	for range count {
		require.NoError(t, call(t.Context(), s))
	}
	return time.Since(start) - time.Duration(count)*usualLatency
}

func TestFaultyEndpointIsAvoidedUntilItRecovers(t *testing.T) {
	for faultName, fault := range map[string]respondFunc{
		"dead":    refuseConnection,
		"paused":  neverRespond,
		"failing": respondWithError(http.StatusInternalServerError, "InternalError"),
		"wiped":   respondWithError(http.StatusForbidden, "AccessDenied"),
	} {
		testCases := map[string]func(context.Context, *testStore) error{"get": getObject, "put": putObject}
		for callName, call := range testCases {
			t.Run(faultName+"/"+callName, func(t *testing.T) {
				runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
					repeatCall(t, s, 20, call)
					fake.setResponder(fault, 0)
					require.Less(t, repeatCall(t, s, 200, call), idleResponseTimeout+2*checkInterval)
					require.Len(t, fake.takeRequests(), 221, "only one request was lost")
					require.LessOrEqual(t, fake.maxPutOverlap, 1)

					fake.setResponder(respondNormally, 0)
					repeatCall(t, s, 100, call)
					for index, endpoint := range s.endpoints {
						require.False(t, endpoint.isAvoided.Load(), "endpoint %d", index)
					}
				})
			})
		}
	}
}

func TestSlowPutOnALiveEndpointIsSentOnce(t *testing.T) {
	runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		repeatCall(t, s, 20, putObject)
		fake.takeRequests()
		fake.setResponder(func(request *http.Request) (*http.Response, error) {
			if request.Method != http.MethodOptions {
				return respondAfter(7*time.Second, http.StatusOK, "")(request)
			}
			return respondNormally(request)
		}, 0, 1, 2)
		require.NoError(t, putObject(t.Context(), s))
		require.Len(t, fake.takeRequests(), 1)
	})
}

func TestStuckRequestToTheOnlyEndpointIsSentAgain(t *testing.T) {
	for _, call := range []func(context.Context, *testStore) error{getObject, putObject} {
		runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(neverRespond, 0)
			time.AfterFunc(time.Millisecond, func() { fake.setResponder(respondNormally, 0) })
			require.NoError(t, call(t.Context(), s))
			require.LessOrEqual(t, fake.maxPutOverlap, 1)
		})
	}
}

func TestHedgesAreLimitedWhenTheWholeStoreSlowsDown(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		repeatCall(t, s, 20, getObject)
		fake.takeRequests()
		fake.setResponder(respondAfter(10*usualLatency, http.StatusOK, "x"), 0)
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() { repeatCall(t, s, 1, getObject) })
		}
		callers.Wait()
		hedgeCount := len(fake.takeRequests()) - 200
		require.Positive(t, hedgeCount)
		require.LessOrEqual(t, hedgeCount, 10)
	})
}

func TestThrottledCallBacksOff(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
		fake.setResponder(respondWithError(http.StatusServiceUnavailable, "SlowDown"), 0)
		time.AfterFunc(5*time.Second, func() { fake.setResponder(respondNormally, 0) })
		require.NoError(t, putObject(t.Context(), s))
		require.Less(t, len(fake.takeRequests()), 14)
	})
}

func TestErrorsAreClassifiedAndBoundedInTime(t *testing.T) {
	for _, test := range []struct {
		respond     respondFunc
		expected    errcode.Code
		maxDuration time.Duration
	}{
		{respondWithError(http.StatusNotFound, "NoSuchKey"), errcode.NotFound, 11 * time.Second},
		{respondWithError(http.StatusNotFound, "NoSuchBucket"), errcode.FailedPrecondition, 11 * time.Second},
		{respondWithError(http.StatusForbidden, "SignatureDoesNotMatch"), errcode.PermissionDenied, 11 * time.Second},
		{respondAfter(usualLatency, http.StatusOK, "ignores the range"), errcode.Unavailable, 11 * time.Second},
		{respondWithError(http.StatusBadRequest, "ThrottlingException"), errcode.Unavailable, 26 * time.Second},
		{refuseConnection, errcode.Unavailable, 11 * time.Second},
		{neverRespond, errcode.Unavailable, 26 * time.Second},
	} {
		runWithFakeStore(t, 3, func(t *testing.T, s *testStore, fake *fakeEndpoints) {
			fake.setResponder(test.respond, 0, 1, 2)
			start := time.Now()
			err := getObject(t.Context(), s)
			require.Equal(t, test.expected, errcode.Classify(err), err)
			require.NotContains(t, err.Error(), "SECRET")
			require.Less(t, time.Since(start), test.maxDuration)
		})
	}
}

func TestBadConfigIsRejectedWithoutQuotingSecrets(t *testing.T) {
	valid := writeCredentials(t, validCredentials)
	for _, config := range []Config{
		{Bucket: "Bad Name", CredentialsFile: valid},
		{Bucket: "bucket", CredentialsFile: valid, Endpoints: []string{"store0:9000"}},
		{Bucket: "bucket", CredentialsFile: valid, Endpoints: []string{"https://key:SECRET@store0"}},
		{Bucket: "bucket", CredentialsFile: writeCredentials(t, "SECRET\n")},
		{Bucket: "bucket", CredentialsFile: valid + ".missing"},
	} {
		_, err := Open(config)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.NotContains(t, err.Error(), "SECRET")
	}
}
