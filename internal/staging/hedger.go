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
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/pack"
)

const (
	// A pack of at most maxEagerPackBytes is staged once its PUT takes, or is expected to take, fastPutDuration.
	// Any other is staged after latePutDuration.
	maxEagerPackBytes = 256 << 10
	fastPutDuration   = 8 * time.Millisecond
	latePutDuration   = 250 * time.Millisecond
	putSampleCount    = 16
	// These bound the PUTs that continue after their pack is staged. The leader flushes the pack of a canceled one.
	maxBackgroundBytes = 64 << 20
	backgroundTimeout  = 10 * time.Second
	// These bound the reports to the leader, which flushes the pack of a dropped one.
	maxQueuedReportCount = 4096
	maxReportBatchCount  = catalog.MaxStoredPackCount
	reportTimeout        = 5 * time.Second
)

// Stager is the part of a Client that a Hedger calls.
type Stager interface {
	HasServers() bool
	Stage(ctx context.Context, id pack.ID, data []byte, isUrgent bool) (*controlv1.Staging, error)
}

// HedgerConfig configures a Hedger. Registerer may be nil.
type HedgerConfig struct {
	Stager       Stager
	RecordStored func(context.Context, *controlv1.RecordStoredRequest) (*controlv1.RecordStoredResponse, error)
	Registerer   prometheus.Registerer
}

// Hedger races the PUT of each small pack of one host against its staging. It is safe for concurrent use.
type Hedger struct {
	config          HedgerConfig
	backgroundBytes *semaphore.Weighted
	reports         chan pack.ID
	publications    *prometheus.CounterVec
	failures        prometheus.Counter

	// mutex guards the fields below.
	mutex sync.Mutex
	// putDurations is a ring that holds the last of putCount samples.
	putDurations [putSampleCount]time.Duration
	putCount     int
	// isStoreLate is set by a PUT that fails or reaches latePutDuration, and cleared by a faster one.
	isStoreLate bool
}

// NewHedger returns a Hedger. The caller must call Run.
func NewHedger(config HedgerConfig) *Hedger {
	factory := promauto.With(config.Registerer)
	return &Hedger{
		config: config, backgroundBytes: semaphore.NewWeighted(maxBackgroundBytes),
		reports: make(chan pack.ID, maxQueuedReportCount),
		publications: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_host_hedged_packs_total", Help: "Small packs by their location when they were published.",
		}, []string{"location"}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_host_staging_failures_total", Help: "Urgent tries to stage a pack that reached no majority.",
		}),
	}
}

// CanStage reports whether the cluster stages a pack of size.
func (h *Hedger) CanStage(size int) bool { return size <= MaxPackBytes && h.config.Stager.HasServers() }

// IsStoreLate reports whether packs are staged at once, because the last PUT failed or was slow.
func (h *Hedger) IsStoreLate() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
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
		return latePutDuration, true
	case durations[putSampleCount/2] > fastPutDuration:
		return 0, false
	}
	return fastPutDuration, true
}

// measurePut calls put, and records its duration for planStaging.
func (h *Hedger) measurePut(ctx context.Context, put PutFunc) error {
	startedAt := time.Now()
	lateTimer := time.AfterFunc(latePutDuration, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isStoreLate = true
	})
	err := put(ctx)
	isTimely := lateTimer.Stop()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isStoreLate = err != nil || !isTimely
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
		request.Packs = append(request.Packs, catalog.EncodePackID(id))
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, _ = h.config.RecordStored(ctx, request) // After an error, the leader flushes the packs.
}
