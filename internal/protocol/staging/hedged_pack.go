package staging

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	minRestageDelay = 50 * time.Millisecond
	maxRestageDelay = time.Second
	// maxPublishCount bounds the tries of a publication whose receipts are stale, because servers have restarted or
	// were added. The pauses between them cover several renewals, each of which brings the present list of servers.
	maxPublishCount = 12
)

// PutFunc stores a pack under its unnumbered key and reads it back. It returns when ctx ends.
type PutFunc func(ctx context.Context) error

// IsStoreOutage reports whether a pack whose PutFunc returned err should be staged.
func IsStoreOutage(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.Unavailable || code == errcode.NoSpace
}

// HedgedPack is a pack that is in the store or on a majority of the servers. It is not safe for concurrent use.
type HedgedPack struct {
	ID     pack.ID
	hedger *Hedger
	data   []byte
	staged *controlv1.Staging
	put    PutFunc

	// putDone is nil until the PUT starts, and is closed once putErr is set.
	putDone chan struct{}
	putErr  error
}

// StageForBundle stages a small pack whose id names a bundle, and sends no PUT. It waits for slow servers, and for full
// or busy ones while they write bundles, since a PUT would take far more of the store. If it returns nil, the caller
// must call Upload. put is for Publish, which may find the receipts stale.
func (h *Hedger) StageForBundle(ctx context.Context, id pack.ID, data []byte, put PutFunc) *HedgedPack {
	if _, hasBundle := id.GetBundle(); !hasBundle || len(data) > maxEagerPackBytes {
		return nil
	}
	for delay := minRestageDelay; ; delay = min(2*delay, maxRestageDelay) {
		staged, err := h.config.Stager.Stage(ctx, id, data, true)
		if err == nil {
			return &HedgedPack{ID: id, hedger: h, data: data, staged: staged, put: put}
		}
		isOverloaded := errors.Is(err, errcode.NoSpace) || errors.Is(err, errcode.LimitExceeded)
		if !errors.Is(err, errSlowServer) && (!isOverloaded || !h.config.GetBundlePlan().isFlushing()) {
			return nil
		}
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return nil
		}
	}
}

// Upload calls put once, and returns when that has succeeded or the pack is staged. With prefersStore, the pack is
// staged only if the store is late.
func (h *Hedger) Upload(
	ctx context.Context, id pack.ID, data []byte, prefersStore bool, put PutFunc,
) (*HedgedPack, error) {
	p := &HedgedPack{ID: id, hedger: h, data: data, put: put}
	delay, isUrgent := h.planStaging(len(data), prefersStore)
	if err := p.racePut(ctx, delay, isUrgent); err != nil {
		return nil, err
	}
	return p, nil
}

// racePut starts the PUT, and then is waitUntilDurable. If the pack is staged first, the PUT continues in the
// background.
func (p *HedgedPack) racePut(ctx context.Context, delay time.Duration, isUrgent bool) error {
	p.putDone = make(chan struct{})
	putCtx, watch := newPutWatch(context.WithoutCancel(ctx))
	go func() {
		defer close(p.putDone)
		defer watch.stop()
		p.putErr = watch.explainError(p.hedger.measurePut(putCtx, len(p.data), p.put))
	}()
	detachPut := context.AfterFunc(ctx, watch.stop)
	defer detachPut()
	if err := p.waitUntilDurable(ctx, delay, isUrgent); err != nil {
		return err
	}
	size := int64(len(p.data))
	if !p.hedger.backgroundBytes.TryAcquire(size) {
		watch.abandon()
		return nil
	}
	context.AfterFunc(putCtx, func() { p.hedger.backgroundBytes.Release(size) })
	_, hasBundle := p.ID.GetBundle()
	watch.enterBackground(hasBundle)
	return nil
}

// restage makes the pack durable again after the catalog has rejected its receipts.
func (p *HedgedPack) restage(ctx context.Context, delay time.Duration) error {
	if p.putDone == nil {
		return p.racePut(ctx, delay, true)
	}
	return p.waitUntilDurable(ctx, delay, true)
}

// waitUntilDurable starts to stage the pack after delay, and retries that while the PUT runs. Its error is the PUT's.
func (p *HedgedPack) waitUntilDurable(ctx context.Context, delay time.Duration, isUrgent bool) error {
	for retryDelay := minRestageDelay; ; retryDelay = min(2*retryDelay, maxRestageDelay) {
		select {
		case <-startDelay(delay):
			if p.tryStage(ctx, isUrgent) {
				return nil
			}
		case <-p.putDone:
			if IsStoreOutage(p.putErr) && p.tryStage(ctx, true) {
				return nil
			}
			return p.putErr
		}
		delay = retryDelay
		isUrgent = true
	}
}

// startDelay is time.After, but starts no timer if delay is 0. Concurrent timers with no delay crash the race detector
// under synctest (golang/go#78156).
func startDelay(delay time.Duration) <-chan time.Time {
	if delay > 0 {
		return time.After(delay)
	}
	elapsed := make(chan time.Time)
	close(elapsed)
	return elapsed
}

// tryStage reports whether it has set p.staged. It stops as soon as the PUT succeeds.
func (p *HedgedPack) tryStage(ctx context.Context, isUrgent bool) bool {
	// The servers may become known while the PUT runs, so each try tests for them.
	if ctx.Err() != nil || !p.hedger.config.Stager.HasServers() {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	putDone := p.putDone
	go func() {
		select {
		case <-putDone:
			if p.putErr == nil {
				cancel()
			}
		case <-ctx.Done():
		}
	}()
	var err error
	p.staged, err = p.hedger.config.Stager.Stage(ctx, p.ID, p.data, isUrgent)
	if err != nil && isUrgent && ctx.Err() == nil {
		p.hedger.failures.Inc()
	}
	return err == nil
}

func (p *HedgedPack) isStored() bool {
	select {
	case <-p.putDone:
		return p.putErr == nil
	default:
		return false
	}
}

// IsStaged reports whether the pack has been staged, and its PUT has not succeeded by now.
func (p *HedgedPack) IsStaged() bool { return !p.isStored() }

// Publish is PublishPacks for one pack, or for none if p is nil.
func (p *HedgedPack) Publish(ctx context.Context, publish func(*controlv1.Staging) error) error {
	if p == nil {
		return publish(nil)
	}
	return PublishPacks(ctx, []*HedgedPack{p}, func(staged []*controlv1.Staging) error {
		return publish(append(staged, nil)[0])
	})
}

// PublishPacks calls publish with the receipts of each of packs whose PUT has not succeeded by now.
// After errcode.StaleReceipt it stages those again.
func PublishPacks(ctx context.Context, packs []*HedgedPack, publish func([]*controlv1.Staging) error) error {
	for count := 1; ; count++ {
		staged := slices.DeleteFunc(slices.Clone(packs), (*HedgedPack).isStored)
		var receipts []*controlv1.Staging
		for _, p := range staged {
			receipts = append(receipts, p.staged)
		}
		err := publish(receipts)
		if err == nil {
			for _, p := range packs {
				p.finishPublication(ctx, slices.Contains(staged, p))
			}
		}
		if !errors.Is(err, errcode.StaleReceipt) || len(staged) == 0 {
			return err
		}
		if count == maxPublishCount {
			return errcode.Unavailable.Errorf("nothing was saved after %d tries: %s", count, err.Error())
		}
		var restages errgroup.Group
		for _, p := range staged {
			restages.Go(func() error { return p.restage(ctx, min(minRestageDelay<<(count-1), maxRestageDelay)) })
		}
		if err := restages.Wait(); err != nil {
			return err
		}
	}
}

func (p *HedgedPack) finishPublication(ctx context.Context, isStaged bool) {
	if isStaged {
		p.hedger.publications.WithLabelValues("servers").Inc()
		go p.reportAfterPut()
		return
	}
	p.hedger.publications.WithLabelValues("store").Inc()
	if p.staged == nil {
		p.offerCopy(ctx)
	}
}

// offerCopy must follow the publication, before which the server would count the copy as a staged pack.
func (p *HedgedPack) offerCopy(ctx context.Context) {
	size := int64(len(p.data))
	if !p.hedger.config.Stager.HasServers() || !p.hedger.offeredBytes.TryAcquire(size) {
		return
	}
	p.hedger.offerGauge.Add(float64(size))
	go func() {
		defer p.hedger.offerGauge.Sub(float64(size))
		defer p.hedger.offeredBytes.Release(size)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), offerTimeout)
		defer cancel()
		p.hedger.config.Stager.OfferCopy(ctx, p.ID, p.data)
	}()
}

// reportAfterPut must follow the publication, before which the catalog has no row for the pack.
func (p *HedgedPack) reportAfterPut() {
	if p.putDone == nil {
		return
	}
	<-p.putDone
	if p.putErr != nil {
		return
	}
	select {
	case p.hedger.reports <- p.ID:
	default:
	}
}
