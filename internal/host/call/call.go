// Package call holds the state of one call to a host daemon: its caller, request id, timeout and progress.
package call

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/access"
)

const (
	// DefaultIdleTimeout applies to a call whose client sets none.
	DefaultIdleTimeout = time.Minute
	// ControlTimeout bounds one call of the control service, with its retries. Only an overloaded service takes
	// that long: an outage is reported within a quarter of it.
	ControlTimeout = 40 * time.Second
)

// Call is the state of one API call, or of one that the daemon makes for itself.
type Call struct {
	Identity caller.Identity
	// Grant is nil unless the caller has a token. Mode is the access to a mount that such a call needs.
	Grant *controlv1.Grant
	Mode  access.Mode
	// Peer is the client. It is zero for a call of the daemon itself.
	Peer      caller.Peer
	RequestID string
	// HasGeneratedID is true if RequestID was made for this call, so that no other host can have run it.
	HasGeneratedID bool
	// IdleTimeout bounds each wait of the call.
	IdleTimeout time.Duration
	// Request is the call's entry in the request log. It is nil unless the call is a client's, and mutates.
	Request *requestlog.Request
	// MayHaveCommitted is true while an earlier call with RequestID has an outcome that this one has not learned.
	MayHaveCommitted bool
	*Progress
	StartTime time.Time
	// Steps says where the time of a slow call went.
	Steps Steps
	// Usage is for the response of a call that removes a mount.
	Usage *tinev1.MountUsage

	isDone chan struct{}
	// warnings belongs to the goroutine that serves the call.
	warnings []string
}

// Progress is what the client of a long call polls.
type Progress struct {
	// TotalByteCount is what ByteCount is expected to reach, or 0 if that is unknown.
	ItemCount, ByteCount, TotalByteCount atomic.Int64
}

// New returns a call with no request id.
func New(identity caller.Identity) *Call {
	return &Call{
		Identity: identity, IdleTimeout: DefaultIdleTimeout, Progress: &Progress{}, isDone: make(chan struct{}),
		StartTime: time.Now(),
	}
}

// NewSubcall returns a call with no request id, for a part of c's work that runs beside other parts.
func (c *Call) NewSubcall() *Call {
	return &Call{Identity: c.Identity, IdleTimeout: c.IdleTimeout, Progress: c.Progress}
}

// AddWarnings adds sentences to the call's response, each at most once.
func (c *Call) AddWarnings(warnings ...string) {
	for _, warning := range warnings {
		if !slices.Contains(c.warnings, warning) {
			c.warnings = append(c.warnings, warning)
		}
	}
}

// GetWarnings returns what AddWarnings has added.
func (c *Call) GetWarnings() []string { return c.warnings }

// ReportProgress adds to the counts that the client polls. It is safe for concurrent use.
func (p *Progress) ReportProgress(itemCount, byteCount int64) {
	p.ItemCount.Add(itemCount)
	p.ByteCount.Add(byteCount)
}

// WithIdleTimeout bounds one wait of the call.
func (c *Call) WithIdleTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.IdleTimeout)
}

// Control bounds one request to the control service.
func Control[Request, Response any](
	ctx context.Context, c *Call, send func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, min(c.IdleTimeout, ControlTimeout))
	defer cancel()
	defer c.Steps.Start("control")()
	return send(ctx, request)
}
