package storeid

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

const (
	// recheckInterval keeps the health of an idle node current. No acknowledgement depends on it.
	recheckInterval = 30 * time.Second
	// maxPeriodicCheckCount is the mean number of hosts that check in one recheckInterval, in a fleet of any size.
	maxPeriodicCheckCount = 4
	retryInterval         = 2 * time.Second
	// firstCheckTimeout is how long CheckHealth waits for the first check. After it, the store counts as down.
	firstCheckTimeout = 2 * time.Second
	// storeIDTimeout is how long a write waits for the store id, which a host gets with its next renewal.
	storeIDTimeout = 5 * time.Second
)

// ErrNoStoreID says that the catalog names no marker, or that this node has not learned it yet.
var ErrNoStoreID = errcode.Unavailable.Errorf("the control service has not marked the cluster's store yet; " +
	"`tine cluster status` shows why, and servers must be upgraded before hosts")

// Verifier is a store.Store that writes and deletes only while it is verified. It is safe for concurrent use.
//
//	unchecked  No check of the current store id has been conclusive. A write waits for the next check.
//	verified   The last conclusive check found the marker. Writes pass.
//	rejected   The last conclusive check found no marker, no bucket, or no permission.
//	           A write waits for the next check.
//
// An outage of the store is inconclusive, and changes no state. Reads always pass, since their bytes are verified by
// digest, but a missing object is reported as such only if the marker is there.
type Verifier struct {
	store.Store
	clusterID string
	logger    *slog.Logger
	// checkSignal asks Run for a check.
	checkSignal chan struct{}
	// hasStoreID is closed by the first SetStoreID.
	hasStoreID chan struct{}

	mutex          sync.Mutex
	storeID        string
	isVerified     bool
	rejection      error
	hasFailedCheck bool
	// firstCheckDeadline is zero once a check of storeID has ended.
	firstCheckDeadline time.Time
	// next is the check in progress, or else the next one.
	next *check
}

// check is one read of the marker. err is valid once done is closed.
type check struct {
	done chan struct{}
	err  error
}

// NewVerifier returns an unchecked Verifier of inner. The caller must call Run. logger may be nil.
func NewVerifier(inner store.Store, clusterID string, logger *slog.Logger) *Verifier {
	return &Verifier{
		Store: inner, clusterID: clusterID, logger: cmp.Or(logger, slog.New(slog.DiscardHandler)),
		checkSignal: make(chan struct{}, 1), hasStoreID: make(chan struct{}), next: &check{done: make(chan struct{})},
	}
}

// SetStoreID names the marker that the catalog records. It ignores an empty storeID, and does not block.
func (v *Verifier) SetStoreID(storeID string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if storeID == "" || storeID == v.storeID {
		return
	}
	if v.storeID == "" {
		close(v.hasStoreID)
	}
	v.storeID = storeID
	v.isVerified = false
	v.rejection = nil
	v.firstCheckDeadline = time.Now().Add(firstCheckTimeout)
	v.requestCheck()
}

// GetStoreID returns the last id that SetStoreID accepted, or "".
func (v *Verifier) GetStoreID() string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.storeID
}

func (v *Verifier) requestCheck() {
	select {
	case v.checkSignal <- struct{}{}:
	default:
	}
}

// RunConfig configures Verifier.Run. Its fields may be nil.
type RunConfig struct {
	// CheckFurther runs after each check that finds the marker, and its error counts as that check's.
	CheckFurther func(ctx context.Context, storeID string) error
	// GetHostCount returns the number of hosts that share maxPeriodicCheckCount.
	GetHostCount func() uint64
}

func (c RunConfig) drawPeriodicCheck() bool {
	return c.GetHostCount == nil || rand.N(max(c.GetHostCount(), 1)) < maxPeriodicCheckCount
}

// Run checks the marker periodically and on demand, until ctx ends.
func (v *Verifier) Run(ctx context.Context, config RunConfig) {
	var timer <-chan time.Time
	var isVerified bool
	for {
		select {
		case <-v.checkSignal:
		case <-timer:
			if isVerified && !config.drawPeriodicCheck() {
				timer = time.After(recheckInterval)
				continue
			}
		case <-ctx.Done():
			return
		}
		storeID := v.GetStoreID()
		err := CheckMarker(ctx, v.Store, v.clusterID, storeID)
		if err == nil && config.CheckFurther != nil {
			err = config.CheckFurther(ctx, storeID)
		}
		isVerified = v.recordCheck(storeID, err)
		interval := retryInterval
		if isVerified {
			interval = recheckInterval
		}
		timer = time.After(interval - rand.N(interval/4))
	}
}

// recordCheck reports whether the Verifier is verified.
func (v *Verifier) recordCheck(storeID string, err error) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if storeID != v.storeID {
		return false // SetStoreID has requested another check, which the waiters get.
	}
	switch code := errcode.Classify(err); {
	case err == nil:
		if v.rejection != nil {
			v.logger.Info("the store has the cluster's marker again")
		}
		v.isVerified = true
		v.rejection = nil
	case code == errcode.FailedPrecondition || code == errcode.PermissionDenied:
		if v.rejection == nil {
			v.logger.Error("this node will not write to its store", "error", err)
		}
		v.isVerified = false
		v.rejection = err
	}
	v.firstCheckDeadline = time.Time{}
	v.hasFailedCheck = err != nil
	v.next.err = err
	close(v.next.done)
	v.next = &check{done: make(chan struct{})}
	// Every request so far came from a waiter of the check that has ended.
	select {
	case <-v.checkSignal:
	default:
	}
	return v.isVerified
}

// Verify reads the marker now. Concurrent calls share one read.
func (v *Verifier) Verify(ctx context.Context) error {
	select {
	case <-v.hasStoreID:
	case <-time.After(storeIDTimeout):
		return ErrNoStoreID
	case <-ctx.Done():
		return ErrNoStoreID
	}
	v.mutex.Lock()
	awaited := v.next
	v.requestCheck()
	v.mutex.Unlock()
	select {
	case <-awaited.done:
		return awaited.err
	case <-ctx.Done():
		return errcode.Unavailable.Errorf("read the store's marker: %w", context.Cause(ctx))
	}
}

// CheckHealth returns why the store is rejected, or ErrNoStoreID. It returns nil during an outage of the store.
func (v *Verifier) CheckHealth(ctx context.Context) error {
	v.mutex.Lock()
	first := v.next
	remaining := time.Until(v.firstCheckDeadline)
	v.mutex.Unlock()
	if remaining > 0 {
		select {
		case <-first.done:
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.storeID == "" {
		return ErrNoStoreID
	}
	return v.rejection
}

// GetRejection returns why the store is rejected, or nil. It does not block.
func (v *Verifier) GetRejection() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.rejection
}

// HasFailedCheck reports whether the last check did not find the marker, for any reason. It does not block.
func (v *Verifier) HasFailedCheck() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.hasFailedCheck
}

// NewCollector returns the Verifier's metric.
func (v *Verifier) NewCollector() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "tine_store_rejected", Help: "1 while the node rejects its object store."}
	return prometheus.NewGaugeFunc(options, func() float64 {
		if v.GetRejection() != nil {
			return 1
		}
		return 0
	})
}

// runVerified calls request unless the store cannot be verified.
func (v *Verifier) runVerified(ctx context.Context, request func(context.Context) error) error {
	v.mutex.Lock()
	isVerified := v.isVerified
	v.mutex.Unlock()
	if !isVerified {
		if err := v.Verify(ctx); err != nil {
			return err
		}
	}
	err := request(store.WithMarker(ctx, GetKey(v.clusterID, v.GetStoreID())))
	if errcode.Classify(err) == errcode.FailedPrecondition {
		return cmp.Or(v.Verify(ctx), err)
	}
	return err
}

// Delete implements store.Store.
func (v *Verifier) Delete(ctx context.Context, keys []string) error {
	return v.runVerified(ctx, func(ctx context.Context) error { return v.Store.Delete(ctx, keys) })
}

// AbortUpload implements store.Store.
func (v *Verifier) AbortUpload(ctx context.Context, upload store.Upload) error {
	return v.runVerified(ctx, func(ctx context.Context) error { return v.Store.AbortUpload(ctx, upload) })
}

// Get implements store.Store.
func (v *Verifier) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := v.Store.Get(ctx, key, offset, length)
	if errcode.Classify(err) == errcode.NotFound {
		return nil, cmp.Or(v.checkMiss(ctx), err)
	}
	return data, err
}

func (v *Verifier) checkMiss(ctx context.Context) error {
	if v.GetStoreID() == "" {
		return nil
	}
	return v.Verify(ctx)
}

// NewPackReader returns a reader of packs that reads the marker only when every key of a pack is missing.
func (v *Verifier) NewPackReader() *packstore.Reader {
	return packstore.NewReader(v.Store, v.clusterID, v.checkMiss)
}
