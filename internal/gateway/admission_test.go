package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/token"
)

// newTestAdmission returns an admission whose fleet is current, and a function that makes a request with a new token.
func newTestAdmission(t *testing.T, readRate int) (*admission, func() *http.Request) {
	authority, err := pki.NewAuthority("cluster")
	require.NoError(t, err)
	keyPair, err := authority.Issue(pki.RoleGateway, "gateway", time.Hour)
	require.NoError(t, err)
	credentials, err := pki.Decode(authority.EncodeCertificate(), keyPair)
	require.NoError(t, err)
	f := newFleet(nil, nil, slog.Default())
	f.updateTime.Store(new(time.Now()))
	return newAdmission(Config{Credentials: credentials, CallRate: 1, ReadRate: readRate}, f), func() *http.Request {
		text, err := token.Issue(authority, &token.Claims{ReadPatterns: []string{"*"}, UID: 1, GID: 1}, time.Hour)
		require.NoError(t, err)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
		request.Header.Set("Authorization", "Bearer "+text)
		return request
	}
}

func TestFloodIsRejectedAtOnceAndDelaysNoOtherToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, newRequest := newTestAdmission(t, 2)
		flood := newRequest()
		startTime := time.Now()
		for count := range 100 {
			_, err := a.admit(flood, readClass)
			if count < 2 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errcode.LimitExceeded)
			}
		}
		_, err := a.admit(newRequest(), readClass)
		require.NoError(t, err)
		_, err = a.admit(flood, defaultClass)
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))

		time.Sleep(time.Second)
		_, err = a.admit(flood, readClass)
		require.NoError(t, err)
		time.Sleep(maxFleetAge)
		_, err = a.admit(flood, readClass)
		require.ErrorIs(t, err, errcode.Unavailable)
	})
}

func TestCallsInProgressAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newClassLimiter(1000, 1000, 1, 1)
		require.NoError(t, limiter.enter(t.Context()))
		ctx, cancel := context.WithCancel(t.Context())
		queued := make(chan error)
		go func() { queued <- limiter.enter(ctx) }()
		synctest.Wait()
		require.ErrorIs(t, limiter.enter(t.Context()), errcode.LimitExceeded)
		cancel()
		require.ErrorIs(t, <-queued, context.Canceled)
		limiter.leave()
		require.NoError(t, limiter.enter(t.Context()))
		require.EqualValues(t, 1, limiter.count.Load())
	})
}
