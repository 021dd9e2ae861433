package hint

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
)

const (
	// MaxMessageBytes bounds a request and a response.
	MaxMessageBytes = 1 << 20
	// maxBatchBytes bounds the hints of a message, and leaves room for the ids of a full Board.
	maxBatchBytes = MaxMessageBytes - 64<<10
	// entryOverheadBytes bounds the encoding of a hint without its value.
	entryOverheadBytes = maxKeyLength + 32
	// maxWaitTime is how long a reply waits for a difference.
	maxWaitTime = 10 * time.Second
)

// Request starts an exchange.
type Request = controlv1.ExchangeHintsRequest

// Response ends an exchange.
type Response = controlv1.ExchangeHintsResponse

// ExchangeFunc passes a request to the Exchange of another node's Board.
type ExchangeFunc func(context.Context, *Request) (*Response, error)

// Exchange serves another node's request. It blocks for up to maxWaitTime if the request's mode says so.
func (b *Board) Exchange(ctx context.Context, request *Request) *Response {
	b.merge(request.GetHints())
	if request.GetMode() == controlv1.ExchangeHintsRequest_MODE_UNSPECIFIED {
		return &Response{}
	}
	timeout := time.After(maxWaitTime)
	for {
		changed := b.Watch()
		response := b.compare(request.GetKnownIds())
		if isDue(request, response) {
			return response
		}
		select {
		case <-changed:
		case <-timeout:
			return response
		case <-ctx.Done():
			return response
		}
	}
}

func isDue(request *Request, response *Response) bool {
	if len(response.GetHints()) > 0 || (response.GetIsLoaded() && !request.GetIsLoaded()) {
		return true
	}
	if request.GetMode() == controlv1.ExchangeHintsRequest_MODE_WAIT_FOR_DIFFERENCE {
		return len(response.GetMissingIds()) > 0
	}
	return request.GetMode() != controlv1.ExchangeHintsRequest_MODE_WAIT_FOR_HINTS
}

func (b *Board) compare(knownIDs []uint64) *Response {
	missingIDs := collectSet(knownIDs[:min(len(knownIDs), maxEntryCount)])
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeExpired()
	hints, isComplete := b.encodeBatch(func(entry *Entry) bool {
		_, isKnown := missingIDs[entry.id]
		return !isKnown
	})
	for _, entry := range b.entries {
		delete(missingIDs, entry.id)
	}
	return &Response{
		Hints: hints, MissingIds: slices.Collect(maps.Keys(missingIDs)), IsLoaded: b.isLoaded && isComplete,
	}
}

func collectSet(ids []uint64) map[uint64]struct{} {
	set := make(map[uint64]struct{}, len(ids))
	for _, id := range ids {
		set[id] = struct{}{}
	}
	return set
}

// encodeBatch returns the newest selected entries that fit into a message. It needs b.mutex.
func (b *Board) encodeBatch(isSelected func(*Entry) bool) (hints []*controlv1.Hint, isComplete bool) {
	var selected []*Entry
	for _, entry := range b.entries {
		if isSelected(entry) && time.Until(entry.ExpiresAt) > time.Second {
			selected = append(selected, entry)
		}
	}
	slices.SortFunc(selected, compareAge)
	byteCount := 0
	for _, entry := range slices.Backward(selected) {
		byteCount += len(entry.Value) + entryOverheadBytes
		if byteCount > maxBatchBytes {
			return hints, false
		}
		hints = append(hints, entry.encode())
	}
	return hints, true
}

// newRequest returns a request that compares all hints, and carries those of missingIDs.
func (b *Board) newRequest(mode controlv1.ExchangeHintsRequest_Mode, missingIDs []uint64) *Request {
	missing := collectSet(missingIDs)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeExpired()
	request := &Request{Mode: mode, IsLoaded: b.isLoaded}
	for _, entry := range b.entries {
		request.KnownIds = append(request.KnownIds, entry.id)
	}
	request.Hints, _ = b.encodeBatch(func(entry *Entry) bool {
		_, isMissing := missing[entry.id]
		return isMissing
	})
	return request
}

// listUnsent returns a batch of the writes that markSent has not been called with.
func (b *Board) listUnsent() []*controlv1.Hint {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.unsentKeys) == 0 {
		return nil
	}
	hints, _ := b.encodeBatch(func(entry *Entry) bool {
		_, isUnsent := b.unsentKeys[entry.Key]
		return isUnsent
	})
	return hints
}

func (b *Board) markSent(hints []*controlv1.Hint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, sent := range hints {
		if entry := b.entries[sent.GetKey()]; entry != nil && entry.Version == sent.GetVersion() {
			delete(b.unsentKeys, sent.GetKey())
		}
	}
}
