package profile

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

const (
	// A hot set has at most maxHotCount accesses, which take about maxHotBytes of the kernel's memory at most.
	maxHotCount = 32768
	maxHotBytes = 192 << 20
	// A full hot set drops the access that was missed longest ago, if that was at least minEvictionAge ago.
	minEvictionAge = time.Hour
	// An access becomes hot once one job in hotShareDivisor has missed it, over a run of consecutive jobs. A host has
	// about eight jobs in a storm, and would load a rarer one mostly for nothing.
	hotShareDivisor = 16
	// The misses that such a run needs grow between these bounds with the jobs, so that chance promotes ever less.
	minThreshold = 3
	maxThreshold = 16
	// maxCountedCount bounds the accesses of one trunk that are not hot yet.
	maxCountedCount = 65536
	// maxAccessHeaderBytes is what a message adds to an access with a path and a size of ordinary length.
	maxAccessHeaderBytes = 5
)

// hotSet decides which accesses of a trunk are hot.
//
// The kernel hides the use of what it has cached, so a hot access is missed again only on a host that lacks it. Time
// alone therefore says nothing, and an access leaves only to make room. One that was still in use soon returns.
type hotSet struct {
	// jobCount counts the jobs that report their misses.
	jobCount int
	counts   map[access]missCount
	// members has the elements of byLastMiss, whose values are *hotAccess, oldest first.
	members                 map[access]*list.Element
	byLastMiss              list.List
	byteCount, encodedBytes int
	addedCount              int
	lastAdded               sizedAccess
}

type missCount struct {
	// count includes no two consecutive misses of one workspace.
	count         int
	lastWorkspace uint64
	// firstJob is the jobCount at the first of the misses.
	firstJob int
}

type hotAccess struct {
	sizedAccess
	// index orders the set as its accesses became hot, which is the common ones first, each job's in their order.
	index      int
	lastMissAt time.Time
	// encodedBytes is its share of the encoded set, at the time that it was added.
	encodedBytes int
}

func newHotSet() *hotSet {
	return &hotSet{counts: map[access]missCount{}, members: map[access]*list.Element{}}
}

// dropOldCounts halves the age of the oldest count.
func (s *hotSet) dropOldCounts() {
	oldest := s.jobCount
	for _, misses := range s.counts {
		oldest = min(oldest, misses.firstJob)
	}
	maps.DeleteFunc(s.counts, func(_ access, misses missCount) bool { return misses.firstJob <= (oldest+s.jobCount)/2 })
}

// getThreshold returns how many jobs must miss an access. A host misses it only once, so a small fleet needs fewer.
func (s *hotSet) getThreshold(hostCount int) int {
	if hostCount == 1 {
		return 1
	}
	threshold := min(max(s.jobCount/hotShareDivisor, minThreshold), maxThreshold)
	return max(min(threshold, hostCount/2), 2)
}

// addMiss reports whether miss has just become hot.
func (s *hotSet) addMiss(miss sizedAccess, workspace uint64, threshold int, now time.Time) bool {
	if element := s.members[miss.access]; element != nil {
		element.Value.(*hotAccess).lastMissAt = now
		s.byLastMiss.MoveToBack(element)
		return false
	}
	for len(s.counts) >= maxCountedCount {
		s.dropOldCounts()
	}
	misses := s.counts[miss.access]
	if misses.count == 0 || s.jobCount-misses.firstJob > threshold*hotShareDivisor {
		misses = missCount{count: 1, lastWorkspace: workspace, firstJob: s.jobCount}
	} else if misses.lastWorkspace != workspace {
		misses.count++
		misses.lastWorkspace = workspace
	}
	s.counts[miss.access] = misses
	// A name that is not in the snapshot may be private, as record.isPublic explains.
	isPrivate := miss.kind == lowerfs.AccessMissing && misses.count < 2
	return misses.count >= threshold && !isPrivate && s.add(miss, now)
}

// add reports whether added was new, and has found room.
func (s *hotSet) add(added sizedAccess, now time.Time) bool {
	if s.members[added.access] != nil {
		return false
	}
	member := &hotAccess{sizedAccess: added, index: s.addedCount, lastMissAt: now}
	member.encodedBytes = maxAccessHeaderBytes + len(added.path) - countSharedBytes(added.path, s.lastAdded.path)
	if added.group != s.lastAdded.group {
		member.encodedBytes += groupMarkerBytes
	}
	for !s.hasRoom(member) {
		oldest := s.byLastMiss.Front()
		if oldest == nil || now.Sub(oldest.Value.(*hotAccess).lastMissAt) < minEvictionAge {
			return false
		}
		evicted := s.byLastMiss.Remove(oldest).(*hotAccess)
		delete(s.members, evicted.access)
		s.byteCount -= int(evicted.kibibytes) << 10
		s.encodedBytes -= evicted.encodedBytes
	}
	delete(s.counts, added.access)
	s.members[added.access] = s.byLastMiss.PushBack(member)
	s.byteCount += int(added.kibibytes) << 10
	s.encodedBytes += member.encodedBytes
	s.addedCount++
	s.lastAdded = added
	return true
}

func (s *hotSet) hasRoom(added *hotAccess) bool {
	fitsMessage := len(s.members) < maxHotCount && s.encodedBytes+added.encodedBytes <= maxListBytes
	return fitsMessage && s.byteCount+int(added.kibibytes)<<10 <= maxHotBytes
}

// listAccesses returns the set in the order in which hosts load it.
func (s *hotSet) listAccesses() []sizedAccess {
	members := make([]*hotAccess, 0, len(s.members))
	for element := s.byLastMiss.Front(); element != nil; element = element.Next() {
		members = append(members, element.Value.(*hotAccess))
	}
	slices.SortFunc(members, func(first, second *hotAccess) int { return first.index - second.index })
	accesses := make([]sizedAccess, len(members))
	for index, member := range members {
		accesses[index] = member.sizedAccess
	}
	return accesses
}
