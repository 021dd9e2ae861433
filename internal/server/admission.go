package server

import (
	"cmp"
	"context"
	"errors"
	"path"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	// A renewal waits for every admitted command to be applied, so this limit also bounds its latency.
	defaultMaxConcurrentCommands = 512
	maxConcurrentListings        = 1024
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
	// fullAt is when a call last found no free slot, or nil.
	fullAt atomic.Pointer[time.Time]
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
	l.fullAt.Store(new(time.Now()))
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

// isSaturated reports whether calls queue, or one has found no free slot within retryAfter.
func (l *limiter) isSaturated() bool {
	fullAt := l.fullAt.Load()
	return l.queueLength.Load() > 0 || (fullAt != nil && time.Since(*fullAt) < retryAfter)
}

// admission gives each class of calls its own capacity, so that no class can starve another.
type admission struct {
	renewals, reconciliations, commands, reads, listings, confirmations, waits, events *limiter
	operations, collections, backups                                                   *limiter
}

func newAdmission(maxConcurrentCommands int) *admission {
	return &admission{
		// A host has one renewal and one reconciliation in flight, so these queues hold the whole fleet.
		renewals: newLimiter(1024, 8192),
		// After an outage these share the applier with the backlog of commands, in proportion to the two limits.
		reconciliations: newLimiter(128, 8192),
		commands:        newLimiter(maxConcurrentCommands, queueFactor*maxConcurrentCommands),
		reads:           newLimiter(256, queueFactor*256),
		// These wait for one of the few slots of listings.scanSlots.
		listings:   newLimiter(maxConcurrentListings, 2*maxConcurrentListings),
		operations: newLimiter(16, queueFactor*16),
		// These run one at a time and wait for the store, and must not delay an operator's other calls.
		collections: newLimiter(256, queueFactor*256),
		backups:     newLimiter(16, queueFactor*16),
		// These wait for the store, and must not delay the reads of the catalog.
		confirmations: newLimiter(256, queueFactor*256),
		waits:         newLimiter(256, queueFactor*256),
		// A reader of events has one call in flight, which mostly waits.
		events: newLimiter(4096, 4096),
	}
}

func (a *admission) getLimiter(method string) *limiter {
	switch method {
	case "Renew", "GetFleet":
		return a.renewals
	case "ListEvents":
		return a.events
	case "WaitForStored":
		return a.waits
	case "Reconcile", "RegisterStaging":
		return a.reconciliations
	case "ConfirmLease", "LookupRequest", "Resolve", "FindRoute", "GetReadIndex", "FindSuspectPacks":
		return a.reads
	case "ListCheckpoints", "ListWorkspaces", "ListRetained", "DeleteMatching", "PlanRetention":
		return a.listings
	case "ConfirmPack", "FindProbe", "ConfirmCheckpoint", "ClaimStore":
		return a.confirmations
	case "Collect":
		return a.collections
	case "Backup":
		return a.backups
	case "SetCollection", "GetClusterStatus", "RemoveHost", "AddServer", "RemoveServer", "RevokeToken", "SetRetention",
		"ListRetention":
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
		grant, err := access.ReadHeader(request.Header())
		if err := cmp.Or(err, checkRole(ctx, method)); err != nil {
			return nil, errcode.ToConnect(err)
		}
		ctx = access.WithGrant(ctx, grant)
		start := time.Now()
		response, err := s.admitCall(ctx, s.admission.getLimiter(method), request, next)
		if err == nil {
			s.metrics.callSeconds.WithLabelValues(method, "ok").Observe(time.Since(start).Seconds())
			return response, nil
		}
		converted := errcode.ToConnect(err)
		code := string(errcode.Classify(err))
		switch _, isNotLeader := errors.AsType[*consensus.NotLeaderError](err); {
		case isNotLeader || s.isWrongCatalog(err):
			converted.Meta().Set(control.NotLeaderHeader, "1")
			code = "not_leader"
		case errors.Is(err, contract.ErrHostRemoved):
			converted.Meta().Set(control.HostRemovedHeader, "1")
		case errors.Is(err, errOverloaded):
			converted.Meta().Set(control.RetryAfterHeader, strconv.FormatInt(retryAfter.Milliseconds(), 10))
			code = "overloaded"
		case errors.Is(err, errStoreFailure) || errors.Is(err, storeid.ErrNoStoreID):
			converted.Meta().Set(control.StoreFailureHeader, "1")
		}
		s.metrics.callSeconds.WithLabelValues(method, code).Observe(time.Since(start).Seconds())
		return nil, converted
	}
}

func (s *server) admitCall(
	ctx context.Context, l *limiter, request connect.AnyRequest, next connect.UnaryFunc,
) (connect.AnyResponse, error) {
	leadership, _ := s.node.GetLeadership()
	if !leadership.IsLeader && !isServedByFollowers(request) {
		return nil, &consensus.NotLeaderError{Leader: leadership.Leader}
	}
	if name := getHostName(ctx); name != "" {
		if err := control.CheckProtocolVersion(name, request.Header()); err != nil {
			return nil, newEarlyRejection(request.Header(), err)
		}
	}
	if err := l.acquireSlot(ctx); err != nil {
		return nil, err
	}
	defer l.releaseSlot()
	if leadership.IsLeader {
		if err := s.checkCatalogVersion(ctx, request.Header()); err != nil {
			return nil, err
		}
	}
	response, err := next(ctx, request)
	if err == nil && !leadership.IsLeader {
		err = s.checkCatalogVersion(ctx, request.Header()) // A follower has caught up only by now.
	}
	if err != nil {
		return nil, err
	}
	version, _ := s.node.GetVersion() // It is zero after the replica has closed, and the client ignores that.
	served := control.CatalogVersion{Generation: version.Generation, CommandIndex: version.CommandIndex}
	served.WriteHeader(response.Header())
	if l == s.admission.renewals {
		control.WriteMembers(response.Header(), s.listMembers())
	}
	return response, nil
}
