package profile

import "slices"

const (
	// A profile is compared with a job's last matchWindow unpredicted misses. It must hold minHitCount of them,
	// and a third of them.
	matchWindow = 64
	minHitCount = 3
	// maxMatchCount bounds the profiles that are loaded for one job.
	maxMatchCount = 8
)

// profile holds the misses of one job that no other profile predicted, in order. A job that resembles an earlier one
// therefore leaves only the difference.
type profile struct {
	key       jobKey
	records   []*record
	positions map[*record]int
	// isConfirmed means that another job matched the profile, and then reached its last quarter.
	isConfirmed bool

	// matches are the profiles that predict this job.
	matches   []*match
	admission admission
	// missCount includes the misses that a match holds.
	missCount int
	// isCounted means that the job is part of its sampler's unconfirmedCount.
	isCounted bool
}

// match is a job's progress through another job's profile. Both counts are positions in that profile.
type match struct {
	profile                 *profile
	reachedCount, sentCount int
	isConfirmed             bool
	// A dry run sends no prediction, so the job misses all that it uses of the profile. hitCount counts those misses.
	isDryRun bool
	hitCount int
}

func (p *profile) hasConfirmedMatch() bool {
	return slices.ContainsFunc(p.matches, func(m *match) bool { return m.profile.isConfirmed && !m.isDryRun })
}

func (p *profile) shouldExclude() bool {
	if p.admission == excluded {
		return true
	}
	return p.admission == provisional && p.missCount >= minJudgedMissCount && !p.hasConfirmedMatch()
}

func (p *profile) getLastQuarterStart() int { return len(p.records) * 3 / 4 }

// isProbe reports whether the access at position is left out of predictions. The kernel hides the use of what was
// loaded, so only a job's miss of a probe shows that the prediction was right.
func (p *profile) isProbe(position int) bool {
	return !p.isConfirmed && (position == p.getLastQuarterStart() || position == len(p.records)-1)
}

// advanceMatches notes the job's progress, and reports whether one of its matches holds missed.
func (p *profile) advanceMatches(missed *record) (isPredicted bool) {
	for _, m := range p.matches {
		if position, isPresent := m.profile.positions[missed]; isPresent {
			m.reachedCount = max(m.reachedCount, position+1)
			m.hitCount++
			isPredicted = true
		}
	}
	return isPredicted
}

// findBestMatch selects the profile that holds most of the job's recent misses, or among equals the longest.
// It returns nil if none holds enough.
func (p *profile) findBestMatch() *match {
	if len(p.matches) == maxMatchCount {
		return nil
	}
	recent := p.records[max(len(p.records)-matchWindow, 0):]
	var best *match
	for _, candidate := range p.listCandidates(recent) {
		hitCount, firstPosition, reachedCount := candidate.countHits(recent)
		// Unrelated jobs share popular directories too, but seldom begin with the same one.
		beginsAlike := firstPosition <= hitCount
		isAhead := reachedCount < len(candidate.records)
		if hitCount < max(minHitCount, len(recent)/3) || !isAhead || (!beginsAlike && !candidate.isConfirmed) {
			continue
		}
		found := &match{profile: candidate, reachedCount: reachedCount, sentCount: firstPosition + hitCount}
		found.hitCount = hitCount
		found.isDryRun = p.admission != admitted && !candidate.isConfirmed
		if best == nil || found.isBetterThan(best) {
			best = found
		}
	}
	return best
}

func (m *match) isBetterThan(other *match) bool {
	if m.isDryRun != other.isDryRun {
		return other.isDryRun
	}
	if m.hitCount != other.hitCount {
		return m.hitCount > other.hitCount
	}
	return len(m.profile.records) > len(other.profile.records)
}

// listCandidates returns the profiles that hold one of the last few of recent, and are not matched yet.
func (p *profile) listCandidates(recent []*record) []*profile {
	var candidates []*profile
	for _, missed := range recent[max(len(recent)-maxCandidateCount, 0):] {
		for _, candidate := range missed.candidates {
			isMatched := slices.ContainsFunc(p.matches, func(m *match) bool { return m.profile == candidate })
			if candidate != p && !isMatched && !slices.Contains(candidates, candidate) {
				candidates = append(candidates, candidate)
			}
		}
	}
	return candidates
}

// countHits returns how many of misses the profile holds, the position of the first, and that after the last.
func (p *profile) countHits(misses []*record) (hitCount, start, end int) {
	start = len(p.records)
	for _, missed := range misses {
		if position, isPresent := p.positions[missed]; isPresent {
			hitCount++
			start = min(start, position)
			end = max(end, position+1)
		}
	}
	return hitCount, start, end
}

// takePredictions returns what the job's matches hold and it has not been sent. A match whose own job still runs grows.
func (p *profile) takePredictions() []access {
	var predicted []access
	for _, m := range p.matches {
		for ; !m.isDryRun && m.sentCount < len(m.profile.records); m.sentCount++ {
			next := m.profile.records[m.sentCount]
			if _, isMissed := p.positions[next]; !isMissed && next.isPublic() && !m.profile.isProbe(m.sentCount) {
				predicted = append(predicted, next.access)
			}
		}
	}
	return predicted
}

// confirmMatches returns the profiles whose last quarter the job has reached since the previous call.
// It returns none unless the job's matches have predicted two thirds of it.
func (p *profile) confirmMatches() []*profile {
	// A profile that was evicted or has shrunk says nothing about the job.
	matches := slices.DeleteFunc(slices.Clone(p.matches), func(m *match) bool {
		return m.reachedCount > len(m.profile.records)
	})
	predictedCount := 0
	for _, m := range matches {
		if m.isDryRun {
			predictedCount += m.hitCount
		} else {
			predictedCount += m.reachedCount
		}
	}
	if predictedCount < 2*len(p.records) {
		return nil
	}
	var confirmed []*profile
	for _, m := range matches {
		if !m.isConfirmed && m.reachedCount > m.profile.getLastQuarterStart() {
			m.isConfirmed = true
			m.profile.isConfirmed = true
			confirmed = append(confirmed, m.profile)
		}
	}
	return confirmed
}
