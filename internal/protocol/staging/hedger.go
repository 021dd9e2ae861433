package staging

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const (
	// A pack of at most maxEagerPackBytes needs no PUT if it names a bundle. Otherwise it is staged once its PUT takes,
	// or is expected to take, fastPutDuration. A larger pack costs the store little more by itself, and its copies
	// would load the servers' links, so it is staged after latePutDuration.
	maxEagerPackBytes = 256 << 10
	fastPutDuration   = 8 * time.Millisecond
	latePutDuration   = 250 * time.Millisecond
	// latePartDuration is added to that for each part after the first.
	latePartDuration = 100 * time.Millisecond
	putSampleCount   = 16
	// lateValidity is how long a late PUT describes the store while most packs have no PUT.
	lateValidity = 10 * time.Second
	// These bound the PUTs that continue after their pack is staged. The servers write the pack of a canceled one.
	maxBackgroundBytes = 64 << 20
	backgroundTimeout  = 10 * time.Second
	// maxOfferedBytes bounds the stored packs that wait for Stager.OfferCopy, each for offerTimeout.
	maxOfferedBytes = 2 * MaxPackBytes
	offerTimeout    = 10 * time.Second
	// These bound the reports to the leader, which flushes the pack of a dropped one.
	maxQueuedReportCount = 4096
	maxReportBatchCount  = limits.MaxStoredPackCount
	reportTimeout        = 5 * time.Second
)

// Stager is the part of a Client that a Hedger calls.
type Stager interface {
	HasServers() bool
	Stage(ctx context.Context, id pack.ID, data []byte, isUrgent bool) (*controlv1.Staging, error)
	OfferCopy(ctx context.Context, id pack.ID, data []byte)
}

// HedgerConfig configures a Hedger. GetBundlePlan and Registerer may be nil.
type HedgerConfig struct {
	Stager        Stager
	GetBundlePlan func() BundlePlan
	RecordStored  func(context.Context, *controlv1.RecordStoredRequest) (*controlv1.RecordStoredResponse, error)
	Registerer    prometheus.Registerer
}

// Hedger makes the small packs of one host durable. It only stages a pack that the servers will bundle, and races the
// PUT of any other against its staging. It is safe for concurrent use.
type Hedger struct {
	config          HedgerConfig
	backgroundBytes *semaphore.Weighted
	offeredBytes    *semaphore.Weighted
	reports         chan pack.ID
	publications    *prometheus.CounterVec
	failures        prometheus.Counter
	offerGauge      prometheus.Gauge

	// mutex guards the fields below.
	mutex sync.Mutex
	// putDurations is a ring that holds the last of putCount samples.
	putDurations [putSampleCount]time.Duration
	putCount     int
	// isStoreLate is set by a PUT that fails or reaches latePutDuration, and cleared by a faster one.
	isStoreLate bool
	// measuredAt is when isStoreLate was last assigned.
	measuredAt time.Time
}

// NewHedger returns a Hedger. The caller must call Run.
func NewHedger(config HedgerConfig) *Hedger {
	if config.GetBundlePlan == nil {
		config.GetBundlePlan = func() BundlePlan { return BundlePlan{} }
	}
	factory := promauto.With(config.Registerer)
	return &Hedger{
		config: config, backgroundBytes: semaphore.NewWeighted(maxBackgroundBytes),
		offeredBytes: semaphore.NewWeighted(maxOfferedBytes), reports: make(chan pack.ID, maxQueuedReportCount),
		publications: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_host_hedged_packs_total", Help: "Small packs by their location when they were published.",
		}, []string{"location"}),
		offerGauge: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tine_host_offered_pack_bytes", Help: "Stored packs of which a server is being sent a copy.",
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_host_staging_failures_total", Help: "Urgent tries to stage a pack that reached no majority.",
		}),
	}
}

// CanStage reports whether the cluster stages a pack of size.
func (h *Hedger) CanStage(size int) bool { return size <= MaxPackBytes && h.config.Stager.HasServers() }

// ChooseBundle returns the bundle for a pack that is begun now, unless the servers write none.
func (h *Hedger) ChooseBundle() (bundle pack.BundleID, hasBundle bool) {
	return h.config.GetBundlePlan().chooseBundle()
}

// IsStoreLate reports whether the last PUT of this host or of the servers failed or was slow, while staging is on.
func (h *Hedger) IsStoreLate() bool {
	plan := h.config.GetBundlePlan()
	if plan.isStoreLate() {
		return true
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if plan.hasBundles() && time.Since(h.measuredAt) > lateValidity {
		return false
	}
	return h.isStoreLate && h.config.Stager.HasServers()
}

// planStaging returns how long after the start of its PUT a pack is staged.
func (h *Hedger) planStaging(size int, prefersStore bool) (delay time.Duration, isUrgent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	durations := h.putDurations
	slices.Sort(durations[:])
	switch {
	case h.isStoreLate:
		return 0, true
	case size > maxEagerPackBytes || prefersStore:
		return getLateDuration(size), true
	case durations[putSampleCount/2] > fastPutDuration:
		return 0, false
	}
	return fastPutDuration, true
}

func getLateDuration(size int) time.Duration {
	return latePutDuration + latePartDuration*time.Duration(max(size-1, 0)/partBytes)
}

// measurePut calls put for a pack of size, and records its duration for planStaging.
func (h *Hedger) measurePut(ctx context.Context, size int, put PutFunc) error {
	startedAt := time.Now()
	lateTimer := time.AfterFunc(getLateDuration(size), func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isStoreLate = true
		h.measuredAt = time.Now()
	})
	err := put(ctx)
	isTimely := lateTimer.Stop()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStoreLate = err != nil || !isTimely
	h.measuredAt = time.Now()
	h.putDurations[h.putCount%putSampleCount] = time.Since(startedAt)
	h.putCount++
	return err
}

// Run tells the leader of the staged packs whose PUT has succeeded, until ctx ends.
func (h *Hedger) Run(ctx context.Context) {
	for {
		select {
		case first := <-h.reports:
			batch := []pack.ID{first}
			for len(h.reports) > 0 && len(batch) < maxReportBatchCount {
				batch = append(batch, <-h.reports)
			}
			h.sendReports(ctx, batch)
		case <-ctx.Done():
			return
		}
	}
}

func (h *Hedger) sendReports(ctx context.Context, batch []pack.ID) {
	request := &controlv1.RecordStoredRequest{}
	for _, id := range batch {
		request.Packs = append(request.Packs, contract.EncodePackID(id))
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, _ = h.config.RecordStored(ctx, request) // After an error, the leader flushes the packs.
}
