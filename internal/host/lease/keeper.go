// Package lease is a host's side of the control protocol: it renews the host's leases, reconciles them with the
// catalog, and publishes under them. It knows nothing of mounts or files.
package lease

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// maxConcurrentCalls bounds a host's calls that use a lease or pin.
const maxConcurrentCalls = 64

// Service is the part of the control service that a Keeper calls. control.Client implements it.
type Service interface {
	Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error)
	Reconcile(ctx context.Context, request *controlv1.ReconcileRequest) (*controlv1.ReconcileResponse, error)
	Fork(ctx context.Context, request *controlv1.ForkRequest) (*controlv1.ForkResponse, error)
	Acquire(ctx context.Context, request *controlv1.AcquireRequest) (*controlv1.AcquireResponse, error)
	Pin(ctx context.Context, request *controlv1.PinRequest) (*controlv1.PinResponse, error)
	Release(ctx context.Context, request *controlv1.ReleaseRequest) (*controlv1.ReleaseResponse, error)
	Publish(ctx context.Context, request *controlv1.PublishRequest) (*controlv1.PublishResponse, error)
	RetainHead(ctx context.Context, request *controlv1.RetainHeadRequest) (*controlv1.RetainHeadResponse, error)
	ConfirmLease(ctx context.Context, request *controlv1.ConfirmLeaseRequest) (*controlv1.ConfirmLeaseResponse, error)
}

// Config configures a Keeper. The callbacks may be nil, and must not block.
type Config struct {
	Service     Service
	HostID      string
	PeerAddress string
	// InstanceID is the same for two processes only if they cannot run at the same time. The Keeper takes the session
	// of an earlier process at once if their ids are equal or empty, and otherwise when that one has stopped renewing.
	InstanceID string
	// OriginalDirectory, unless it is empty, is the data directory of a running daemon with the same HostID.
	// The Keeper is then a clone's, and starts no session.
	OriginalDirectory string
	// Deadline and Grace are those that an earlier process on this boot last saw. They hold until the first
	// reconciliation.
	Deadline Instant
	Grace    time.Duration
	// CallTimeout bounds a call that uses a lease or pin, with its retries. It defaults to 40 s.
	// A call waits only a quarter of it for a service that responds to no renewal, and gets at least a quarter once it
	// is sent.
	CallTimeout time.Duration
	// OnRenewal reports each new deadline.
	OnRenewal func(deadline Instant, grace time.Duration)
	// OnChange reports that the State of some leases may have changed.
	OnChange func()
	// OnPeers reports a new list of live hosts, and the certificate names of the removed ones.
	OnPeers func(peers []*controlv1.Peer, removedNames []string)
	// OnStoreState reports the fields of each renewal that concern the store.
	OnStoreState func(storeID string, mustConfirmPacks bool)
	// OnStagingServers reports the list in each renewal, which is nil while the cluster stages no packs.
	OnStagingServers func(servers *controlv1.StagingServers)
	// OnMissingPacks reports the packs that a renewal asks this host to stage again.
	OnMissingPacks func(packs []*controlv1.Pack)
	// ListLastMountIDs returns controlv1.ReconcileRequest.LastMountIds.
	ListLastMountIDs func() []string
	// SaveFlushBases may block. A session starts only after it has succeeded, or has failed for lack of space.
	// It is then repeated, since a host needs a session to free its disk.
	SaveFlushBases func(bases []uint64) error
	Logger         *slog.Logger
}

// Keeper holds all leases of one host. It is safe for concurrent use.
//
// Every call runs in a session, which a reconciliation starts. A reconciliation also makes it impossible for any
// earlier call to commit, and reports what each lease's calls did. So it is the one recovery path after a restart, a
// lapse, a lost reply and a failed release, and no call needs a durable record of its own.
//
// The lock order is callSemaphore, mutex.
type Keeper struct {
	config Config
	// callSemaphore is held once by each call and wholly by a reconciliation, so their effects on a Lease never
	// interleave.
	callSemaphore   *semaphore.Weighted
	reconcileSignal chan struct{}

	// mutex guards the fields below and those of every Lease.
	mutex  sync.Mutex
	leases map[string]*Lease
	// endedMountIDs is the set of the mounts that are not in leases, and may still have a row in the catalog.
	endedMountIDs map[string]bool
	// absentPacks are for the next renewal.
	absentPacks []*controlv1.PackID
	// session is the one that the last reconciliation started. Calls may use it only while isReconciled.
	session      uint64
	isReconciled bool
	// isRunning is true during Run. Only then can a reconciliation end.
	isRunning bool
	// unsavedFlushBases belongs to the goroutine that reconciles. It is nil unless their last save has failed.
	unsavedFlushBases []uint64
	// attemptBase is that of session.
	attemptBase uint64
	// sessionToken is in every Reconcile since the one that started session. It is empty if there has been none.
	sessionToken string
	duplicates   duplicateDetector
	// renewalReplyCount needs no mutex.
	renewalReplyCount atomic.Uint64
	// duplicateError is set while the first session waits for another instance to end. cloneError is final.
	duplicateError error
	cloneError     error
	renewalError   error
	deadline       Instant
	grace          time.Duration
	renewalLatency time.Duration
	// connected is closed and replaced whenever calls may have become possible.
	connected chan struct{}
}

// NewKeeper returns a Keeper with no leases. Call Adopt for each lease of an earlier process, then Run.
func NewKeeper(config Config) *Keeper {
	if config.CallTimeout == 0 {
		config.CallTimeout = 40 * time.Second
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Keeper{
		config:          config,
		callSemaphore:   semaphore.NewWeighted(maxConcurrentCalls),
		reconcileSignal: make(chan struct{}, 1),
		leases:          map[string]*Lease{},
		endedMountIDs:   map[string]bool{},
		deadline:        config.Deadline,
		grace:           config.Grace,
		connected:       make(chan struct{}),
	}
}

// Run renews and reconciles until ctx ends. The first reconciliation releases every lease that was not adopted.
func (k *Keeper) Run(ctx context.Context) {
	k.setRunning(true)
	defer k.setRunning(false)
	k.fenceLocalClone()
	k.requestReconciliation()
	var group sync.WaitGroup
	group.Go(func() { k.runReconciliations(ctx) })
	k.runRenewals(ctx)
	group.Wait()
}

func (k *Keeper) setRunning(isRunning bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isRunning = isRunning
}

// Status is the state of a host's connection to the control service.
type Status struct {
	// Deadline is when writes must have stopped. It is 0 if no renewal has been acknowledged.
	Deadline Instant
	Grace    time.Duration
	// RenewalLatency is the part of Grace that had passed when the reply that gave Deadline arrived.
	RenewalLatency time.Duration
	// Err is nil if the host has a session and its last renewal was acknowledged.
	Err error
	// IsReachable is false while renewals fail. Unlike Err, it ignores a pending reconciliation.
	IsReachable bool
}

// GetStatus returns the current Status.
func (k *Keeper) GetStatus() Status {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return Status{
		Deadline: k.deadline, Grace: k.grace, RenewalLatency: k.renewalLatency,
		Err: k.checkConnected(), IsReachable: k.renewalError == nil,
	}
}

var (
	errNoSession      = errors.New("the host has not reconciled its leases with the control service yet; retry later")
	errDeadlinePassed = errors.New("no renewal was acknowledged within the grace window")
)

func (k *Keeper) checkConnected() error {
	err := cmp.Or(k.cloneError, k.renewalError, k.duplicateError)
	if err == nil && !k.isReconciled {
		return errNoSession
	}
	return err
}

// callInSession runs call with callSemaphore held, and again in the next session if the service rejects this one.
func (k *Keeper) callInSession(ctx context.Context, call func(ctx context.Context, session uint64) error) error {
	deadline := time.Now().Add(k.config.CallTimeout)
	outageTimeout := k.config.CallTimeout / 4
	for {
		waitCtx, cancelWait := context.WithTimeout(ctx, min(outageTimeout, time.Until(deadline)))
		session, err := k.enterSession(waitCtx)
		hasWaitExpired := waitCtx.Err() != nil && ctx.Err() == nil
		cancelWait()
		if err != nil {
			if hasWaitExpired && time.Now().Before(deadline) && k.GetStatus().IsReachable {
				continue // The service is only busy.
			}
			return err
		}
		// Under overload every call acquires callSemaphore just before its deadline. If it were cut off then, its
		// unknown outcome would add a reconciliation to the load.
		callCtx, cancelCall := context.WithTimeout(ctx, max(time.Until(deadline), outageTimeout))
		err = call(callCtx, session)
		cancelCall()
		code := errcode.Classify(err)
		if code == errcode.StaleSession || code == errcode.OutcomeUnknown {
			k.requestReconciliation()
		}
		k.callSemaphore.Release(1)
		if code != errcode.StaleSession {
			return err
		}
	}
}

// enterSession waits until the host is connected, and returns with callSemaphore held.
// Sending nothing while renewals fail makes an outage's rejections certain, where a sent call would have an unknown
// outcome.
func (k *Keeper) enterSession(ctx context.Context) (uint64, error) {
	for {
		if err := k.callSemaphore.Acquire(ctx, 1); err != nil {
			return 0, errcode.Unavailable.Errorf("the control service is not responding to this host's calls: %w", err)
		}
		k.mutex.Lock()
		session := k.session
		connected := k.connected
		err := k.checkConnected()
		// The session may have lapsed. Its calls would each take a commit to be rejected, and reconciliation would wait
		// for them.
		if err == nil && Now() > k.deadline {
			err = errDeadlinePassed
		}
		k.mutex.Unlock()
		if err == nil {
			return session, nil
		}
		k.callSemaphore.Release(1)
		if code := errcode.Classify(err); code == errcode.PermissionDenied || code == errcode.Fenced {
			return 0, err
		}
		select {
		case <-connected:
		case <-ctx.Done():
			return 0, errcode.Unavailable.Errorf("nothing was changed: %s", err.Error())
		}
	}
}

func (k *Keeper) notifyChange() {
	if k.config.OnChange != nil {
		k.config.OnChange()
	}
}

// sleep waits for about duration, with jitter, and reports whether ctx is still live.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration*3/4 + rand.N(duration/2+1)):
		return true
	case <-ctx.Done():
		return false
	}
}

// WaitForSession returns once the host is connected, and none of its calls with an unknown outcome can commit any more.
func (k *Keeper) WaitForSession(ctx context.Context) error {
	return k.callInSession(ctx, func(context.Context, uint64) error { return nil })
}
