package peer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

const (
	// A pack stays resident for headLifetime after a fork of a head that has it, and importLifetime after its import.
	headLifetime   = 24 * time.Hour
	importLifetime = time.Hour
	// renewalStep is the least extension of a lifetime that is worth telling the owners.
	renewalStep = 5 * time.Minute
	// Heads that were forked within activeTime have equal priority, so that they do not displace each other in turn.
	activeTime = 30 * time.Minute

	maxResidentCount = 1 << 17
	// An encoded entry is the pack's id, its length, the seconds of its lifetime and its class, little-endian.
	residentEntrySize = 41
	maxPageCount      = transport.MaxPayloadSize / residentEntrySize
)

// packClass orders the packs of a snapshot by how many jobs need each byte. The values are part of the protocol.
type packClass uint8

const (
	classFiles packClass = iota
	classSmallTrees
	classLargeTrees
)

func getPackClass(stream pack.Stream) packClass {
	return map[pack.Stream]packClass{pack.SmallTrees: classSmallTrees, pack.LargeTrees: classLargeTrees}[stream]
}

// packStanding says whether a head still has a pack. It only rises, and the values are part of the protocol.
type packStanding uint8

const (
	standingCurrent packStanding = iota
	// standingObsolete is that of a pack that a later head of its own workspace lacks.
	standingObsolete
	// standingReinstated is that of an obsolete pack that was then listed for some workspace's head.
	standingReinstated

	// The last byte of an encoded entry has the class below standingShift, and the standing from there on.
	standingShift = 4
)

// residentPack says that the owners should keep the first length bytes of a pack until expiresAt.
type residentPack struct {
	id        pack.ID
	length    uint32
	expiresAt time.Time
	class     packClass
	standing  packStanding
	// isDeleted is set once the store has reported the pack missing. It is not sent to peers.
	isDeleted bool
}

func (p residentPack) getDigest() uint64 {
	return uint64(hashPack(uint64(p.length)<<8|uint64(p.encodeFlags()), p.id))
}

func (p residentPack) encodeFlags() byte { return byte(p.standing)<<standingShift | byte(p.class) }

// supersedes reports whether p is longer than other, of a higher class or standing, or renewed by at least renewalStep.
func (p residentPack) supersedes(other residentPack) bool {
	return p.length > other.length || p.class > other.class || p.standing > other.standing ||
		p.expiresAt.After(other.expiresAt.Add(renewalStep))
}

// residentSet is one host's replica of the fleet's list of resident packs. Merging keeps the greater length, class
// and standing and the later expiry, so replicas converge whatever the order of their updates.
// It is safe for concurrent use.
type residentSet struct {
	mutex sync.RWMutex
	packs map[pack.ID]residentPack
	// digest is equal on replicas that list the same packs, lengths, classes and standings.
	digest uint64
	// heads has each workspace of which a pack is resident for longer than an import's.
	heads map[uint64]residentHead
	// largePackAt is when a pack of at least minImportPackBytes was last added.
	largePackAt time.Time
	// changed is closed and replaced by each merge that changes packs.
	changed chan struct{}
}

// residentHead has the time at which this host learned of a workspace's first pack, and the latest expiry of them all.
type residentHead struct{ addedAt, expiresAt time.Time }

// getLifetime returns how long the workspace stays resident without another fork, or 0.
func (h residentHead) getLifetime() time.Duration { return max(time.Until(h.expiresAt), 0) }

func newResidentSet() *residentSet {
	return &residentSet{
		packs: map[pack.ID]residentPack{}, heads: map[uint64]residentHead{}, changed: make(chan struct{}),
	}
}

// watch returns a channel that is closed when a pack is next added or superseded.
func (s *residentSet) watch() <-chan struct{} {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.changed
}

// merge adds packs, and returns those that were new or superseded an entry.
func (s *residentSet) merge(packs []residentPack) (changed []residentPack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range packs {
		existing, exists := s.packs[added.id]
		if added.length == 0 || !added.supersedes(existing) {
			continue
		}
		if exists {
			s.digest ^= existing.getDigest()
		} else if added.length >= minImportPackBytes {
			s.largePackAt = time.Now()
		}
		added.length = max(added.length, existing.length)
		added.class = max(added.class, existing.class)
		added.standing = max(added.standing, existing.standing)
		if existing.expiresAt.After(added.expiresAt) {
			added.expiresAt = existing.expiresAt
		}
		s.packs[added.id] = added
		s.digest ^= added.getDigest()
		head := s.heads[added.id.Workspace]
		if time.Until(added.expiresAt) > max(importLifetime, head.getLifetime()) {
			addedAt := cmp.Or(head.addedAt, time.Now())
			s.heads[added.id.Workspace] = residentHead{addedAt: addedAt, expiresAt: added.expiresAt}
		}
		changed = append(changed, added)
	}
	if len(s.packs) > maxResidentCount {
		s.remove(sortByPriority(s.listLocked())[maxResidentCount*7/8:])
	}
	if len(changed) > 0 {
		close(s.changed)
		s.changed = make(chan struct{})
	}
	return changed
}

// remove needs the mutex.
func (s *residentSet) remove(packs []residentPack) {
	for _, removed := range packs {
		delete(s.packs, removed.id)
		s.digest ^= removed.getDigest()
		if !s.heads[removed.id.Workspace].expiresAt.After(removed.expiresAt) {
			delete(s.heads, removed.id.Workspace)
		}
	}
}

func (s *residentSet) listLocked() []residentPack {
	packs := make([]residentPack, 0, len(s.packs))
	for _, p := range s.packs {
		packs = append(packs, p)
	}
	return packs
}

// list removes the expired packs, and returns the others in no order.
func (s *residentSet) list() []residentPack {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	return slices.DeleteFunc(s.listLocked(), func(p residentPack) bool {
		isExpired := !p.expiresAt.After(now)
		if isExpired {
			s.remove([]residentPack{p})
		}
		return isExpired
	})
}

// listPage returns up to maxPageCount packs, from first on, in the order of their ids.
func (s *residentSet) listPage(first pack.ID) []residentPack {
	packs := slices.DeleteFunc(s.list(), func(p residentPack) bool { return p.id.Compare(first) < 0 })
	slices.SortFunc(packs, func(a, b residentPack) int { return a.id.Compare(b.id) })
	return packs[:min(len(packs), maxPageCount)]
}

// getLength returns 0 for a pack that is not resident.
func (s *residentSet) getLength(id pack.ID) uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.packs[id].length
}

// getHead returns the zero value for a workspace that is not resident.
func (s *residentSet) getHead(workspace uint64) residentHead {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.heads[workspace]
}

func (s *residentSet) getLargePackTime() time.Time {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.largePackAt
}

func (s *residentSet) getDigest() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.digest
}

func (s *residentSet) markDeleted(id pack.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p, exists := s.packs[id]; exists {
		p.isDeleted = true
		s.packs[id] = p
	}
}

// sortByPriority sorts packs in place, first the one to keep longest. All hosts arrive at nearly the same order.
func sortByPriority(packs []residentPack) []residentPack {
	now := time.Now()
	getPriority := func(p residentPack) time.Duration {
		if p.standing == standingObsolete {
			return p.expiresAt.Sub(now) - headLifetime
		}
		return min(p.expiresAt.Sub(now), headLifetime-activeTime)
	}
	slices.SortFunc(packs, func(a, b residentPack) int {
		return cmp.Or(cmp.Compare(getPriority(b), getPriority(a)), a.id.Compare(b.id))
	})
	return packs
}

// encodeResidentPacks sends lifetimes and not times, so that it needs no synchronized clocks.
func encodeResidentPacks(packs []residentPack) []byte {
	encoded := make([]byte, 0, len(packs)*residentEntrySize)
	for _, p := range packs {
		encoded = transport.AppendPackID(encoded, p.id)
		encoded = binary.LittleEndian.AppendUint32(encoded, p.length)
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(max(time.Until(p.expiresAt), 0)/time.Second))
		encoded = append(encoded, p.encodeFlags())
	}
	return encoded
}

func decodeResidentPacks(encoded []byte) ([]residentPack, error) {
	if len(encoded)%residentEntrySize != 0 {
		return nil, fmt.Errorf("a list of resident packs has %d bytes, not a multiple of %d",
			len(encoded), residentEntrySize)
	}
	now := time.Now()
	var packs []residentPack
	for entry := range slices.Chunk(encoded, residentEntrySize) {
		lifetime := time.Duration(binary.LittleEndian.Uint32(entry[36:])) * time.Second
		packs = append(packs, residentPack{
			id: transport.DecodePackID(entry), length: min(binary.LittleEndian.Uint32(entry[32:]), pack.MaxSize),
			expiresAt: now.Add(min(lifetime, headLifetime)),
			class:     min(packClass(entry[40]%(1<<standingShift)), classLargeTrees),
			standing:  min(packStanding(entry[40]>>standingShift), standingReinstated),
		})
	}
	return packs, nil
}
