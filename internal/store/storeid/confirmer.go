package storeid

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// MissingPackMessage is what the leader logs for each missing pack.
	MissingPackMessage = "an uploaded pack is not in the cluster's store"
	// ConfirmationTimeout bounds the confirmations that no acknowledgement depends on.
	ConfirmationTimeout = 2 * time.Second
	// strictDuration covers many renewals, so that every connected host learns of the strict state.
	strictDuration = time.Minute
)

// PackRecord is what the catalog says of a pack.
type PackRecord struct {
	IsOrphan bool
	// IsStored is set for a registered pack that is not staged. The store's object Key then has it.
	IsStored bool
	Key      string
}

// Catalog is the leader's catalog.
type Catalog interface {
	// GetPackRecord may read a stale view.
	GetPackRecord(ctx context.Context, id pack.ID) (PackRecord, error)
	// IsGarbage must report true for a pack of which any leader's collector has deleted a key before the call.
	IsGarbage(ctx context.Context, id pack.ID) (bool, error)
}

// KeyChecker returns nil once so many other voters have found key in their stores that the leader completes a majority.
type KeyChecker func(ctx context.Context, key string) error

// Confirmer is the leader's test that a host's PUT went to the store of the leader and a majority of the voters. No
// single node can tell that store from a copy, which has the marker too. It is safe for concurrent use.
//
// A pack is missing only if a store has acknowledged the PUT of the tested key, and the pack is not garbage after the
// test. Only the collector deletes keys, so neither a crash nor a change of leader makes a pack missing.
//
// A Confirmer is strict for strictDuration after a pack was missing, or the verifier rejected the store.
type Confirmer struct {
	verifier *Verifier
	catalog  Catalog
	checkKey KeyChecker
	results  *prometheus.CounterVec
	// isLate is set by a confirmation that fails or reaches ConfirmationTimeout, and cleared by a successful one.
	isLate      atomic.Bool
	storedCount atomic.Uint64

	mutex       sync.Mutex
	strictUntil time.Time
}

// NewConfirmer returns a Confirmer that is not strict.
func NewConfirmer(verifier *Verifier, catalog Catalog, checkKey KeyChecker) *Confirmer {
	return &Confirmer{
		verifier: verifier, catalog: catalog, checkKey: checkKey,
		results: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_server_pack_confirmations_total", Help: "Uploaded packs that the leader looked for, by result.",
		}, []string{"result"}),
	}
}

// NewCollector returns the Confirmer's metric.
func (c *Confirmer) NewCollector() prometheus.Collector {
	c.results.WithLabelValues("missing") // An alert needs the sample before the first increase.
	return c.results
}

// IsStrict reports whether c is in the strict state.
func (c *Confirmer) IsStrict() bool {
	if c.verifier.GetRejection() != nil {
		c.becomeStrict()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Now().Before(c.strictUntil)
}

func (c *Confirmer) becomeStrict() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.strictUntil = time.Now().Add(strictDuration)
}

// checkReason is why the leader looks for a pack.
type checkReason int

const (
	// reasonUpload is a PUT that a store has acknowledged, and that nobody has read back.
	reasonUpload checkReason = iota
	// reasonReadBack is a PUT that its host has read back with the marker.
	reasonReadBack
	reasonReadMiss
)

// ConfirmReadBack returns the state of the pack id, which its host has uploaded and read back.
func (c *Confirmer) ConfirmReadBack(ctx context.Context, id pack.ID) (controlv1.PackState, error) {
	// The host's limit has admitted this call. On a slow store the leader's own limit falls below one request, which
	// the whole fleet would wait for.
	ctx = store.WithRemotePacing(ctx)
	lateTimer := time.AfterFunc(ConfirmationTimeout, func() { c.isLate.Store(true) })
	state, err := c.checkPack(ctx, id, reasonReadBack)
	lateTimer.Stop()
	c.isLate.Store(err != nil)
	if state == controlv1.PackState_PACK_STATE_STORED {
		c.storedCount.Add(1)
	}
	return state, err
}

// IsLate reports whether the last confirmation that a checkpoint waited for failed, or one is overdue.
func (c *Confirmer) IsLate() bool { return c.isLate.Load() }

// GetStoredCount returns the number of such confirmations that have found their pack.
func (c *Confirmer) GetStoredCount() uint64 { return c.storedCount.Load() }

// ConfirmPack returns the state of the pack id, whose host's PUT a store has acknowledged.
// If the pack is missing and data is not empty, it also uploads data.
func (c *Confirmer) ConfirmPack(ctx context.Context, id pack.ID, data []byte) (controlv1.PackState, error) {
	state, err := c.checkPack(ctx, id, reasonUpload)
	if state == controlv1.PackState_PACK_STATE_MISSING && len(data) > 0 {
		err = c.verifier.Put(ctx, id.Key(c.verifier.clusterID), data)
	}
	return state, err
}

// CheckReadMiss returns the state of the pack id, which a read did not find in the store.
func (c *Confirmer) CheckReadMiss(ctx context.Context, id pack.ID) (controlv1.PackState, error) {
	return c.checkPack(ctx, id, reasonReadMiss)
}

// checkPack counts the result of findPack, and makes c strict if the pack is missing.
func (c *Confirmer) checkPack(ctx context.Context, id pack.ID, reason checkReason) (controlv1.PackState, error) {
	state, err := c.findPack(ctx, id, reason)
	if err != nil {
		c.results.WithLabelValues("error").Inc()
		return controlv1.PackState_PACK_STATE_UNSPECIFIED, err
	}
	c.results.WithLabelValues(strings.ToLower(strings.TrimPrefix(state.String(), "PACK_STATE_"))).Inc()
	if state == controlv1.PackState_PACK_STATE_MISSING {
		c.becomeStrict()
		c.verifier.logger.Error(MissingPackMessage, "pack", id.String(), "is_read_miss", reason == reasonReadMiss)
	}
	return state, nil
}

func (c *Confirmer) findPack(ctx context.Context, id pack.ID, reason checkReason) (controlv1.PackState, error) {
	record, err := c.catalog.GetPackRecord(ctx, id)
	if record.IsOrphan || err != nil {
		return controlv1.PackState_PACK_STATE_ORPHANED, err
	}
	if c.verifier.GetStoreID() == "" {
		// Without the id, the verifier would report a miss without reading the marker.
		if err := c.verifier.Verify(ctx); err != nil {
			return controlv1.PackState_PACK_STATE_UNSPECIFIED, err
		}
	}
	key := id.Key(c.verifier.clusterID)
	if reason == reasonReadMiss {
		if !record.IsStored {
			return controlv1.PackState_PACK_STATE_PENDING, nil
		}
		key = record.Key
	}
	isFound, err := c.findKey(ctx, key, reason)
	if isFound || err != nil {
		return controlv1.PackState_PACK_STATE_STORED, err
	}
	if reason == reasonReadMiss {
		// A compaction may have moved the pack, and deleted the tested object.
		if latest, err := c.catalog.GetPackRecord(ctx, id); latest.IsStored && latest.Key != key {
			return controlv1.PackState_PACK_STATE_PENDING, err
		}
	}
	isGarbage, err := c.catalog.IsGarbage(ctx, id)
	if isGarbage {
		return controlv1.PackState_PACK_STATE_ORPHANED, err
	}
	return controlv1.PackState_PACK_STATE_MISSING, err
}

// findKey reports whether the leader's store has key. For an upload, it fails unless a majority finds that key too.
func (c *Confirmer) findKey(ctx context.Context, key string, reason checkReason) (isFound bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	majorityResult := make(chan error, 1)
	if reason == reasonReadMiss {
		majorityResult <- nil
	} else {
		go func() { majorityResult <- c.checkKey(ctx, key) }()
	}
	if reason == reasonUpload {
		_, err = c.verifier.getWithMarker(ctx, key, store.ToEnd)
	} else {
		_, err = c.verifier.Get(ctx, key, 0, 1)
	}
	if errcode.Classify(err) == errcode.NotFound {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, <-majorityResult
}
