package server

import (
	"context"
	"errors"
	"path"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/storeid"
)

const (
	// A renewal waits for every admitted command to be applied, so this limit also bounds its latency.
	defaultMaxConcurrentCommands = 512
	// queueFactor is the length of a queue in multiples of its limit on concurrent calls.
	queueFactor = 8
	// maxQueueDelay is how long a call may queue. It is well below the client's timeout for a try.
	maxQueueDelay = time.Second
	retryAfter    = 250 * time.Millisecond
)

var errOverloaded = errcode.Unavailable.Errorf("the control service is overloaded")

// limiter admits a bounded number of concurrent calls, in order of arrival, from a bounded queue.
type limiter struct {
	slots          chan struct{}
	queueLength    atomic.Int64
	maxQueueLength int64
}

func newLimiter(concurrency, maxQueueLength int) *limiter {
	return &limiter{slots: make(chan struct{}, concurrency), maxQueueLength: int64(maxQueueLength)}
}

// acquireSlot rejects a call that has expired, as its caller no longer waits for it.
func (l *limiter) acquireSlot(ctx context.Context) error {
	if ctx.Err() != nil {
		return errOverloaded
	}
	select {
	case l.slots <- struct{}{}:
		return nil
	default:
	}
	defer l.queueLength.Add(-1)
	if l.queueLength.Add(1) > l.maxQueueLength {
		return errOverloaded
	}
	timer := time.NewTimer(maxQueueDelay)
	defer timer.Stop()
	select {
	case l.slots <- struct{}{}:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	return errOverloaded
}

func (l *limiter) releaseSlot() { <-l.slots }

// admission gives each class of calls its own capacity, so that no class can starve another.
type admission struct {
	renewals, reconciliations, commands, reads, confirmations, waits, operations *limiter
}

func newAdmission(maxConcurrentCommands int) *admission {
	return &admission{
		// A host has one renewal and one reconciliation in flight, so these queues hold the whole fleet.
		renewals: newLimiter(1024, 8192),
		// After an outage these share the applier with the backlog of commands, in proportion to the two limits.
		reconciliations: newLimiter(128, 8192),
		commands:        newLimiter(maxConcurrentCommands, queueFactor*maxConcurrentCommands),
		reads:           newLimiter(256, queueFactor*256),
		operations:      newLimiter(16, queueFactor*16),
		// These wait for the store, and must not delay the reads of the catalog.
		confirmations: newLimiter(256, queueFactor*256),
		waits:         newLimiter(256, queueFactor*256),
	}
}

func (a *admission) getLimiter(method string) *limiter {
	switch method {
	case "Renew":
		return a.renewals
	case "WaitForStored":
		return a.waits
	case "Reconcile", "RegisterStaging":
		return a.reconciliations
	case "ConfirmLease", "LookupRequest", "Resolve", "ListCheckpoints", "ListWorkspaces", "ListRetained":
		return a.reads
	case "ConfirmPack", "FindProbe", "ConfirmCheckpoint", "ClaimStore":
		return a.confirmations
	case "Collect", "SetCollection", "GetClusterStatus", "RemoveHost", "AddServer", "RemoveServer", "Backup":
		return a.operations
	default:
		return a.commands
	}
}

// interceptCall applies admission control, and converts and counts errors.
func (s *server) interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		method := path.Base(request.Spec().Procedure)
		if method == "GetLeader" {
			return next(ctx, request)
		}
		start := time.Now()
		response, err := s.admitCall(ctx, s.admission.getLimiter(method), request, next)
		if err == nil {
			s.metrics.callSeconds.WithLabelValues(method, "ok").Observe(time.Since(start).Seconds())
			return response, nil
		}
		converted := errcode.ToConnect(err)
		code := string(errcode.Classify(err))
		if _, isNotLeader := errors.AsType[*consensus.NotLeaderError](err); isNotLeader || s.isWrongCatalog(err) {
			converted.Meta().Set(control.NotLeaderHeader, "1")
			code = "not_leader"
		} else if errors.Is(err, catalog.ErrHostRemoved) {
			converted.Meta().Set(control.HostRemovedHeader, "1")
		} else if errors.Is(err, errOverloaded) {
			converted.Meta().Set(control.RetryAfterHeader, strconv.FormatInt(retryAfter.Milliseconds(), 10))
			code = "overloaded"
		} else if errors.Is(err, errStoreFailure) || errors.Is(err, storeid.ErrNoStoreID) {
			converted.Meta().Set(control.StoreFailureHeader, "1")
		} else if stale, isStale := errors.AsType[*catalog.StaleTryError](err); isStale {
			s.describeRejection(ctx, stale, converted.Meta())
		}
		s.metrics.callSeconds.WithLabelValues(method, code).Observe(time.Since(start).Seconds())
		return nil, converted
	}
}

func (s *server) admitCall(
	ctx context.Context, l *limiter, request connect.AnyRequest, next connect.UnaryFunc,
) (connect.AnyResponse, error) {
	if leadership, _ := s.node.GetLeadership(); !leadership.IsLeader {
		return nil, &consensus.NotLeaderError{Leader: leadership.Leader}
	}
	if err := l.acquireSlot(ctx); err != nil {
		return nil, err
	}
	defer l.releaseSlot()
	if err := s.checkCatalogVersion(ctx, request.Header()); err != nil {
		return nil, err
	}
	response, err := next(ctx, request)
	if err != nil {
		return nil, err
	}
	version, _ := s.node.GetVersion() // It is zero after the replica has closed, and the client ignores that.
	control.CatalogVersion(version).WriteHeader(response.Header())
	if l == s.admission.renewals {
		control.WriteMembers(response.Header(), s.listMembers())
	}
	return response, nil
}
