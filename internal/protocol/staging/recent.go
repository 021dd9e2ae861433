package staging

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// storeIdleTime is how long a read waits for a store that serves nothing, before it asks the servers too.
	storeIdleTime = 500 * time.Millisecond
	// For outageDuration after the servers have served such a read, the next ones ask them at once.
	outageDuration = 5 * time.Second
	// These keep a fleet whose store is down from asking the servers for each block of its trunk.
	missesPerSecond = 4
	maxMissBurst    = 32
	maxMissingCount = 4096
)

// RecentUpstream is a cache.Upstream that falls back to the servers' copies of stored packs while the store fails.
// Without them, a workspace's last packs would be only in the store and on its last host. It never hides a loss:
// neither Refetch nor a pack that the store reports as absent uses those copies. It is safe for concurrent use.
type RecentUpstream struct {
	cache.Upstream
	getRecent        fetchFunc
	getStoreProgress func() uint64
	misses           *rate.Limiter
	// missing has the packs that every server lacks.
	missing *lru.Cache[pack.ID, struct{}]
	// servedAt is when the servers last served a read, or nil.
	servedAt atomic.Pointer[time.Time]
}

// NewRecentUpstream returns a RecentUpstream of base. getRecent has the contract of Client.GetRecent, and
// getStoreProgress returns a number that changes while the store serves this host.
func NewRecentUpstream(
	base cache.Upstream, getRecent func(context.Context, pack.Extent) ([]byte, error), getStoreProgress func() uint64,
) *RecentUpstream {
	missing, _ := lru.New[pack.ID, struct{}](maxMissingCount) // Only a size below 1 is an error.
	return &RecentUpstream{
		Upstream: base, getRecent: getRecent, getStoreProgress: getStoreProgress, missing: missing,
		misses: rate.NewLimiter(missesPerSecond, maxMissBurst),
	}
}

// Fetch implements cache.Upstream.
func (u *RecentUpstream) Fetch(parent context.Context, extent pack.Extent) ([]byte, error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	delay := storeIdleTime
	if servedAt := u.servedAt.Load(); servedAt != nil && time.Since(*servedAt) < outageDuration {
		delay = 0
	}
	progressCount := u.getStoreProgress()
	var recent atomic.Pointer[[]byte]
	hedge := time.AfterFunc(delay, func() {
		if u.getStoreProgress() != progressCount {
			return
		}
		if data := u.fetchRecent(ctx, extent); data != nil {
			recent.Store(&data)
			cancel()
		}
	})
	data, err := u.Upstream.Fetch(ctx, extent)
	hedge.Stop()
	if err == nil || errcode.Classify(err) == errcode.NotFound {
		u.servedAt.Store(nil)
		return data, err
	}
	if found := recent.Load(); found != nil {
		return *found, nil
	}
	if found := u.fetchRecent(parent, extent); found != nil {
		return found, nil
	}
	return nil, err
}

// fetchRecent returns nil unless a server has the pack.
func (u *RecentUpstream) fetchRecent(ctx context.Context, extent pack.Extent) []byte {
	if u.missing.Contains(extent.Pack) || u.misses.Tokens() < 1 {
		return nil
	}
	data, err := u.getRecent(ctx, extent)
	if err == nil {
		u.servedAt.Store(new(time.Now()))
		return data
	}
	u.misses.Allow()
	if errors.Is(err, errcode.NotFound) {
		u.missing.Add(extent.Pack, struct{}{})
	}
	return nil
}
