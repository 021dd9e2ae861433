package gateway

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

// revocationFixture is a gateway with one token, and with a control service whose state the test sets.
type revocationFixture struct {
	*Gateway
	header                   http.Header
	isPartitioned, isRevoked atomic.Bool
}

func startRevocationFixture(t *testing.T) *revocationFixture {
	a, newRequest := newTestAdmission(t, DefaultReadRate)
	f := &revocationFixture{header: newRequest().Header, Gateway: &Gateway{
		admission: a, fleet: a.fleet, audit: audit.New(filepath.Join(t.TempDir(), "audit.log"), slog.Default()),
		callSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "calls"}, []string{"method", "code"}),
	}}
	t.Cleanup(func() { require.NoError(t, f.audit.Close()) })
	caller, err := a.authenticate(f.header)
	require.NoError(t, err)
	f.fleet.getFleet = func(context.Context, *controlv1.GetFleetRequest) (*controlv1.GetFleetResponse, error) {
		switch {
		case f.isPartitioned.Load():
			return nil, errcode.Unavailable
		case f.isRevoked.Load():
			return &controlv1.GetFleetResponse{RevokedTokenIds: []string{caller.claims.ID}}, nil
		default:
			return &controlv1.GetFleetResponse{}, nil
		}
	}
	go f.fleet.run(t.Context())
	synctest.Wait()
	return f
}

// revokeToken returns when RevokeToken would.
func (f *revocationFixture) revokeToken() {
	f.isRevoked.Store(true)
	time.Sleep(control.RevocationDelay)
}

// startCall serves a ListWorkspaces whose host responds after delay, and returns the channel of the response's body.
func (f *revocationFixture) startCall(t *testing.T, body io.Reader, delay time.Duration) <-chan string {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/tine.v1.HostService/ListWorkspaces", body)
	request.Header = f.header.Clone()
	request.Header.Set("Content-Type", "application/json")
	handler, _ := f.newHandler().(*http.ServeMux).Handler(request)
	handler.(*methodHandler).rule.route = func(_ *Gateway, ctx context.Context, c *call) error {
		if delay > 0 && !tick.Sleep(ctx, delay) {
			return &connectionError{cause: ctx.Err()}
		}
		c.response = &tinev1.ListWorkspacesResponse{NextPageToken: "served"}
		return nil
	}
	result := make(chan string, 1)
	go func() {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		result <- recorder.Body.String()
	}()
	synctest.Wait()
	return result
}

func TestPartitionedGatewayServesNoCallAfterARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRevocationFixture(t)
		f.isPartitioned.Store(true)
		f.revokeToken()
		require.Contains(t, <-f.startCall(t, strings.NewReader("{}"), 0), "no contact")
		result := f.startCall(t, strings.NewReader("{}"), 0)
		f.isPartitioned.Store(false)
		require.Contains(t, <-result, "has been revoked")
	})
}

func TestCallOutlastsAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRevocationFixture(t)
		f.isPartitioned.Store(true)
		time.Sleep(time.Second)
		result := f.startCall(t, strings.NewReader("{}"), 0)
		time.Sleep(3 * time.Second)
		f.isPartitioned.Store(false)
		require.Contains(t, <-result, "served")
	})
}

func TestCallWhoseBodyFollowsARevocationIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRevocationFixture(t)
		reader, writer := io.Pipe()
		result := f.startCall(t, io.MultiReader(reader, strings.NewReader("{}")), 0)
		f.revokeToken()
		require.NoError(t, writer.Close())
		require.Contains(t, <-result, "has been revoked")
	})
}

func TestRunningCallEndsWithItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRevocationFixture(t)
		result := f.startCall(t, strings.NewReader("{}"), 2*time.Hour)
		f.revokeToken()
		require.Len(t, result, 1)
		require.Contains(t, <-result, "has been revoked")
	})
	synctest.Test(t, func(t *testing.T) {
		f := startRevocationFixture(t)
		require.Contains(t, <-f.startCall(t, strings.NewReader("{}"), 2*time.Hour), "the token expired")
	})
}
