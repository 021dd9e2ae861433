package staging

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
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

	// putDone is closed once putErr is set.
	putDone chan struct{}
	putErr  error
}

// Upload calls put once, and returns when that has succeeded or the pack is staged. In the second case put continues
// for at most backgroundTimeout. With prefersStore, the pack is staged only if the store is late.
func (h *Hedger) Upload(
	ctx context.Context, id pack.ID, data []byte, prefersStore bool, put PutFunc,
) (*HedgedPack, error) {
	p := &HedgedPack{ID: id, hedger: h, data: data, putDone: make(chan struct{})}
	delay, isUrgent := h.planStaging(len(data), prefersStore)
	putCtx, cancelPut := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer cancelPut()
		defer close(p.putDone)
		p.putErr = h.measurePut(putCtx, put)
	}()
	detachPut := context.AfterFunc(ctx, cancelPut)
	defer detachPut()
	if err := p.waitUntilDurable(ctx, delay, isUrgent); err != nil {
		return nil, err
	}
	size := int64(len(data))
	if !h.backgroundBytes.TryAcquire(size) {
		cancelPut()
		return p, nil
	}
	timeout := time.AfterFunc(backgroundTimeout, cancelPut)
	context.AfterFunc(putCtx, func() {
		timeout.Stop()
		h.backgroundBytes.Release(size)
	})
	return p, nil
}

// waitUntilDurable starts to stage the pack after delay, and retries that while the PUT runs. Its error is the PUT's.
func (p *HedgedPack) waitUntilDurable(ctx context.Context, delay time.Duration, isUrgent bool) error {
	for retryDelay := minRestageDelay; ; retryDelay = min(2*retryDelay, maxRestageDelay) {
		select {
		case <-time.After(delay):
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

// tryStage reports whether it has set p.staged. It stops as soon as the PUT succeeds.
func (p *HedgedPack) tryStage(ctx context.Context, isUrgent bool) bool {
	// The servers may become known while the PUT runs, so each try tests for them.
	if ctx.Err() != nil || !p.hedger.config.Stager.HasServers() {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-p.putDone:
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

// Publish calls publish with the pack's receipts, or with nil if p is nil or its PUT has succeeded by now.
// After errcode.StaleReceipt it stages the pack again.
func (p *HedgedPack) Publish(ctx context.Context, publish func(*controlv1.Staging) error) error {
	if p == nil {
		return publish(nil)
	}
	for count := 1; !p.isStored(); count++ {
		err := publish(p.staged)
		if err == nil {
			p.hedger.publications.WithLabelValues("servers").Inc()
			go p.reportAfterPut()
		}
		if !errors.Is(err, errcode.StaleReceipt) {
			return err
		}
		if count == maxPublishCount {
			return errcode.Unavailable.Errorf("nothing was saved after %d tries: %s", count, err.Error())
		}
		if err := p.waitUntilDurable(ctx, min(minRestageDelay<<(count-1), maxRestageDelay), true); err != nil {
			return err
		}
	}
	p.hedger.publications.WithLabelValues("store").Inc()
	return publish(nil)
}

// reportAfterPut must follow the publication, before which the catalog has no row for the pack.
func (p *HedgedPack) reportAfterPut() {
	<-p.putDone
	if p.putErr != nil {
		return
	}
	select {
	case p.hedger.reports <- p.ID:
	default:
	}
}
