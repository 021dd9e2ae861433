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
	// fullStoreRetryPause is between two scheduled tries in a flushPause, each of which uses up a number.
	fullStoreRetryPause = time.Minute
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
func (c *cycle) fillReserve(ctx context.Context, minObjectCount int) {
	neededBytes := reserveFactor * int(c.config.GetLargestBundleBytes())
	objectCount := max(minObjectCount, (neededBytes+reserveObjectBytes-1)/reserveObjectBytes)
	if objectCount == 0 {
		return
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
}

// flushPause keeps staged packs from the space of a deleted reserve. It outlasts its cycle while the store is still
// full, since a store may free the space of a deleted object later.
type flushPause struct {
	// resume may be called repeatedly. expiryTimer calls it at expiresAt, even if no cycle runs.
	resume             func()
	expiryTimer        *time.Timer
	expiresAt, triedAt time.Time
	reserveObjectCount int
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
	}
	keys, err := c.listReserve(ctx)
	if len(keys) == 0 {
		return err
	}
	c.config.Logger.Warn("the store is full, so its reserve goes to compactions, and staged packs wait for them")
	c.flushPause.reserveObjectCount = len(keys)
	if err := c.config.Store.Delete(ctx, keys); err != nil {
		return fmt.Errorf("delete the reserve for compactions: %w", err)
	}
	return nil
}

// endFlushPause restores the reserve before the staged packs can take its space.
func (c *cycle) endFlushPause(ctx context.Context) {
	if pause := c.flushPause; pause != nil {
		c.fillReserve(ctx, pause.reserveObjectCount)
		pause.expiryTimer.Stop()
		pause.resume()
		c.flushPause = nil
	}
}

// compactInFullStore runs if compactObjects has found the store full.
func (c *cycle) compactInFullStore(ctx context.Context, page *bundlePage) error {
	if !c.isStoreFull {
		return nil
	}
	c.isStoreFull = false
	if c.flushPause == nil {
		if err := c.releaseReserve(ctx); err != nil {
			c.endFlushPause(ctx)
			return err
		}
	} else if c.interval > 0 && time.Since(c.flushPause.triedAt) < fullStoreRetryPause {
		c.awaitsSpace = true
		c.hasFailedCompaction = true
		return nil
	}
	c.flushPause.triedAt = time.Now()
	isStillFull, err := c.compactSerially(ctx, c.listDueObjects(page))
	c.reportCompactions()
	c.awaitsSpace = (isStillFull || err != nil) && c.flushPause.reserveObjectCount > 0
	if !c.awaitsSpace {
		c.endFlushPause(ctx)
	}
	return err
}

// compactSerially takes the object with the fewest live bytes first, and deletes each before it writes the next.
// It continues past a few failures, unless the store is still full.
func (c *cycle) compactSerially(ctx context.Context, due []listedObject) (isStillFull bool, err error) {
	slices.SortFunc(due, func(a, b listedObject) int {
		return cmp.Compare(a.entry.GetLiveBytes(), b.entry.GetLiveBytes())
	})
	failureCount := 0
	for _, object := range due {
		if compactErr := c.compactDueObject(ctx, object, 0); compactErr != nil {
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
