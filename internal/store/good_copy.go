package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// minRoundCount outlasts transient corruption where there is no other endpoint to ask.
const minRoundCount = 3

var errUnconfirmedBytes = errcode.Corrupt.Errorf("no second read has returned the same bytes")

// Endpoint is one of the addresses at which a back end reads the same objects.
type Endpoint interface {
	// GetName returns the configured URL.
	GetName() string
	// IsDown reports whether the endpoint's recent requests have failed.
	IsDown() bool
	// ReportCorruption notes that the endpoint has returned wrong bytes of an intact object.
	ReportCorruption()
}

// Round is one try of FindGoodCopy. All of its data comes from one endpoint, to which a failure is then attributed.
// A back end that has endpoints passes each Get through Allows and RecordReply. It is safe for concurrent use.
type Round struct {
	excluded []Endpoint

	mutex     sync.Mutex
	endpoints []Endpoint
	// source is nil until a back end with endpoints has returned data.
	source  Endpoint
	replies [][]byte
}

type roundKey struct{}

// GetRound returns the round of FindGoodCopy to which ctx belongs, or nil.
func GetRound(ctx context.Context) *Round {
	round, _ := ctx.Value(roundKey{}).(*Round)
	return round
}

// Allows reports whether a Get of the round may go to endpoint. It is true for at least one.
func (r *Round) Allows(endpoint Endpoint) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.source != nil {
		return endpoint == r.source
	}
	return !slices.Contains(r.excluded, endpoint)
}

// RecordReply notes that source, which is one of endpoints, has returned data.
func (r *Round) RecordReply(endpoints []Endpoint, source Endpoint, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endpoints = endpoints
	r.source = source
	r.replies = append(r.replies, data)
}

// roundResult is what a Round has read.
type roundResult struct {
	endpoints []Endpoint
	source    Endpoint
	replies   [][]byte
}

func (r *Round) getResult() roundResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return roundResult{endpoints: r.endpoints, source: r.source, replies: r.replies}
}

func (r roundResult) hasSameBytes(other roundResult) bool {
	return slices.EqualFunc(r.replies, other.replies, bytes.Equal)
}

// failedRounds are the rounds of one FindGoodCopy in which an endpoint returned data that failed its verification.
type failedRounds []roundResult

// listExcluded returns the endpoints that have had their turn. Each is asked once before any is asked again.
func (f failedRounds) listExcluded() (excluded []Endpoint) {
	for _, round := range f {
		excluded = append(excluded, round.source)
		if len(excluded) == len(round.endpoints) {
			excluded = nil
		}
	}
	return excluded
}

// findRepetition reports whether two rounds have read the same bytes, and whether from two endpoints.
func (f failedRounds) findRepetition() (isRepeated, isConfirmed bool) {
	for index, round := range f {
		for _, earlier := range f[:index] {
			if round.hasSameBytes(earlier) {
				isRepeated = true
				isConfirmed = isConfirmed || round.source != earlier.source
			}
		}
	}
	return isRepeated, isConfirmed
}

// provesCorruption reports whether the object itself is corrupt: every endpoint has been asked, and the wrong bytes
// are reproducible. Once two endpoints agree, one that is down is not awaited.
func (f failedRounds) provesCorruption() bool {
	isRepeated, isConfirmed := f.findRepetition()
	for _, endpoint := range f[0].endpoints {
		if slices.ContainsFunc(f, func(round roundResult) bool { return round.source == endpoint }) {
			continue
		}
		if !isConfirmed || !endpoint.IsDown() {
			return false
		}
	}
	return isConfirmed || (isRepeated && len(f) >= minRoundCount)
}

func (f failedRounds) listSourceNames() (names []string) {
	for _, round := range f {
		names = append(names, round.source.GetName())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FindGoodCopy calls read, each time for another endpoint, until it succeeds. read gets the same ranges from the store
// with the context that it is given, bypassing every cache, and returns errcode.Corrupt if their bytes are wrong.
// It must not modify those bytes. An endpoint whose bytes differ from the accepted ones is reported and avoided.
//
// The result is errcode.Corrupt only if the stored object is at fault. It is errcode.Unavailable if an endpoint that
// might have a good copy is down, or if no two replies are equal. Any other error of read is returned at once.
func FindGoodCopy(ctx context.Context, read func(context.Context) error) error {
	return runRounds(ctx, func(ctx context.Context, _ failedRounds) error { return read(ctx) })
}

func runRounds(ctx context.Context, read func(context.Context, failedRounds) error) error {
	var failed failedRounds
	var corruption error
	for count := 1; ; count++ {
		round := &Round{excluded: failed.listExcluded()}
		err := read(context.WithValue(ctx, roundKey{}, round), failed)
		result := round.getResult()
		if err == nil {
			reportCorruptSources(failed, result)
			return nil
		}
		if !errors.Is(err, errcode.Corrupt) {
			if _, isConfirmed := failed.findRepetition(); isConfirmed && ctx.Err() == nil {
				return corruption
			}
			return err
		}
		corruption = err
		if result.source == nil {
			if count >= minRoundCount {
				return err
			}
			continue
		}
		failed = append(failed, result)
		if !errors.Is(err, errUnconfirmedBytes) && failed.provesCorruption() {
			return err
		}
		if len(failed) >= 2*len(result.endpoints)+minRoundCount {
			return errcode.Unavailable.Errorf("the store's endpoints %q return differing bytes (%s); check them and "+
				"the network, and remove a faulty one from store_endpoints", failed.listSourceNames(), err.Error())
		}
	}
}

func reportCorruptSources(failed failedRounds, accepted roundResult) {
	for _, round := range failed {
		if !round.hasSameBytes(accepted) {
			round.source.ReportCorruption()
		}
	}
}

// GetVerified is Get through FindGoodCopy. verify returns errcode.Corrupt for wrong bytes.
func GetVerified(
	ctx context.Context, source Store, key string, offset, length int64, verify func(data []byte) error,
) (data []byte, err error) {
	err = FindGoodCopy(ctx, func(ctx context.Context) (err error) {
		if data, err = source.Get(ctx, key, offset, length); err != nil {
			return err
		}
		return verify(data)
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// GetConfirmed is Get for bytes that have no checksum. Two endpoints must return them, or the only endpoint twice.
// A back end without endpoints is read once.
func GetConfirmed(ctx context.Context, source Store, key string, offset, length int64) (data []byte, err error) {
	err = runRounds(ctx, func(ctx context.Context, failed failedRounds) (err error) {
		if data, err = source.Get(ctx, key, offset, length); err != nil {
			return err
		}
		result := GetRound(ctx).getResult()
		isConfirmation := func(earlier roundResult) bool {
			return result.hasSameBytes(earlier) && (earlier.source != result.source || len(result.endpoints) == 1)
		}
		if result.source == nil || slices.ContainsFunc(failed, isConfirmation) {
			return nil
		}
		return errUnconfirmedBytes
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}
