package bench

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// hintSaveTime is how long after its last job a trunk's hot set is on the servers at the latest, unless it is large.
const hintSaveTime = 4 * time.Second

// chooseStormOwner returns one owner for all shards of a storm, and for all storms on an existing snapshot, as in a
// fleet whose jobs share a uid.
func (r *run) chooseStormOwner() *tinev1.Owner {
	if r.Tree.Ref == "" || os.Geteuid() != 0 {
		return r.drawColdOwner()
	}
	return &tinev1.Owner{Uid: firstUnassignedID, Gid: firstUnassignedID}
}

func (p *stormPlan) getTrunkName() string {
	name, _, _ := strings.Cut(p.source.ref, "@")
	return name
}

// forgetTrunk deletes the hot set that earlier runs have left. A trunk that the run has imported has none.
func (p *stormPlan) forgetTrunk(ctx context.Context) error {
	r := p.run
	if r.Shard.Index > 0 || r.Tree.Ref == "" || strings.HasPrefix(r.Tree.Ref, "sha256:") {
		return nil
	}
	ctx, cancel := r.withTimeout(ctx, time.Now())
	defer cancel()
	if _, err := r.hosts[0].GetHostStatus(ctx, nil); err != nil {
		r.AddNote("a host was down, and could not delete the trunk's hot set: run `tine warm --forget` first")
		return nil
	}
	_, err := r.hosts[0].ForgetTrunk(ctx, &tinev1.ForgetTrunkRequest{Name: p.getTrunkName()})
	if errors.Is(err, errcode.NotFound) {
		return nil // The import is still to come.
	}
	return err
}

// trainTrunk runs other jobs on a moving trunk, whose last commit none of them has forked. With an existing snapshot
// that is left to an earlier run.
func (p *stormPlan) trainTrunk(ctx context.Context) error {
	r := p.run
	if r.Tree.Ref != "" {
		return nil
	}
	streams, writer, err := p.Moving.planWarmUp(ctx, p, p.Moving.WarmUp+max(hintSaveTime, p.Moving.CommitInterval))
	if err != nil {
		return err
	}
	r.announcePhase("running other jobs for %v", p.Moving.WarmUp)
	start := time.Now()
	if err := r.runStreamsFrom(ctx, start, streams...); err != nil {
		return err
	}
	if err := r.unmount(ctx, writer); err != nil {
		return err
	}
	return measure.SleepUntil(ctx, start.Add(p.Moving.WarmUp+hintSaveTime))
}

// waitUntilWarm records the time from startedAt until each job host has loaded the trunk's hot set.
func (p *stormPlan) waitUntilWarm(ctx context.Context, startedAt time.Time) error {
	r := p.run
	return r.controlHosts(ctx, p.source.coldHosts, func(ctx context.Context, index int) error {
		response, err := r.hosts[index].WarmTrunk(ctx, &tinev1.WarmTrunkRequest{Name: p.getTrunkName()})
		r.Record("host_warm", startedAt, err)
		for _, trunk := range response.GetTrunks() {
			r.AddMaximum("hot_access_count", float64(trunk.GetAccessCount()))
		}
		if values, scrapeErr := r.hosts[index].scrapeMetrics(ctx); scrapeErr == nil {
			r.AddSum("host_warm.cpu_seconds", values["process_cpu_seconds_total"])
			r.AddSum("host_warm.fetched_bytes", values.getFetchedBytes())
		}
		return err
	})
}
