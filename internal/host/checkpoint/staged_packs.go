package checkpoint

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

// stagedPacks is what the concurrent uploads of one publication know about its staging. The zero value is ready.
type stagedPacks struct {
	mutex sync.Mutex
	// isMeasured is closed once totalBytes is final, or is over maxStagedBytes. It is nil outside a build.
	isMeasured chan struct{}
	totalBytes int64
	// reservedCount includes the hedged packs.
	reservedCount int
	hedged        []*staging.HedgedPack
}

func (s *stagedPacks) beginBuild() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMeasured = make(chan struct{})
	s.totalBytes = 0
}

// isPending requires s.mutex.
func (s *stagedPacks) isPending() bool {
	select {
	case <-s.isMeasured:
		return false
	default:
		return s.isMeasured != nil
	}
}

// setTotalBytes ignores all calls but the first of a build. A later one is for the trees that an upload in doubt has
// made it store again.
func (s *stagedPacks) setTotalBytes(totalBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPending() {
		s.totalBytes = totalBytes
		close(s.isMeasured)
	}
}

// waitForTotalBytes returns the size of the build that has made a pack of size, or some number over maxStagedBytes.
// Only a full pack waits, until the build ends or has filled two more.
func (s *stagedPacks) waitForTotalBytes(ctx context.Context, size int) (int64, error) {
	s.mutex.Lock()
	isMeasured := s.isMeasured
	if s.isPending() {
		if s.totalBytes += int64(size); s.totalBytes > maxStagedBytes {
			close(s.isMeasured)
		}
	}
	s.mutex.Unlock()
	if isMeasured == nil {
		return int64(size), nil
	}
	select {
	case <-isMeasured:
		return s.totalBytes, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// reservePack reports whether one more pack may be staged. The caller must then call finishPack.
func (s *stagedPacks) reservePack() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reservedCount == limits.MaxStagedPackCount {
		return false
	}
	s.reservedCount++
	return true
}

// finishPack takes nil if the upload has failed, or has needed no hedge.
func (s *stagedPacks) finishPack(hedged *staging.HedgedPack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hedged == nil {
		s.reservedCount--
		return
	}
	s.hedged = append(s.hedged, hedged)
}

// isStaged reports whether only the servers may have the pack id, whose upload has returned.
func (s *stagedPacks) isStaged(id pack.ID) bool {
	return slices.ContainsFunc(s.listHedged([]pack.Info{{ID: id}}), (*staging.HedgedPack).IsStaged)
}

// listHedged returns the hedged ones of packs.
func (s *stagedPacks) listHedged(packs []pack.Info) []*staging.HedgedPack {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.hedged), func(hedged *staging.HedgedPack) bool {
		return !slices.ContainsFunc(packs, func(info pack.Info) bool { return info.ID == hedged.ID })
	})
}
