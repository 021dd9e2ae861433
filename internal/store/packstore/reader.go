// Package packstore reads packs from the object store, under whichever of their numbered keys or in whichever object
// of their bundle they are. It needs no server.
package packstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	maxConcurrentProbes = 8
	maxKnownNumberCount = 1 << 16
	// likelyRoundCount results of listRounds have the pack's own key, and the first flush of each base.
	likelyRoundCount = 2
)

// roundEnds splits the flush counts into rounds of concurrent probes. Nearly every flushed pack is in the first.
var roundEnds = []uint64{1, 4, pack.MaxFlushCount}

// MissChecker returns an error if a missing object proves nothing, because the store may not be the cluster's.
type MissChecker func(ctx context.Context) error

// Reader finds the key of a pack and reads it. It is safe for concurrent use.
type Reader struct {
	objects   store.Store
	clusterID string
	checkMiss MissChecker
	indexes   *indexCache
	// unreadableKeys has the last error of each key that failed while the store replied for others.
	unreadableKeys *lru.Cache[string, error]
	// hedgeSlots has an element for each read that is hedged.
	hedgeSlots chan struct{}

	// mutex guards the fields below. It is never held during I/O.
	mutex      sync.Mutex
	flushBases []uint64
	// knownNumbers has the key number of recently read packs, unless that is 0 and the pack names no bundle.
	knownNumbers map[pack.ID]uint64
}

// NewReader returns a Reader of one cluster's packs. checkMiss, which may be nil, runs when every key of a pack misses.
func NewReader(objects store.Store, clusterID string, checkMiss MissChecker) *Reader {
	unreadableKeys, _ := lru.New[string, error](maxUnreadableKeyCount) // It fails only for a size that is not positive.
	return &Reader{
		objects: objects, clusterID: clusterID, checkMiss: checkMiss, indexes: newIndexCache(),
		unreadableKeys: unreadableKeys, hedgeSlots: make(chan struct{}, maxHedgedReadCount),
		knownNumbers: map[pack.ID]uint64{},
	}
}

// SetFlushBases names the numbers other than 0 from which the servers have counted their flushes.
func (r *Reader) SetFlushBases(bases []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushBases = slices.Clone(bases)
}

// Get is store.Store's Get for the pack id. It returns errcode.NotFound only if no object has the pack.
func (r *Reader) Get(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	r.mutex.Lock()
	scope := Scope{FlushBases: r.flushBases}
	r.mutex.Unlock()
	return r.GetInScope(ctx, id, offset, length, scope)
}

// Probe requests one byte of key, and returns nil if the store replies, even with a miss or a rejection.
func (r *Reader) Probe(ctx context.Context, key string) error {
	_, err := r.objects.Get(store.WithProbe(store.WithEarlyMiss(ctx)), key, 0, 1)
	if errors.Is(err, errcode.Unavailable) && !errors.Is(err, store.ErrUnconfirmedMiss) {
		return err
	}
	return ctx.Err()
}

// Scope selects the keys that one read requests.
type Scope struct {
	// FlushBases replaces the argument of SetFlushBases.
	FlushBases []uint64
	// IsLikelyOnly omits all but the few keys that have nearly every pack. A miss is then errcode.Unavailable.
	IsLikelyOnly bool
}

// GetInScope is Get for a caller that knows from the catalog which keys can exist, or that needs no proof of a miss.
func (r *Reader) GetInScope(ctx context.Context, id pack.ID, offset, length int64, scope Scope) ([]byte, error) {
	hedged := &hedgedRead{reader: r, id: id, offset: offset, length: length, scope: scope}
	return hedged.readPack(ctx, nil)
}

// packRead is one search for a pack.
type packRead struct {
	*Reader
	guarded *guardedStore
	scope   Scope
}

func (r *packRead) searchPack(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	bundleID, hasBundle := id.GetBundle()
	if !hasBundle {
		return r.searchKeys(ctx, id, offset, length)
	}
	if err := store.CheckRange(id.Key(r.clusterID), offset, length); err != nil {
		return nil, err
	}
	search := &bundleSearch{packRead: r, id: id, bundleID: bundleID, offset: offset, length: length}
	return search.findPack(ctx)
}

// searchKeys reads the pack id from its own keys.
func (r *packRead) searchKeys(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	r.mutex.Lock()
	knownNumber := r.knownNumbers[id]
	r.mutex.Unlock()
	data, firstErr := r.guarded.Get(ctx, id.GetNumberedKey(r.clusterID, knownNumber), offset, length)
	var failure error
	if isInconclusive(ctx, firstErr) {
		failure = firstErr
	} else if !isMissing(firstErr) {
		return data, firstErr
	}
	rounds := listRounds(r.scope.FlushBases, knownNumber)
	if r.scope.IsLikelyOnly {
		rounds = rounds[:likelyRoundCount]
		failure = cmp.Or(failure, errcode.Unavailable.Errorf("pack %s is under none of its likely keys", id))
	}
	for _, numbers := range rounds {
		data, isFound, err := r.probeKeys(ctx, id, numbers, offset, length)
		if isFound {
			return data, nil
		}
		failure = cmp.Or(failure, err)
	}
	if failure == nil {
		// A restored catalog flushes from a base that this node learns only with its next session.
		triedNumbers := append(slices.Concat(rounds...), knownNumber)
		numbers, listErr := r.listUntriedNumbers(ctx, id.Key(r.clusterID), triedNumbers,
			func(key string) (uint64, error) {
				_, number, err := pack.ParseNumberedKey(r.clusterID, key)
				return number, err
			})
		data, isFound, err := r.probeKeys(ctx, id, numbers, offset, length)
		if isFound {
			return data, nil
		}
		failure = cmp.Or(listErr, err)
	}
	if failure == nil && r.checkMiss != nil {
		failure = r.checkMiss(ctx)
	}
	return nil, cmp.Or(failure, firstErr)
}

// listUntriedNumbers returns the numbers of the keys with prefix that are not among triedNumbers, in ascending order.
func (r *Reader) listUntriedNumbers(
	ctx context.Context, prefix string, triedNumbers []uint64, parseNumber func(key string) (uint64, error),
) (numbers []uint64, failure error) {
	for object, err := range r.objects.List(ctx, prefix, "") {
		// A host need not have the permission to list.
		if err != nil && errcode.Classify(err) != errcode.PermissionDenied {
			failure = cmp.Or(failure, err)
		}
		if number, err := parseNumber(object.Key); err == nil && !slices.Contains(triedNumbers, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, failure
}

func isMissing(err error) bool { return errcode.Classify(err) == errcode.NotFound }

// isInconclusive reports whether err leaves open that its key has the pack, while other keys are worth a request.
func isInconclusive(ctx context.Context, err error) bool {
	return isUnreadable(err) || (errors.Is(err, store.ErrUnconfirmedMiss) && store.AllowsEarlyMiss(ctx))
}

// listRounds returns every key number but triedNumber, the likeliest first.
func listRounds(bases []uint64, triedNumber uint64) [][]uint64 {
	rounds := [][]uint64{{0}}
	count := uint64(1)
	for _, end := range roundEnds {
		var numbers []uint64
		for ; count <= end; count++ {
			numbers = append(numbers, count)
			for _, base := range bases {
				numbers = append(numbers, base+count)
			}
		}
		rounds = append(rounds, numbers)
	}
	for index, numbers := range rounds {
		rounds[index] = slices.DeleteFunc(numbers, func(number uint64) bool { return number == triedNumber })
	}
	return rounds
}

// probeKeys reads the keys concurrently. Unless one has the pack, it returns the first error other than a miss.
func (r *packRead) probeKeys(
	ctx context.Context, id pack.ID, numbers []uint64, offset, length int64,
) (data []byte, isFound bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstHit sync.Once
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for _, number := range numbers {
		probes.Go(func() error {
			read, err := r.guarded.Get(ctx, id.GetNumberedKey(r.clusterID, number), offset, length)
			if isMissing(err) {
				return nil
			}
			if err == nil {
				firstHit.Do(func() {
					data = read
					isFound = true
					r.recordNumber(id, number)
					cancel()
				})
			}
			return err
		})
	}
	err = probes.Wait()
	return data, isFound, err
}

func (r *Reader) recordNumber(id pack.ID, number uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.knownNumbers) == maxKnownNumberCount {
		clear(r.knownNumbers) // A forgotten number costs one miss.
	}
	r.knownNumbers[id] = number
}
