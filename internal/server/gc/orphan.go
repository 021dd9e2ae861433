package gc

import (
	"context"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// orphanScanKeyCount is the number of store keys that one cycle lists, so its cost does not grow with the store.
	orphanScanKeyCount = 10_000
	orphanPageSize     = 1000
	// listedKeysPerOperation counts a listed key against the rate.
	listedKeysPerOperation = 10
	minAbortedUploadAge    = time.Minute
	minDeletedProbeAge     = 10 * time.Minute
)

// collectOrphans deletes the packs of failed attempts. The listing only proposes candidates; the catalog decides.
func (c *cycle) collectOrphans(ctx context.Context) error {
	var cursor string
	err := c.target.readView(ctx, func(v view) error {
		cluster, err := v.newReader().GetCluster()
		cursor = cluster.GetOrphanCursor()
		return err
	})
	if err != nil {
		return err
	}
	if c.isFullScan {
		if _, _, err := c.scanKeys(ctx, "", "", math.MaxInt); err != nil {
			return err
		}
		return c.abortUploads(ctx)
	}
	nextCursor, keyCount, err := c.scanKeys(ctx, cursor, "", orphanScanKeyCount)
	if err == nil && nextCursor == "" && cursor != "" {
		nextCursor, _, err = c.scanKeys(ctx, "", cursor, orphanScanKeyCount-keyCount)
	}
	if err != nil {
		return err
	}
	if nextCursor != cursor {
		err := c.target.readView(ctx, func(v view) error {
			return c.commitCollections(ctx, &catalogv1.Collect{ViewIndex: v.index, OrphanCursor: &nextCursor})
		})
		if err != nil {
			return err
		}
	}
	return c.abortUploads(ctx)
}

// scanKeys deletes the orphans among the keys after startAfter, up to lastKey unless that is empty.
// If it stops at limit keys, it returns the key after which to continue.
func (c *cycle) scanKeys(
	ctx context.Context, startAfter, lastKey string, limit int,
) (cursor string, keyCount int, err error) {
	var page []store.Object
	for object, err := range c.listKeysAfter(ctx, startAfter) {
		if err != nil {
			return "", 0, err
		}
		if lastKey != "" && object.Key > lastKey {
			break
		}
		page = append(page, object)
		keyCount++
		if keyCount >= limit {
			cursor = object.Key
			break
		}
		if len(page) == orphanPageSize {
			if err := c.deleteOrphans(ctx, page); err != nil {
				return "", 0, err
			}
			page = page[:0]
		}
	}
	return cursor, keyCount, c.deleteOrphans(ctx, page)
}

// listKeysAfter yields the objects of bundles and then those of single packs, which is the order of their keys.
func (c *cycle) listKeysAfter(ctx context.Context, startAfter string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		packPrefix := pack.GetKeyPrefix(c.config.ClusterID)
		if startAfter < packPrefix {
			for object, err := range c.config.Store.List(ctx, pack.GetBundleKeyPrefix(c.config.ClusterID), startAfter) {
				if !yield(object, err) || err != nil {
					return
				}
			}
			startAfter = ""
		}
		c.config.Store.List(ctx, packPrefix, startAfter)(yield)
	}
}

func (c *cycle) deleteOrphans(ctx context.Context, objects []store.Object) error {
	if err := c.pacer.waitForOperations(ctx, len(objects)/listedKeysPerOperation); err != nil {
		return err
	}
	if err := c.deleteOrphanObjects(ctx, objects); err != nil {
		return err
	}
	orphans := map[pack.ID]deadPack{}
	err := c.target.readView(ctx, func(v view) error {
		reader := v.newReader()
		for _, object := range objects {
			id, number, err := pack.ParseNumberedKey(c.config.ClusterID, object.Key)
			if err != nil || c.isProbeInUse(id) {
				continue
			}
			isDeferred, _ := reader.IsDeferred(id) // The error stays in reader.
			isOrphan, err := reader.IsOrphan(id, v.lastWorkspaceID)
			if err != nil {
				return err
			}
			if isOrphan && !isDeferred {
				keyNumbers := append([]uint64{number}, orphans[id].keyNumbers...)
				orphans[id] = deadPack{id: id, size: uint64(object.Size), keyNumbers: keyNumbers}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	deletedCount, err := c.deleteDeadPacks(ctx, orphans)
	c.totals.OrphanPackCount += deletedCount
	return err
}

// isProbeInUse reports whether a scheduled cycle must leave id to the server that is reading it back.
func (c *cycle) isProbeInUse(id pack.ID) bool {
	createdAt, isProbe := id.GetProbeTime()
	return isProbe && c.interval != 0 && time.Since(createdAt).Abs() < minDeletedProbeAge
}

// abortUploads frees the incomplete uploads that can no longer be published or recorded.
func (c *cycle) abortUploads(ctx context.Context) error {
	if err := c.abortUploadsUnder(ctx, pack.GetBundleKeyPrefix(c.config.ClusterID)); err != nil {
		return err
	}
	return c.abortUploadsUnder(ctx, pack.GetKeyPrefix(c.config.ClusterID))
}

func (c *cycle) abortUploadsUnder(ctx context.Context, prefix string) error {
	return c.target.readView(ctx, func(v view) error {
		reader := v.newReader()
		for upload, err := range c.config.Store.ListUploads(ctx, prefix) {
			if err != nil {
				return err
			}
			// An upload in progress is left to finish, so that its host learns from Publish why the attempt is closed.
			if c.interval != 0 && time.Since(upload.StartedAt).Abs() < minAbortedUploadAge {
				continue
			}
			isClosed, err := c.isUploadClosed(reader, v, upload.Key)
			if isClosed {
				err = c.abortUpload(ctx, upload)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *cycle) isUploadClosed(reader *catalog.Reader, v view, key string) (bool, error) {
	if id, err := pack.ParseKey(c.config.ClusterID, key); err == nil {
		return reader.IsAttemptClosed(id, v.lastWorkspaceID)
	}
	if id, number, err := pack.ParseBundleKey(c.config.ClusterID, key); err == nil {
		return reader.IsOrphanObject(id, number)
	}
	return false, nil
}

// abortUpload returns an error only if the whole store fails.
func (c *cycle) abortUpload(ctx context.Context, upload store.Upload) error {
	err := c.target.abortUpload(ctx, upload)
	if err == nil {
		return nil
	}
	c.recordFailedDeletion(fmt.Errorf("abort the upload of %q: %w", upload.Key, err))
	return c.config.Store.Verify(ctx)
}
