package gc

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A compaction frees space only after it has written its copy. So the scheduled cycles keep a reserve in the store,
// which no catalog reads, and a cycle that finds the store full deletes it.

const (
	// The reserve consists of objects of reserveObjectBytes, so that a nearly full store still takes a part of it.
	reserveObjectBytes = 1 << 20
	// reserveFactor is the reserve's size in multiples of the largest object. MinIO needs twice a PUT's size free.
	reserveFactor = 2
	// reserveTimeout bounds the delay of a cycle by fillReserve.
	reserveTimeout = 10 * time.Second
	// maxFlushPause covers the 10 minutes after which Garage frees a deleted block.
	maxFlushPause = 12 * time.Minute
	// The delay between two tries in a flushPause doubles, since each uses up a number.
	minFullStoreRetryDelay = time.Second
	maxFullStoreRetryDelay = time.Minute
	// reserveRestoreInterval is how long compactions succeed in a flushPause before the cycle tries to end it.
	reserveRestoreInterval = 2 * time.Second
)

func (c *cycle) getReservePrefix() string {
	return c.config.ClusterID + "/backups/compaction-reserves/"
}

func (c *cycle) listReserve(ctx context.Context) (keys []string, err error) {
	for object, err := range c.config.Store.List(ctx, c.getReservePrefix(), "") {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
	return keys, nil
}

// fillReserve extends the reserve to at least minObjectCount objects, and to what the largest bundle needs.
// The next scheduled cycle continues after a failure.
func (c *cycle) fillReserve(ctx context.Context, minObjectCount int) (isStoreFull bool) {
	neededBytes := reserveFactor * int(c.config.GetLargestBundleBytes())
	objectCount := max(minObjectCount, (neededBytes+reserveObjectBytes-1)/reserveObjectBytes)
	if objectCount == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reserveTimeout)
	defer cancel()
	keys, err := c.listReserve(ctx)
	for count := len(keys); count < objectCount && err == nil; count++ {
		data := make([]byte, reserveObjectBytes)
		_, _ = rand.Read(data) // It never fails. Zeros would take no space in a store that compresses.
		err = c.config.Store.Put(ctx, c.getReservePrefix()+rand.Text(), data)
	}
	if err != nil {
		c.config.Logger.Warn("cannot reserve space in the store for compactions", "error", err)
	}
	return isNoSpace(err)
}

// flushPause keeps staged packs from the space of a deleted reserve. It outlasts its cycle while the store is still
// full, since a store may free the space of a deleted object later.
type flushPause struct {
	// resume may be called repeatedly. expiryTimer calls it at expiresAt, even if no cycle runs.
	resume             func()
	expiryTimer        *time.Timer
	expiresAt          time.Time
	reserveObjectCount int
	// interval is that of the cycle which began the pause. It determines which objects are due in a retry.
	interval time.Duration
}

// isNoSpace also recognizes MinIO's status 500 for a disk that fills during a PUT.
func isNoSpace(err error) bool {
	return err != nil && (errcode.Classify(err) == errcode.NoSpace ||
		strings.Contains(strings.ToLower(err.Error()), syscall.ENOSPC.Error()))
}

// releaseReserve sets c.flushPause, unless it fails to pause the flushes.
func (c *cycle) releaseReserve(ctx context.Context) error {
	resume, err := c.config.PauseFlushes(ctx)
	if err != nil {
		return err
	}
	resume = sync.OnceFunc(resume)
	c.flushPause = &flushPause{
		resume: resume, expiryTimer: time.AfterFunc(maxFlushPause, resume), expiresAt: time.Now().Add(maxFlushPause),
		interval: c.interval,
	}
	select {
	case c.pauseSignal <- struct{}{}:
	default:
	}
	return c.deleteReserve(ctx)
}

func (c *cycle) deleteReserve(ctx context.Context) error {
	keys, err := c.listReserve(ctx)
	if len(keys) == 0 {
		return err
	}
	c.config.Logger.Warn("the store is full, so its reserve goes to compactions, and staged packs wait for them")
	c.flushPause.reserveObjectCount = max(c.flushPause.reserveObjectCount, len(keys))
	if err := c.config.Store.Delete(ctx, keys); err != nil {
		return fmt.Errorf("delete the reserve for compactions: %w", err)
	}
	return nil
}

// endFlushPause restores the reserve before the staged packs can take its space.
func (c *cycle) endFlushPause(ctx context.Context) {
	if c.flushPause != nil {
		c.fillReserve(ctx, c.flushPause.reserveObjectCount)
		c.resumeFlushes()
	}
}

// endFlushPauseIfReserveFits otherwise leaves the reserve's space to the compactions.
func (c *cycle) endFlushPauseIfReserveFits(ctx context.Context) error {
	if isStoreFull := c.fillReserve(ctx, c.flushPause.reserveObjectCount); isStoreFull {
		return c.deleteReserve(ctx)
	}
	c.resumeFlushes()
	return nil
}

func (c *cycle) resumeFlushes() {
	c.flushPause.expiryTimer.Stop()
	c.flushPause.resume()
	c.flushPause = nil
}

// RunFullStoreRetries repeats the cycle for as long as a full store keeps the flushes paused, whatever the schedule.
// It returns when ctx ends, which must be at the end of the leader's term.
func (c *Collector) RunFullStoreRetries(ctx context.Context) {
	for ctx.Err() == nil {
		// A pause may remain from an earlier term, so the first try needs no signal.
		for delay := minFullStoreRetryDelay; tick.Sleep(ctx, delay) && c.retryPausedCycle(ctx); {
			delay = min(2*delay, maxFullStoreRetryDelay)
		}
		select {
		case <-c.pauseSignal:
		case <-ctx.Done():
		}
	}
}

// retryPausedCycle ends the pause if no cycle can run, as after a suspension.
func (c *Collector) retryPausedCycle(ctx context.Context) (isPaused bool) {
	if c.cycleSlot.acquire(ctx) != nil {
		return false
	}
	defer c.cycleSlot.release()
	if c.flushPause == nil {
		return false
	}
	run := &cycle{target: liveTarget{c}, interval: c.flushPause.interval, isRetry: true}
	if _, err := c.runCycle(markScheduled(ctx), run); err != nil && ctx.Err() == nil && !isNoSpace(err) {
		run.endFlushPause(ctx)
	}
	return c.flushPause != nil
}

// compactInFullStore runs if compactObjects has found the store full.
func (c *cycle) compactInFullStore(ctx context.Context, page *bundlePage) error {
	if !c.isStoreFull {
		return nil
	}
	c.isStoreFull = false
	if c.flushPause != nil && c.interval > 0 && !c.isRetry { // The schedule leaves the tries to RunFullStoreRetries.
		c.awaitsSpace = true
		c.hasFailedCompaction = true
		return nil
	}
	isStillFull, err := c.compactSerially(ctx, c.listDueObjects(page))
	c.reportCompactions()
	c.awaitsSpace = (isStillFull || err != nil) && c.flushPause != nil && c.flushPause.reserveObjectCount > 0
	if !c.awaitsSpace {
		c.endFlushPause(ctx)
	}
	return err
}

// compactSerially takes the object with the fewest live bytes first, and deletes each before it writes the next.
// It pauses the flushes only while it needs the reserve, and continues past a few failures unless the store stays full.
func (c *cycle) compactSerially(ctx context.Context, due []listedObject) (isStillFull bool, err error) {
	slices.SortFunc(due, func(a, b listedObject) int {
		return cmp.Compare(a.entry.GetLiveBytes(), b.entry.GetLiveBytes())
	})
	failureCount := 0
	restoreAt := time.Now().Add(reserveRestoreInterval)
	for _, object := range due {
		if c.flushPause != nil && time.Now().After(restoreAt) {
			if err := c.endFlushPauseIfReserveFits(ctx); err != nil {
				return false, err
			}
			restoreAt = time.Now().Add(reserveRestoreInterval)
		}
		compactErr := c.compactDueObject(ctx, object, 0)
		if isNoSpace(compactErr) && c.flushPause == nil {
			if err := c.releaseReserve(ctx); err != nil {
				c.endFlushPause(ctx)
				return false, err
			}
			restoreAt = time.Now().Add(reserveRestoreInterval)
			compactErr = c.compactDueObject(ctx, object, 0)
		}
		if compactErr != nil {
			failureCount++
			isStillFull = isNoSpace(compactErr)
			err := c.recordFailedCompaction(ctx, compactErr)
			if err != nil || isStillFull || failureCount == baseCompactionCount {
				return isStillFull, err
			}
		}
		page, err := c.readBundlePage(ctx, []pack.BundleID{object.bundle})
		if err == nil {
			err = c.deleteDeadObjects(ctx, page)
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
