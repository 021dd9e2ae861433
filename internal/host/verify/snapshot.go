package verify

import (
	"context"

	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// CheckSnapshot returns the first error among the objects of root, whose packs must all be stored. It skips the blobs
// in skippedPacks, and needs only config.Store.
func CheckSnapshot(ctx context.Context, config Config, root tree.Entry, skippedPacks map[pack.ID]bool) error {
	disk, err := cache.OpenDisk(cache.DiskConfig{MaxBytes: verifyCacheBytes, Logger: config.Logger})
	if err != nil {
		return err
	}
	defer disk.Close()
	source := cache.New(cache.Config{Disk: disk, Upstream: &missCache{base: config.Store}})
	defer source.Close()
	v := newVerifier(call.New(caller.Identity{}), source, false)
	v.skippedPacks = skippedPacks
	return v.traceRoot(ctx, root.Ref, func(_ snapshot.Object, err error) error { return err })
}
