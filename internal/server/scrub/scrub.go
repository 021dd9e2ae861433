// Package scrub finds the data that the object store has lost or changed after acknowledging it. It runs on the leader.
//
// Two tasks share one rate limit, and keep their state in the catalog, so another leader continues them.
//
// A pass reads every registered pack once, and compares it with the size and checksum in its row: first those with
// their own keys, and then each object of a bundle, in one request. It reads no tree, so its cost follows the stored
// bytes, and not the checkpoints that share them. An object whose index is corrupt is written again. A pack that fails
// becomes a suspect, which is checked again until it is intact or collected:
//
//	intact <-> unreadable -> damaged -> intact
//	      \-----------------/
//
// A host's verification can make an intact pack reported. The checks of suspects only make that intact again, and a
// pass treats it like any other. An import reads the objects that it reuses from suspect packs, and no others.
//
// A search follows each change to or from damaged. It traces the held checkpoints of the pack's workspace and of that
// workspace's dependents, verifies their objects in damaged packs, and gives a loss mark to each checkpoint that needs
// a bad one. So damage to the dead part of a pack marks nothing, and a pack that is put back clears its marks.
// A publication onto a marked checkpoint queues a search of the result. Package catalog says what a mark forbids.
//
// Invariants:
//
//  1. An outage is no loss. A pack is damaged only by the rules of store.FindGoodCopy, or if two endpoints lack it
//     in a store that has the cluster's marker, and no other server finds it. A pass does not advance while the
//     marker is unreadable. Any other failure makes a pack unreadable, which marks nothing.
//  2. Garbage is no loss. The collector deletes a pack before its row, so a suspect may be garbage. But the catalog
//     marks a checkpoint only if that is retained or pinned when the mark commits. What is dead stays dead, so the
//     checkpoint was held during the failed read, and the collector has deleted nothing that it reaches.
//  3. No loss is forgotten. The cursor commits together with the suspects before it, and a suspect with its search.
//     A search leaves the queue only when it is complete, and was not queued again meanwhile.
//  4. A move is no loss. A check names the object that it has read, and the catalog ignores it if the pack has left.
//  5. A derived checksum, which a pack of release 0.3.0 gets from its first read, may be that of corrupt bytes. A
//     report deletes it. A suspect that has none or does not match it is intact only once its objects are verified.
package scrub

import (
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	// MinRequestBytes is the least that a request counts against Config.BytesPerSecond, which so bounds requests too.
	MinRequestBytes = 64 << 10

	// maxPollInterval is how often an idle task reads this server's copy of the catalog.
	maxPollInterval = time.Second
	// A failing task pauses for up to pauseFactor intervals, and the check of the suspects for that many durations.
	pauseFactor = 20
	maxPause    = 10 * time.Minute
	// suspectInterval is the least pause between two checks of the suspects, unless Config.Interval is shorter.
	suspectInterval = 30 * time.Second
)

// Config configures a Scrubber. Only Registerer is optional.
type Config struct {
	ClusterID string
	Store     *storeid.Verifier
	// ReadCatalog calls read with a view that has every command which this server has committed.
	ReadCatalog func(ctx context.Context, read func(*catalog.Reader) error) error
	// Execute commits command, and returns its response or rejection.
	Execute func(ctx context.Context, command *catalogv1.Command) (any, error)
	// ReadPack is Store.Get for a registered pack, which may be staged.
	ReadPack func(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error)
	// IsFoundByOtherServer reports whether key is in the store of another server. This one may have a stale copy.
	IsFoundByOtherServer func(ctx context.Context, key string) bool
	// WaitForCollector returns once the collector's running cycle has removed the rows of the packs that it deleted.
	WaitForCollector func(ctx context.Context) error
	// RewriteObject moves the intact live packs of a bundle's object to a new one.
	RewriteObject func(ctx context.Context, id pack.BundleID, number uint64) error
	// Interval is the least time between the starts of two passes. With a negative one no pass runs.
	Interval       time.Duration
	BytesPerSecond int64
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Scrubber runs the scrub of one server, during each term in which that leads.
type Scrubber struct {
	config  Config
	limiter *rate.Limiter
	// badChecksums has the checksum of the bytes in which verifyOldPacks has found a bad object, by pack.
	badChecksums *lru.Cache[pack.ID, uint32]

	readBytes, markedCheckpoints prometheus.Counter
}

// New returns a Scrubber, which does nothing until Run.
func New(config Config) *Scrubber {
	factory := promauto.With(config.Registerer)
	badChecksums, _ := lru.New[pack.ID, uint32](maxKnownPackCount) // It rejects only a size below 1.
	return &Scrubber{
		config: config, limiter: rate.NewLimiter(rate.Limit(config.BytesPerSecond), MinRequestBytes),
		badChecksums: badChecksums,
		readBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_scrub_read_bytes_total", Help: "Bytes that the scrub has read from the store.",
		}),
		markedCheckpoints: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_scrub_marked_checkpoints_total", Help: "Checkpoints in which the scrub has found lost data.",
		}),
	}
}

// Run returns when ctx ends. Without passes, it still checks the suspects and clears their marks.
func (s *Scrubber) Run(ctx context.Context) {
	ctx = store.WithMount(store.WithClass(ctx, store.ClassCollection), "scrub")
	pollInterval, recheckInterval := maxPollInterval, suspectInterval
	var tasks sync.WaitGroup
	if s.config.Interval > 0 {
		pollInterval = min(pollInterval, s.config.Interval)
		recheckInterval = min(recheckInterval, s.config.Interval)
		tasks.Go(func() { s.repeatTask(ctx, "read the packs", pollInterval, s.runDuePass) })
	}
	searcher := &searcher{Scrubber: s}
	tasks.Go(func() { s.repeatTask(ctx, "search for corrupt checkpoints", pollInterval, searcher.runQueuedSearches) })
	tasks.Go(func() { s.repeatTask(ctx, "check the suspect packs", recheckInterval, s.checkSuspects) })
	tasks.Wait()
}

// repeatTask calls task until ctx ends, with a pause of interval, or a longer one after a failure.
func (s *Scrubber) repeatTask(
	ctx context.Context, description string, interval time.Duration, task func(context.Context) error,
) {
	for pause := time.Duration(0); sleep(ctx, pause) == nil; {
		if err := task(ctx); err == nil {
			pause = interval
		} else if ctx.Err() == nil {
			pause = min(max(2*pause, interval), pauseFactor*interval, maxPause)
			s.config.Logger.Warn("a task of the scrub failed, and will be repeated", "task", description, "error", err)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForQuota blocks until a request for byteCount bytes fits the rate.
func (s *Scrubber) waitForQuota(ctx context.Context, byteCount int64) error {
	for remaining := max(byteCount, MinRequestBytes); remaining > 0; remaining -= MinRequestBytes {
		if err := s.limiter.WaitN(ctx, int(min(remaining, MinRequestBytes))); err != nil {
			return err
		}
	}
	return nil
}

func readCatalog[Result any](
	ctx context.Context, s *Scrubber, read func(*catalog.Reader) (Result, error),
) (result Result, err error) {
	err = s.config.ReadCatalog(ctx, func(reader *catalog.Reader) (err error) {
		result, err = read(reader)
		return err
	})
	return result, err
}
