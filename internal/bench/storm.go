package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/bench/measure"
	"github.com/nuvola-labs/tine/internal/bench/workload"
	"github.com/nuvola-labs/tine/internal/errcode"
)

// shardSettleTime is how long after the last arrival a shard assumes that the other shards' jobs have ended.
const shardSettleTime = 5 * time.Second

// Storm is the main job under open-loop arrivals: fork, read a working set, edit, checkpoint.
type Storm struct {
	// JobCount is the number of arrivals within Duration, over all shards.
	JobCount   int
	Duration   time.Duration
	WorkingSet WorkingSetConfig
	// StayMounted keeps each fork mounted until the end of the run.
	StayMounted bool
	// FaultyHostCount is the number of hosts, at the end of the list, that the run's faults kill or pause.
	// Their jobs go into series of their own.
	FaultyHostCount int
	// GitJobCount is the number of jobs for each git baseline, which needs the tree on this machine.
	GitJobCount int
}

func (s *Storm) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	if s.FaultyHostCount >= len(source.coldHosts) {
		return errcode.InvalidArgument.Errorf("--faulty-hosts is %d, and only %d hosts run jobs", s.FaultyHostCount, len(source.coldHosts))
	}
	if err := s.measureSnapshot(ctx, r, source, ""); err != nil {
		return err
	}
	if source.directory == "" {
		return nil
	}
	return s.measureBaselines(ctx, r, source)
}

// planJobs returns the storm on source.ref, which puts prefix before the names of its series and its checkpoints into log.
func (s *Storm) planJobs(r *run, source *source, prefix string, log *checkpointLog) stream {
	arrivals := measure.PlanArrivals(r.Seed, s.JobCount, s.Duration, r.Shard)
	r.announcePhase("computing the expected content of %d working sets", len(arrivals))
	selector, workingSets := r.newSelector(source, s.WorkingSet), map[int]workload.FileSet{}
	for _, arrival := range arrivals {
		workingSets[arrival.Index] = selector.DrawWorkingSet(arrival.Index)
	}
	hosts, owner := source.coldHosts, r.drawColdOwner()
	r.DeclarePrimarySeries(prefix+"fork", prefix+"ready", prefix+"checkpoint")
	r.AddSum(prefix+"job_host_count", float64(len(hosts)))
	return stream{arrivals, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		j := job{prefix: prefix, workingSet: workingSets[arrival.Index], editSeed: arrival.Random}
		hostIndex := int(arrival.Random % uint64(len(hosts)))
		if hostIndex >= len(hosts)-s.FaultyHostCount {
			j.prefix += "faulty_host."
		}
		s.runJob(ctx, r, j, scheduled, hosts[hostIndex], source.ref, owner, log)
	}}
}

// measureSnapshot runs the storm on source.ref, and puts prefix before the names of its figures.
func (s *Storm) measureSnapshot(ctx context.Context, r *run, source *source, prefix string) error {
	log := &checkpointLog{}
	jobs := s.planJobs(r, source, prefix, log)
	stopCounting := r.startCounting(ctx, prefix)
	r.announcePhase("running %d jobs in %v on %d hosts", len(jobs.arrivals), s.Duration, len(source.coldHosts))
	err := r.runStreams(ctx, jobs)
	// Other shards' jobs fetch through these hosts, and must not meet this shard's read-back.
	if err == nil && r.Shard.Count > 1 {
		err = measure.SleepUntil(ctx, r.Origin.Add(s.Duration+shardSettleTime))
	}
	stopCounting()
	if err == nil && r.Shard.Count > 1 {
		err = measure.SleepUntil(ctx, r.Origin.Add(s.Duration+2*shardSettleTime))
	}
	if err == nil && r.Shard.Index == 0 {
		err = r.measureNeededBytes(ctx, prefix, source.ref, r.newSelector(source, s.WorkingSet).DrawUnion(s.JobCount))
	}
	if err != nil {
		return err
	}
	return r.readBack(ctx, r.hosts[:len(r.hosts)-s.FaultyHostCount], log.checkpoints...)
}

func (s *Storm) runJob(ctx context.Context, r *run, j job, scheduled time.Time, h *host, ref string, owner *tinev1.Owner, log *checkpointLog) {
	var m *mount
	j.fork = func(ctx context.Context) (directory string, err error) {
		if m, err = r.fork(ctx, h, ref, owner); err != nil {
			return "", err
		}
		return m.path, nil
	}
	j.checkpoint = func(ctx context.Context, edited []workload.File) error {
		result, err := m.createCheckpoint(ctx)
		if err == nil {
			log.add(savedCheckpoint{formatRef(result.GetCheckpoint()), h, workload.FileSet{edited}})
		}
		return err
	}
	if r.runJob(ctx, j, scheduled) == nil && !s.StayMounted {
		start := time.Now()
		r.Record(j.prefix+"unmount", start, r.unmount(ctx, m))
	}
}
