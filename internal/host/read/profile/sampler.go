package profile

const (
	// After maxUnconfirmedCount jobs in a row that confirm no profile, one job in sampleInterval is recorded.
	maxUnconfirmedCount = 32
	sampleInterval      = 16
	// minJudgedMissCount is the number of misses by which a job has shown whether a profile predicts it.
	minJudgedMissCount = 16
	// A job with maxUnpredictedCount unpredicted misses counts as unconfirmed before it ends. Otherwise a storm of slow
	// jobs would be admitted whole.
	maxUnpredictedCount = 64
)

// admission says how much work a job's reports may cause.
type admission uint8

const (
	// admitted jobs are recorded, and load every profile that they match.
	admitted admission = iota
	// sampled jobs are recorded, and load only confirmed profiles. They can confirm the others.
	sampled
	// provisional jobs are treated as sampled if they match a confirmed profile within minJudgedMissCount misses,
	// and are excluded otherwise.
	provisional
	// excluded jobs send no further report.
	excluded
)

// sampler limits the cost of profiles for a workspace whose forks do not repeat. The zero value admits every job.
type sampler struct {
	// unconfirmedCount counts the jobs since the last confirmation that no confirmed profile predicted.
	unconfirmedCount int
	// limitedCount counts the jobs that were not admitted.
	limitedCount    int
	hasConfirmation bool
}

func (s *sampler) admitJob() admission {
	if s.unconfirmedCount < maxUnconfirmedCount {
		return admitted
	}
	s.limitedCount++
	switch {
	case s.limitedCount%sampleInterval == 0:
		return sampled
	case s.hasConfirmation:
		return provisional
	}
	return excluded
}

func (s *sampler) recordConfirmation() {
	s.unconfirmedCount = 0
	s.hasConfirmation = true
}

// judgeJob counts job once it has shown that no confirmed profile predicts it. If sampling has begun since the job was
// admitted, it applies to the job too.
func (s *sampler) judgeJob(job *profile, isIdle bool) {
	isUnpredicted := len(job.records) >= maxUnpredictedCount || (isIdle && job.missCount >= minJudgedMissCount)
	if job.isCounted || !isUnpredicted || job.hasConfirmedMatch() {
		return
	}
	if job.admission == admitted && !isIdle {
		job.admission = s.admitJob()
	}
	job.isCounted = true
	s.unconfirmedCount++
}
