package profile

import (
	"context"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
)

const (
	// A Coordinator evicts the least recently used profiles beyond these limits.
	maxProfileCount = 4096
	maxProfileBytes = 32 << 20
	// recordBytes estimates the memory of one access of a profile, without its path.
	recordBytes = 192
	// maxCandidateCount bounds the profiles that one access can select.
	maxCandidateCount = 8
	maxSourceCount    = 256
	// A Coordinator takes the misses of maxJobBurst jobs at once, and then of maxJobRate a second. A build has
	// thousands, and the host may have less than one processor.
	maxJobBurst = 48
	maxJobRate  = 12
)

// Coordinator keeps the profiles and learns the hot sets of the workspaces that are assigned to its host. It is safe
// for concurrent use.
type Coordinator struct {
	hotSets  *learner
	jobLimit *rate.Limiter

	mutex     sync.Mutex
	profiles  *simplelru.LRU[jobKey, *profile]
	byteCount int
	records   map[recordKey]*record
	samplers  *simplelru.LRU[uint64, *sampler]
}

type jobKey struct{ source, jobID uint64 }

type recordKey struct {
	source uint64
	access
}

// record is what is known of one access, while a profile holds it.
type record struct {
	recordKey
	profileCount int
	candidates   []*profile
	// firstWorkspace reported the access first. isShared means that another workspace has reported it too.
	firstWorkspace uint64
	isShared       bool
	kibibytes      uint16
}

// isPublic is false for a name that is not in the snapshot and that only one workspace has used, such as that of a file
// which its job created. Such a name never leaves the Coordinator.
func (r *record) isPublic() bool { return r.kind != lowerfs.AccessMissing || r.isShared }

func (r *record) getSize() int { return recordBytes + len(r.path) }

// NewCoordinator returns a Coordinator with no profile, which publishes to hints. Call Run.
func NewCoordinator(hints *hint.Board, getHostCount func() uint64) *Coordinator {
	c := &Coordinator{records: map[recordKey]*record{}, hotSets: newLearner(hints, getHostCount)}
	c.jobLimit = rate.NewLimiter(maxJobRate, maxJobBurst)
	// NewLRU fails only if its size is not positive.
	c.profiles, _ = simplelru.NewLRU(maxProfileCount, c.releaseProfile)
	c.samplers, _ = simplelru.NewLRU[uint64, *sampler](maxSourceCount, nil)
	return c
}

// Run publishes the hot sets until ctx ends.
func (c *Coordinator) Run(ctx context.Context) { c.hotSets.run(ctx) }

// HandleCall returns the reply to a Service's report, or nil if payload is not a report of this version.
func (c *Coordinator) HandleCall(payload []byte) []byte {
	request, err := decodeReport(payload)
	if err != nil {
		return nil
	}
	response := reply{replyHeader: replyHeader{IsExcluded: true}}
	response.IsIgnored = request.IsFirst && !c.jobLimit.Allow()
	if response.IsIgnored {
		request.misses = nil
	} else if !request.IsExcluded {
		var hidden []sizedAccess
		response, hidden = c.handleReport(request)
		request.misses = append(request.misses, hidden...)
	}
	response.IsTrunk = c.hotSets.addReport(request, response.IsIgnored)
	return response.encode()
}

// handleReport also returns the accesses that the job would have missed without its predictions, once it has confirmed
// those. Otherwise nothing that a profile predicts could become hot.
func (c *Coordinator) handleReport(request report) (response reply, hidden []sizedAccess) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := jobKey{request.Source, request.JobID}
	sampler := c.getSampler(request.Source)
	job, isKnown := c.profiles.Get(key)
	if !isKnown {
		if len(request.misses) == 0 {
			return reply{}, nil
		}
		job = &profile{key: key, positions: map[*record]int{}, admission: sampler.admitJob()}
		if job.admission == excluded {
			return reply{replyHeader: replyHeader{IsExcluded: true}}, nil
		}
		c.profiles.Add(key, job)
	}
	c.addMisses(job, request)
	if request.IsIdle {
		hidden = c.confirmMatches(job)
	}
	if len(hidden) > 0 {
		sampler.recordConfirmation()
	} else {
		sampler.judgeJob(job, request.IsIdle)
	}
	if job.shouldExclude() {
		c.profiles.Remove(key)
		response.IsExcluded = true
	} else if !request.IsIdle {
		response.predicted = job.takePredictions()
	}
	for c.byteCount > maxProfileBytes {
		c.profiles.RemoveOldest()
	}
	return response, hidden
}

// confirmMatches returns the accesses of the profiles that job has confirmed since the previous call.
func (c *Coordinator) confirmMatches(job *profile) (accesses []sizedAccess) {
	for _, confirmed := range job.confirmMatches() {
		c.profiles.Get(confirmed.key) // This delays its eviction.
		for _, held := range confirmed.records {
			if held.isPublic() {
				accesses = append(accesses, sizedAccess{access: held.access, kibibytes: held.kibibytes})
			}
		}
	}
	return accesses
}

func (c *Coordinator) getSampler(source uint64) *sampler {
	found, isKnown := c.samplers.Get(source)
	if !isKnown {
		found = &sampler{}
		c.samplers.Add(source, found)
	}
	return found
}

// addMisses adds the unpredicted misses of request to the job's profile, and looks for a profile that holds them.
func (c *Coordinator) addMisses(job *profile, request report) {
	job.missCount += len(request.misses)
	previousCount := len(job.records)
	for _, miss := range request.misses {
		missed := c.records[recordKey{request.Source, miss.access}]
		if missed == nil {
			missed = &record{recordKey: recordKey{request.Source, miss.access}, firstWorkspace: request.Workspace}
		}
		missed.kibibytes = miss.kibibytes
		missed.isShared = missed.isShared || missed.firstWorkspace != request.Workspace
		if !job.advanceMatches(missed) {
			c.appendRecord(job, missed)
		}
	}
	if len(job.records) > previousCount {
		c.addBestMatch(job)
	}
}

func (c *Coordinator) appendRecord(job *profile, missed *record) {
	if _, isPresent := job.positions[missed]; isPresent || len(job.records) == maxListLength {
		return
	}
	job.positions[missed] = len(job.records)
	job.records = append(job.records, missed)
	c.records[missed.recordKey] = missed
	c.byteCount += missed.getSize()
	missed.profileCount++
	if len(missed.candidates) == maxCandidateCount {
		// The older half stays, because in a storm those jobs are furthest ahead.
		missed.candidates = slices.Delete(missed.candidates, maxCandidateCount/2, maxCandidateCount/2+1)
	}
	missed.candidates = append(missed.candidates, job)
}

// addBestMatch also removes from the job's profile what the match holds.
func (c *Coordinator) addBestMatch(job *profile) {
	best := job.findBestMatch()
	if best == nil {
		return
	}
	job.matches = append(job.matches, best)
	records := job.records
	job.records = nil
	clear(job.positions)
	for _, held := range records {
		if _, isPredicted := best.profile.positions[held]; isPredicted {
			c.releaseRecord(job, held)
		} else {
			job.positions[held] = len(job.records)
			job.records = append(job.records, held)
		}
	}
}

func (c *Coordinator) releaseRecord(owner *profile, held *record) {
	c.byteCount -= held.getSize()
	held.candidates = slices.DeleteFunc(held.candidates, func(p *profile) bool { return p == owner })
	held.profileCount--
	if held.profileCount == 0 {
		delete(c.records, held.recordKey)
	}
}

// releaseProfile empties an evicted profile, to which the matches of other jobs may still point.
func (c *Coordinator) releaseProfile(_ jobKey, evicted *profile) {
	for _, held := range evicted.records {
		c.releaseRecord(evicted, held)
	}
	*evicted = profile{}
}
