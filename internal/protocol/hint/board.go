// Package hint replicates a small map to every host and every server. It tells hosts which trunks exist and what their
// jobs read. Its contents are untrusted: a wrong, stale or missing hint may cost time, and never changes a result.
//
// Each node has a Board. Any host may write any key, and the higher version wins, so replicas converge in whatever
// order they exchange their hints. No node has state that another lacks, and a change of roles needs no handover.
//
//	servers <-- once a second -- root host <-- long poll -- owners <-- long poll -- the other hosts
//	                                 ^-------------- a write, from any host
//
// An exchange is stateless: the caller sends the ids of all its hints, and the reply has the hints that it lacks and
// the ids that the receiver lacks. Only the root calls the servers, so their load does not depend on the number of
// hosts, and neither the leader nor the log has a part.
//
// Lifetimes travel as whole seconds that remain, rounded down. They need no common clock, and an exchange cannot
// prolong one for ever.
package hint

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-labs/tine/api/controlv1"
)

const (
	// MaxValueBytes bounds a value, so that it fits into one peer call.
	MaxValueBytes = 512 << 10
	// MaxLifetime bounds the lifetime of a hint.
	MaxLifetime      = 30 * 24 * time.Hour
	deletionLifetime = time.Hour
	maxKeyLength     = 128
	// Beyond these limits a Board evicts the deleted keys, and then the hints that were written first.
	maxEntryCount = 2048
	maxBoardBytes = 16 << 20
	// maxVersion leaves room for every later write to exceed a version.
	maxVersion = 1 << 63
)

// Entry is one hint. Nobody may modify its Value.
type Entry struct {
	Key   string
	Value []byte
	// Version grows with each write of Key. It is about the time of the write, in Unix nanoseconds.
	Version   uint64
	ExpiresAt time.Time
	id        uint64
}

// Board is one replica of the hints. It is safe for concurrent use.
type Board struct {
	mutex sync.Mutex
	// entries includes the deleted keys, whose Value is empty, and expired ones until the next exchange or write.
	entries   map[string]*Entry
	byteCount int
	// unsentKeys were written here, and have not reached the root.
	unsentKeys map[string]struct{}
	// changed is closed and replaced at each change of entries or isLoaded.
	changed  chan struct{}
	isLoaded bool
}

// NewBoard returns an empty Board.
func NewBoard() *Board {
	return &Board{entries: map[string]*Entry{}, unsentKeys: map[string]struct{}{}, changed: make(chan struct{})}
}

// Put writes key for all nodes, and never blocks. It drops a value above MaxValueBytes. An empty one deletes the key.
// Nobody may modify value afterwards.
func (b *Board) Put(key string, value []byte, lifetime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeExpired()
	version := uint64(time.Now().UnixNano())
	if previous := b.entries[key]; previous != nil {
		version = max(version, previous.Version+1)
	}
	if b.insert(&Entry{Key: key, Value: value, Version: version, ExpiresAt: time.Now().Add(lifetime)}) {
		b.unsentKeys[key] = struct{}{}
		b.signalChange()
	}
}

// Delete removes key from all nodes. One that is cut off for longer than deletionLifetime can bring it back.
func (b *Board) Delete(key string) {
	if entry, exists := b.Get(key); exists {
		b.Put(key, nil, min(time.Until(entry.ExpiresAt)+time.Minute, deletionLifetime))
	}
}

// Get returns the hint with key.
func (b *Board) Get(key string) (_ Entry, exists bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if entry := b.entries[key]; entry != nil && entry.isLive(time.Now()) {
		return *entry, true
	}
	return Entry{}, false
}

// List returns the hints whose keys start with prefix, in the order of their versions.
func (b *Board) List(prefix string) (listed []Entry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	for key, entry := range b.entries {
		if strings.HasPrefix(key, prefix) && entry.isLive(now) {
			listed = append(listed, *entry)
		}
	}
	slices.SortFunc(listed, func(first, second Entry) int { return compareAge(&first, &second) })
	return listed
}

// Watch returns a channel that is closed at the next write of any key, or when IsLoaded becomes true. Call it before
// reading. An expiry is no such event.
func (b *Board) Watch() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.changed
}

// IsLoaded reports whether the Board has received all that the servers had saved when this process started.
func (b *Board) IsLoaded() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isLoaded
}

// WaitUntilLoaded returns once IsLoaded is true, or with the error of ctx.
func (b *Board) WaitUntilLoaded(ctx context.Context) error {
	for changed := b.Watch(); !b.IsLoaded(); changed = b.Watch() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (b *Board) markLoaded() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isLoaded {
		b.isLoaded = true
		b.signalChange()
	}
}

// merge reports whether any of hints was new.
func (b *Board) merge(hints []*controlv1.Hint) (hasChanged bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeExpired()
	for _, received := range hints {
		lifetime := min(time.Duration(received.GetLifetimeSeconds())*time.Second, MaxLifetime)
		isInserted := b.insert(&Entry{
			Key: received.GetKey(), Value: received.GetValue(), Version: received.GetVersion(),
			ExpiresAt: time.Now().Add(lifetime),
		})
		hasChanged = hasChanged || isInserted
	}
	if hasChanged {
		b.signalChange()
	}
	return hasChanged
}

// insert reports whether the Board has kept entry. It needs b.mutex, as do remove, removeExpired and signalChange.
func (b *Board) insert(entry *Entry) bool {
	if !entry.isValid() {
		return false
	}
	if previous := b.entries[entry.Key]; previous != nil {
		if compareAge(entry, previous) <= 0 {
			return false
		}
		b.remove(previous)
	}
	entry.id = xxhash.Sum64(binary.LittleEndian.AppendUint64([]byte(entry.Key), entry.Version))
	b.entries[entry.Key] = entry
	b.byteCount += len(entry.Value)
	for len(b.entries) > maxEntryCount || b.byteCount > maxBoardBytes {
		b.remove(slices.MinFunc(slices.Collect(maps.Values(b.entries)), compareForEviction))
	}
	return b.entries[entry.Key] == entry
}

func (b *Board) remove(entry *Entry) {
	delete(b.entries, entry.Key)
	delete(b.unsentKeys, entry.Key)
	b.byteCount -= len(entry.Value)
}

func (b *Board) removeExpired() {
	now := time.Now()
	for _, entry := range b.entries {
		if !now.Before(entry.ExpiresAt) {
			b.remove(entry)
		}
	}
}

func (b *Board) signalChange() {
	close(b.changed)
	b.changed = make(chan struct{})
}

func compareForEviction(first, second *Entry) int {
	return cmp.Or(cmp.Compare(min(len(first.Value), 1), min(len(second.Value), 1)), compareAge(first, second))
}

func compareAge(first, second *Entry) int {
	if first.Version != second.Version {
		return cmp.Compare(first.Version, second.Version)
	}
	return cmp.Or(cmp.Compare(first.Key, second.Key), bytes.Compare(first.Value, second.Value))
}

func (e *Entry) isValid() bool {
	isBounded := len(e.Key) <= maxKeyLength && len(e.Value) <= MaxValueBytes && e.Version < maxVersion
	return isBounded && time.Now().Before(e.ExpiresAt)
}

func (e *Entry) isLive(now time.Time) bool { return len(e.Value) > 0 && now.Before(e.ExpiresAt) }

func (e *Entry) encode() *controlv1.Hint {
	lifetime := max(time.Until(e.ExpiresAt), 0)
	return &controlv1.Hint{
		Key: e.Key, Version: e.Version, Value: e.Value, LifetimeSeconds: uint32(lifetime / time.Second),
	}
}
