package gateway

import (
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/token"
)

// callClass selects the limits of a call. Each token has its own of each class, on each gateway.
type callClass int

const (
	// defaultClass is for the calls that jobs make in storms, and that cost what they change.
	defaultClass callClass = iota
	// readClass is for reads that cost the servers or a host up to a page of results.
	readClass
	// transferClass is for streams, and for large requests.
	transferClass
	// eventClass is for the calls that wait for events.
	eventClass
	classCount
)

// The defaults of Config, in calls per second.
const (
	DefaultCallRate = 5000
	DefaultReadRate = 1000
)

const (
	// maxRateDelay paces a caller that has few calls in flight, in place of a rejection.
	maxRateDelay = 100 * time.Millisecond
	// maxRunningReadCount applies to readClass and to transferClass. Up to maxQueuedReadCount more calls wait.
	maxRunningReadCount = 32
	maxQueuedReadCount  = 1024
	maxRunningCallCount = 20_000
	maxEventCallCount   = 256
	maxCachedTokenCount = 1 << 14
	// Rejections before admission get this many audit records a second, for each token and for all other callers.
	rejectionRecordRate  = 10
	rejectionRecordBurst = 1000
)

// classLimiter bounds one token's calls of one class.
type classLimiter struct {
	rate     *rate.Limiter
	running  *semaphore.Weighted
	count    atomic.Int64
	maxCount int64
}

func newClassLimiter(callRate, burst int, maxRunningCount, maxQueuedCount int64) *classLimiter {
	return &classLimiter{
		rate: rate.NewLimiter(rate.Limit(callRate), burst), running: semaphore.NewWeighted(maxRunningCount),
		maxCount: maxRunningCount + maxQueuedCount,
	}
}

// enter admits a call, which must then call leave.
func (l *classLimiter) enter(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			l.count.Add(-1)
		}
	}()
	if l.count.Add(1) > l.maxCount {
		return errcode.LimitExceeded.Errorf("the token has its limit of %d such calls in progress on this gateway: "+
			"wait for them, and retry", l.maxCount)
	}
	if !l.rate.Allow() {
		waitCtx, cancel := context.WithTimeout(ctx, maxRateDelay)
		defer cancel()
		if l.rate.Wait(waitCtx) != nil { // It fails at once if the delay would be longer.
			return errcode.LimitExceeded.Errorf("the token exceeds its rate limit of %v such calls a second on this "+
				"gateway: retry with back-off", l.rate.Limit())
		}
	}
	return l.running.Acquire(ctx, 1)
}

func (l *classLimiter) leave() {
	l.running.Release(1)
	l.count.Add(-1)
}

// rejectionSampler keeps a flood of rejected calls from displacing the audit log's other records.
type rejectionSampler struct {
	rate         *rate.Limiter
	omittedCount atomic.Uint64
}

func newRejectionSampler() *rejectionSampler {
	return &rejectionSampler{rate: rate.NewLimiter(rejectionRecordRate, rejectionRecordBurst)}
}

// sample reports whether a rejection gets a record, and how many before it got none.
func (s *rejectionSampler) sample() (omittedCount uint64, isRecorded bool) {
	if !s.rate.Allow() {
		s.omittedCount.Add(1)
		return 0, false
	}
	return s.omittedCount.Swap(0), true
}

// tokenLimits is kept by token id, since one token has more than one valid signature.
type tokenLimits struct {
	classes    [classCount]*classLimiter
	rejections *rejectionSampler
}

// credential is an authentic token. It is immutable.
type credential struct {
	claims *token.Claims
	grant  *controlv1.Grant
	limits *tokenLimits
	// authorities are those against which it was verified.
	authorities *x509.CertPool
}

// admission authenticates callers. It verifies a signature only once for each version of the CA bundle.
type admission struct {
	config      Config
	fleet       *fleet
	credentials *lru.Cache[string, *credential]
	limits      *lru.Cache[string, *tokenLimits]
	// rejections is for the callers that have no authentic token.
	rejections *rejectionSampler
}

func newAdmission(config Config, hosts *fleet) *admission {
	a := &admission{config: config, fleet: hosts, rejections: newRejectionSampler()}
	// These fail only for a size below 1.
	a.credentials, _ = lru.New[string, *credential](maxCachedTokenCount)
	a.limits, _ = lru.New[string, *tokenLimits](maxCachedTokenCount)
	return a
}

// authenticate returns the credential of an authentic token, which may have expired or been revoked.
func (a *admission) authenticate(header http.Header) (*credential, error) {
	scheme, text, _ := strings.Cut(header.Get("Authorization"), " ")
	text = strings.TrimSpace(text)
	if !strings.EqualFold(scheme, "Bearer") || text == "" {
		return nil, errcode.PermissionDenied.Errorf(
			"the call has no token: set TINE_TOKEN, or the header `Authorization: Bearer TOKEN`")
	}
	authorities := a.config.Credentials.GetAuthorities()
	if cached, isCached := a.credentials.Get(text); isCached && cached.authorities == authorities {
		return cached, nil
	}
	claims, err := token.Verify(text, authorities, a.config.Credentials.Identity().ClusterID)
	if claims == nil {
		return nil, err
	}
	limits := a.newLimits()
	if existing, exists, _ := a.limits.PeekOrAdd(claims.ID, limits); exists {
		limits = existing
	}
	verified := &credential{claims: claims, grant: claims.NewGrant(), limits: limits, authorities: authorities}
	a.credentials.Add(text, verified)
	return verified, nil
}

func (a *admission) newLimits() *tokenLimits {
	readRate := a.config.ReadRate
	return &tokenLimits{rejections: newRejectionSampler(), classes: [classCount]*classLimiter{
		defaultClass:  newClassLimiter(a.config.CallRate, 2*a.config.CallRate, maxRunningCallCount, 0),
		readClass:     newClassLimiter(readRate, readRate, maxRunningReadCount, maxQueuedReadCount),
		eventClass:    newClassLimiter(a.config.CallRate, a.config.CallRate, maxEventCallCount, maxQueuedReadCount),
		transferClass: newClassLimiter(readRate, readRate, maxRunningReadCount, maxQueuedReadCount),
	}}
}

// checkValid fails once the token has expired or the gateway knows that it has been revoked.
func (a *admission) checkValid(caller *credential) error {
	switch {
	case !time.Now().Before(caller.claims.ExpiresAt.Time):
		return token.NewExpiryError(caller.claims)
	case a.fleet.isRevoked(caller.claims.ID):
		return access.NewRevocationError(caller.claims.ID)
	default:
		return a.fleet.checkCurrent()
	}
}

// admit returns the caller, also with an error if its token is authentic. Without an error the call must end with
// the leave of its class.
func (a *admission) admit(request *http.Request, class callClass) (*credential, error) {
	caller, err := a.authenticate(request.Header)
	if err != nil {
		return nil, err
	}
	if err := a.checkValid(caller); err != nil {
		return caller, err
	}
	return caller, caller.limits.classes[class].enter(request.Context())
}

// convertRejection gives an error of admit the HTTP status that generic clients expect: 401, or 429 with Retry-After.
func convertRejection(header http.Header, err error) error {
	converted := errcode.ToConnect(err)
	code := converted.Code()
	if errors.Is(err, errcode.PermissionDenied) {
		code = connect.CodeUnauthenticated
		header.Set("WWW-Authenticate", "Bearer")
	} else if errors.Is(err, errcode.LimitExceeded) {
		code = connect.CodeResourceExhausted
		header.Set("Retry-After", "1")
	}
	rejection := connect.NewError(code, converted.Unwrap())
	maps.Copy(rejection.Meta(), converted.Meta())
	return rejection
}
