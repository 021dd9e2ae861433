package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// shardSettleTime is how long after the last arrival a shard assumes that the other shards' jobs have ended.
const shardSettleTime = 5 * time.Second

// stormPlan is this shard's part of a Storm on one snapshot.
type stormPlan struct {
	*Storm
	run    *run
	source *source
	// prefix goes before the names of all figures.
	prefix   string
	owner    *tinev1.Owner
	drawJob  drawJobFunc
	arrivals []measure.Arrival
	// jobs holds the job of each arrival, by its index in the whole schedule.
	jobs map[int]workload.Job
	// startOffset is when the arrivals begin on the timeline.
	startOffset time.Duration
	// trunk is nil unless the jobs fork a moving trunk.
	trunk *trunkHistory
	log   *checkpointLog
}

func (s *Storm) newPlan(r *run, source *source, prefix string) (*stormPlan, error) {
	if s.FaultyHostCount >= len(source.coldHosts) {
		return nil, errcode.InvalidArgument.Errorf("--faulty-hosts is %d, and only %d hosts run jobs",
			s.FaultyHostCount, len(source.coldHosts))
	}
	drawJob, err := r.newJobSource(source, s.WorkingSet, s.RecordingDirectory)
	if err != nil {
		return nil, err
	}
	p := &stormPlan{Storm: s, run: r, source: source, prefix: prefix, log: &checkpointLog{}}
	p.owner = r.chooseStormOwner()
	p.setSchedule(drawJob, measure.PlanArrivals(r.Seed, s.JobCount, s.Duration, r.Shard))
	r.DeclarePrimarySeries(prefix+"fork", prefix+"ready", prefix+"checkpoint")
	r.AddSum(prefix+"job_host_count", float64(len(source.coldHosts)))
	return p, nil
}

func (p *stormPlan) setSchedule(drawJob drawJobFunc, arrivals []measure.Arrival) {
	p.run.announcePhase("computing the expected content of %d working sets", len(arrivals))
	p.drawJob = drawJob
	p.arrivals = arrivals
	p.jobs = map[int]workload.Job{}
	for _, arrival := range arrivals {
		p.jobs[arrival.Index] = drawJob(arrival.Index)
	}
}

// planJobs returns the jobs as a stream that begins at startOffset. It is called once.
func (p *stormPlan) planJobs(startOffset time.Duration) stream {
	hosts := p.source.coldHosts
	getHostIndex := func(arrival measure.Arrival) int { return int(arrival.Random % uint64(len(hosts))) }
	p.startOffset = startOffset
	firstJobByHost := map[int]int{}
	for index := len(p.arrivals) - 1; index >= 0; index-- {
		p.arrivals[index].Offset += startOffset
		firstJobByHost[getHostIndex(p.arrivals[index])] = p.arrivals[index].Index
	}
	return stream{p.arrivals, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		hostIndex := getHostIndex(arrival)
		prefix := p.prefix
		if hostIndex >= len(hosts)-p.FaultyHostCount {
			prefix += "faulty_host."
		} else if p.State == StateJoining && hosts[hostIndex].isWiped {
			prefix += "joining_host."
		}
		prefixes := []string{prefix}
		if firstJobByHost[hostIndex] == arrival.Index {
			prefixes = append(prefixes, prefix+"first_job.")
		}
		p.runJob(ctx, hosts[hostIndex], prefixes, arrival, scheduled)
	}}
}

func (p *stormPlan) runJob(
	ctx context.Context, h *host, prefixes []string, arrival measure.Arrival, scheduled time.Time,
) {
	var m *mount
	j := job{prefixes: prefixes, editSeed: arrival.Random, recordsThreadTimes: true}
	j.fork = func(ctx context.Context) (directory string, expected workload.Job, err error) {
		expected = p.jobs[arrival.Index]
		m, err = p.run.fork(ctx, h, p.source.ref, p.owner)
		if err == nil && p.trunk != nil {
			expected, err = p.trunk.updateJob(expected, m.source)
		}
		return m.path, expected, err
	}
	j.checkpoint = func(ctx context.Context, edited []workload.File) error {
		result, err := m.createCheckpoint(ctx)
		if err != nil {
			return err
		}
		p.log.add(savedCheckpoint{formatRef(result.GetCheckpoint()), h, workload.FileSet{edited}})
		return p.run.appendToLedger(result.GetCheckpoint(), edited)
	}
	if p.run.runJob(ctx, j, scheduled) == nil && !p.StayMounted {
		start := time.Now()
		p.run.Record(prefixes[0]+"unmount", start, p.run.unmount(ctx, m))
	}
}

// measureStorm runs streams, which include the plan's jobs, and then reads their checkpoints back.
func (p *stormPlan) measureStorm(ctx context.Context, streams ...stream) error {
	r := p.run
	origin, err := p.waitForOrigin(ctx)
	if err != nil {
		return err
	}
	counting, stopCounting := r.countFromOrigin(ctx, p.prefix)
	counting.arrivals[0].Offset = p.startOffset
	r.announcePhase("running %d jobs in %v on %d hosts", len(p.arrivals), p.Duration, len(p.source.coldHosts))
	err = r.runStreamsFrom(ctx, origin, append(streams, counting)...)
	// Other shards' jobs fetch through these hosts, and must not meet this shard's read-back.
	end := origin.Add(p.startOffset + p.Duration)
	if err == nil && r.Shard.Count > 1 {
		err = measure.SleepUntil(ctx, end.Add(shardSettleTime))
	}
	stopCounting()
	if err == nil && r.Shard.Count > 1 {
		err = measure.SleepUntil(ctx, end.Add(2*shardSettleTime))
	}
	if err == nil && r.Shard.Index == 0 && !p.SkipsNeededBytes && p.trunk == nil {
		err = r.measureNeededBytes(ctx, p.prefix, p.source.ref, p.listNeededFiles())
	}
	if err != nil {
		return err
	}
	return r.readBack(ctx, r.hosts[:len(r.hosts)-p.FaultyHostCount], p.log.checkpoints...)
}

// waitForOrigin returns the start time. If hosts start then, it returns the time at which the last one is ready.
func (p *stormPlan) waitForOrigin(ctx context.Context) (time.Time, error) {
	origin, err := p.run.findStartTime(ctx)
	if err != nil || !p.ControlsHosts() {
		return origin, err
	}
	if err := measure.SleepUntil(ctx, origin); err != nil {
		return origin, err
	}
	err = p.run.startWipedHosts(ctx)
	if err == nil && p.State == StateKnown {
		err = p.waitUntilWarm(ctx, origin)
	}
	return time.Now(), err
}

// listNeededFiles returns the files that the jobs of all shards read.
func (p *stormPlan) listNeededFiles() workload.FileSet {
	if p.RecordingDirectory == "" {
		return p.run.newSelector(p.source, p.WorkingSet).DrawUnion(p.JobCount)
	}
	var files []workload.File
	isListed := map[string]bool{}
	for index := range p.JobCount {
		for _, access := range p.drawJob(index).Trace {
			if access.Kind == workload.Read && !isListed[access.File.Path] {
				isListed[access.File.Path] = true
				files = append(files, access.File)
			}
		}
	}
	return workload.FileSet{files}
}
