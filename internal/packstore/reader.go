// Package packstore reads packs from the object store, under whichever of their numbered keys has them.
package packstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	maxConcurrentProbes = 8
	maxKnownNumberCount = 1 << 16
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

	// mutex guards the fields below. It is never held during I/O.
	mutex      sync.Mutex
	flushBases []uint64
	// knownNumbers has the key number of recently read packs, unless that is 0.
	knownNumbers map[pack.ID]uint64
}

// NewReader returns a Reader of one cluster's packs. checkMiss, which may be nil, runs when every key of a pack misses.
func NewReader(objects store.Store, clusterID string, checkMiss MissChecker) *Reader {
	return &Reader{objects: objects, clusterID: clusterID, checkMiss: checkMiss, knownNumbers: map[pack.ID]uint64{}}
}

// SetFlushBases names the numbers other than 0 from which the servers have counted their flushes.
func (r *Reader) SetFlushBases(bases []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushBases = slices.Clone(bases)
}

// Get is store.Store's Get for the pack id. It returns errcode.NotFound only if every key of the pack is missing.
func (r *Reader) Get(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	// Any key that is found has the pack, so only the absence of all of them has to wait for a failed endpoint.
	data, err := r.searchKeys(store.WithEarlyMiss(ctx), id, offset, length)
	if errors.Is(err, store.ErrUnconfirmedMiss) {
		return r.searchKeys(ctx, id, offset, length)
	}
	return data, err
}

func (r *Reader) searchKeys(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error) {
	r.mutex.Lock()
	knownNumber := r.knownNumbers[id]
	bases := r.flushBases
	r.mutex.Unlock()
	data, firstErr := r.objects.Get(ctx, id.GetNumberedKey(r.clusterID, knownNumber), offset, length)
	var failure error
	if errors.Is(firstErr, store.ErrUnconfirmedMiss) && store.AllowsEarlyMiss(ctx) {
		failure = firstErr
	} else if !isMissing(firstErr) {
		return data, firstErr
	}
	for _, numbers := range listRounds(bases, knownNumber) {
		data, isFound, err := r.probeKeys(ctx, id, numbers, offset, length)
		if isFound {
			return data, nil
		}
		failure = cmp.Or(failure, err)
	}
	if failure == nil && r.checkMiss != nil {
		failure = r.checkMiss(ctx)
	}
	return nil, cmp.Or(failure, firstErr)
}

func isMissing(err error) bool { return errcode.Classify(err) == errcode.NotFound }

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
func (r *Reader) probeKeys(
	ctx context.Context, id pack.ID, numbers []uint64, offset, length int64,
) (data []byte, isFound bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstHit sync.Once
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for _, number := range numbers {
		probes.Go(func() error {
			read, err := r.objects.Get(ctx, id.GetNumberedKey(r.clusterID, number), offset, length)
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
