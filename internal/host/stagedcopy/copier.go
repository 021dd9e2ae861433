package stagedcopy

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// These bound the fetches of one call, and the memory of those of all calls.
	maxConcurrentFetches = 32
	maxFetchBytes        = 64 << 20
	// fetchTimeout belongs to no caller, because several may share a fetch.
	fetchTimeout = 30 * time.Second
	// recentTimeout bounds what the optional packs add to a call.
	recentTimeout = 2 * time.Second
	pollInterval  = 2 * time.Second
	pollTimeout   = 10 * time.Second
)

// Config configures a Copier. Every field is required.
type Config struct {
	Directory *Directory
	Cache     *cache.Disk
	// FetchStaged returns the whole pack of extent, from the servers or from wherever it has moved.
	FetchStaged func(ctx context.Context, extent pack.Extent) ([]byte, error)
	// FetchRecent returns it from the servers only, also if the store has it.
	FetchRecent func(ctx context.Context, extent pack.Extent) ([]byte, error)
	CheckCopies func(context.Context, *controlv1.CheckCopiesRequest) (*controlv1.CheckCopiesResponse, error)
	// StageAgain gives the servers a pack that they have lost.
	StageAgain func(ctx context.Context, id pack.ID, data []byte)
	// HasFencedMount reports whether a mount may still read packs that a restored catalog has forgotten.
	HasFencedMount func() bool
	Logger         *slog.Logger
}

// Copier fills and empties a Directory. It is safe for concurrent use.
type Copier struct {
	config     Config
	flights    singleflight.Group
	fetchBytes *semaphore.Weighted

	// mutex guards the fields below, and is held during the deletion of an unused copy.
	mutex sync.Mutex
	// callCounts has the number of running calls that need each pack.
	callCounts map[pack.ID]int
	// unusedSince has the copies that this process has written and no successful call has needed.
	unusedSince map[pack.ID]time.Time
}

// NewCopier returns a Copier. The caller must call Run.
func NewCopier(config Config) *Copier {
	return &Copier{
		config: config, fetchBytes: semaphore.NewWeighted(maxFetchBytes),
		callCounts: map[pack.ID]int{}, unusedSince: map[pack.ID]time.Time{},
	}
}

// CopyPacks returns nil once each staged pack of needed has a copy. It calls reportProgress after each pack.
func (c *Copier) CopyPacks(ctx context.Context, needed *controlv1.NeededPacks, reportProgress func()) (err error) {
	if needed.GetIsOverLimit() {
		return errcode.LimitExceeded.Errorf("the servers list no staged packs to copy, " +
			"as after a restore or recovery of the catalog, or above the limit on their number")
	}
	c.beginCall(needed.GetStaged())
	defer func() { c.endCall(needed.GetStaged(), err == nil) }()
	if err := c.checkSpace(needed.GetStaged()); err != nil {
		return fmt.Errorf("copy the staged packs: %w", err)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentFetches)
	for _, staged := range needed.GetStaged() {
		id := contract.DecodePackID(staged.GetId())
		if c.config.Directory.HasCopy(id) || groupCtx.Err() != nil {
			continue
		}
		group.Go(func() error {
			select {
			case result := <-c.flights.DoChan(id.String(), func() (any, error) { return nil, c.copyPack(ctx, staged) }):
				if result.Err == nil {
					reportProgress()
				}
				return result.Err
			case <-groupCtx.Done():
				return nil
			}
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("copy the staged packs: %w", err)
	}
	c.cacheRecentPacks(ctx, needed.GetRecent())
	return nil
}

// checkSpace returns NoSpace unless all of packs that have no copy fit. A subset of them serves no mount, and would
// occupy the disk until the store has it.
func (c *Copier) checkSpace(packs []*controlv1.Pack) error {
	var missingBytes int64
	for _, staged := range packs {
		if !c.config.Directory.HasCopy(contract.DecodePackID(staged.GetId())) {
			missingBytes += int64(staged.GetSize())
		}
	}
	if missingBytes == 0 {
		return nil
	}
	return cmp.Or(c.config.Directory.checkLimit(missingBytes), c.config.Directory.checkDiskSpace(missingBytes))
}

// cacheRecentPacks inserts those of packs that the servers return in time. The store has them, so they need no copy.
func (c *Copier) cacheRecentPacks(ctx context.Context, packs []*controlv1.Pack) {
	ctx, cancel := context.WithTimeout(ctx, recentTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentFetches)
	for _, recent := range packs {
		extent := pack.Extent{Pack: contract.DecodePackID(recent.GetId()), Length: uint32(recent.GetSize())}
		group.Go(func() error {
			_, _, _ = c.flights.Do("recent "+extent.Pack.String(), func() (any, error) {
				c.cachePack(ctx, extent)
				return nil, nil
			})
			return nil
		})
	}
	_ = group.Wait() // No function of the group fails.
}

func (c *Copier) cachePack(ctx context.Context, extent pack.Extent) {
	weight := min(int64(extent.Length), maxFetchBytes)
	if c.config.Cache.Has(extent) || c.fetchBytes.Acquire(ctx, weight) != nil {
		return
	}
	defer c.fetchBytes.Release(weight)
	if data, err := c.config.FetchRecent(ctx, extent); err == nil && len(data) == int(extent.Length) {
		c.config.Cache.Insert(extent.Pack, data)
	}
}

func (c *Copier) copyPack(ctx context.Context, staged *controlv1.Pack) error {
	extent := pack.Extent{Pack: contract.DecodePackID(staged.GetId()), Length: uint32(staged.GetSize())}
	if c.config.Directory.HasCopy(extent.Pack) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
	defer cancel()
	weight := min(int64(extent.Length), maxFetchBytes)
	if err := c.fetchBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.fetchBytes.Release(weight)
	isIntact := func(data []byte) bool {
		return len(data) == int(extent.Length) && pack.ComputeChecksum(data) == staged.GetCrc32C()
	}
	data, _ := c.config.Cache.Read(extent, make([]byte, extent.Length))
	if !isIntact(data) {
		var err error
		if data, err = c.config.FetchStaged(ctx, extent); err != nil {
			return err
		}
		if !isIntact(data) {
			return errcode.Corrupt.Errorf("the staged pack %s does not match its checksum", extent.Pack)
		}
		// The prefetcher would otherwise ask the peers to load the pack from the store.
		c.config.Cache.Insert(extent.Pack, data)
	}
	c.markUnused(extent.Pack)
	return c.config.Directory.writeCopy(extent.Pack, data, staged.GetCrc32C())
}

// Run deletes the copies that are no longer needed, until ctx ends. No other process may write the directory.
func (c *Copier) Run(ctx context.Context) {
	if err := c.config.Directory.loadFiles(); err != nil {
		c.config.Logger.Warn("cannot list the copies of staged packs", "error", err)
	}
	for {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return
		}
		c.deleteUnusedCopies()
		for ids := range slices.Chunk(c.config.Directory.listIDs(), limits.MaxCheckedCopyCount) {
			c.releaseCopies(ctx, ids)
		}
		if err := c.config.Directory.syncCopies(); err != nil {
			c.config.Logger.Warn("cannot sync the copies of staged packs", "error", err)
		}
	}
}

func newCheckRequest(ids []pack.ID) *controlv1.CheckCopiesRequest {
	request := &controlv1.CheckCopiesRequest{}
	for _, id := range ids {
		request.Packs = append(request.Packs, contract.EncodePackID(id))
	}
	return request
}

func (c *Copier) releaseCopies(ctx context.Context, ids []pack.ID) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, _ := c.config.CheckCopies(ctx, newCheckRequest(ids)) // After an error, every copy stays.
	unneeded := response.GetStored()
	if len(response.GetUnregistered()) > 0 && !c.config.HasFencedMount() {
		unneeded = slices.Concat(unneeded, response.GetUnregistered())
	}
	for _, id := range unneeded {
		c.config.Directory.deleteCopy(contract.DecodePackID(id))
	}
	for _, missing := range response.GetMissing() {
		id := contract.DecodePackID(missing.GetId())
		if data := c.config.Directory.readWhole(id); data != nil {
			c.config.StageAgain(ctx, id, data)
		}
	}
}
