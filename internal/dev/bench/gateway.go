package bench

import (
	"context"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Gateway measures what the gateways in TINE_ENDPOINT add to each call. The jobs that use a host's socket instead are
// part of the same storm, so both kinds see the same load.
type Gateway struct {
	JobCount int
	// DirectJobCount of the jobs use a socket.
	DirectJobCount int
	Duration       time.Duration
	// Lifetime is how long each job keeps its mount.
	Lifetime time.Duration
}

// gatewayClientCount clients each start at a random gateway, so every gateway gets calls.
const gatewayClientCount = 16

func (s *Gateway) execute(ctx context.Context, r *run) error {
	var remotes []*client.Client
	for range gatewayClientCount {
		remote := client.New(client.Config{Timeout: r.Config.Timeout})
		defer remote.Close()
		if !remote.UsesGateway() {
			return errcode.InvalidArgument.Errorf("set TINE_ENDPOINT, and TINE_TOKEN to a token that may write bench-*")
		}
		if _, err := remote.ListWorkspaces(ctx, &tinev1.ListWorkspacesRequest{PageSize: 1}); err != nil {
			return err
		}
		remotes = append(remotes, remote)
	}
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	oneFile := r.newSelector(source, WorkingSetConfig{FileCount: 1}).DrawWorkingSet(0)
	arrivals := measure.PlanArrivals(r.Seed, s.JobCount, s.Duration, r.Shard)
	r.DeclarePrimarySeries("gateway.fork", "socket.fork")
	r.announcePhase("running %d jobs", len(arrivals))
	err = r.runArrivals(ctx, arrivals, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		job := gatewayJob{run: r, series: "gateway.", client: remotes[arrival.Random>>32%gatewayClientCount]}
		if int(arrival.Random%uint64(s.JobCount)) < s.DirectJobCount {
			job.series = "socket."
			job.client = r.hosts[arrival.Random>>32%uint64(len(r.hosts))].Client
		}
		if mount := job.fork(ctx, source.ref, scheduled); mount != nil {
			r.Record(job.series+"first_read", scheduled, oneFile.ReadSerially(ctx, mount.GetPath()))
			_ = measure.SleepUntil(ctx, scheduled.Add(s.Lifetime)) // The calls below then fail.
			job.finish(ctx, mount)
		}
	})
	if err != nil {
		return err
	}
	return r.RecordCall("no_second_mount", func() error { return r.checkNoMountRemains(ctx) })
}

// gatewayJob makes one job's calls through client, and records them in the series with one prefix.
type gatewayJob struct {
	*run
	series string
	client *client.Client
}

func (j gatewayJob) fork(ctx context.Context, ref string, scheduled time.Time) *tinev1.Mount {
	response, err := j.client.Fork(ctx, &tinev1.ForkRequest{
		Ref: ref, Name: j.generateName(), WorkspaceOptions: &tinev1.WorkspaceOptions{Labels: j.getLabels()},
	})
	j.Record(j.series+"fork", scheduled, err)
	if host := response.GetMount().GetHost(); host != "" {
		j.AddSum("placed."+host, 1)
	}
	return response.GetMount()
}

// finish times a read and a change under both kinds of selector, and unmounts.
func (j gatewayJob) finish(ctx context.Context, mount *tinev1.Mount) {
	selectors := map[string]string{"by_id": mount.GetMountId(), "by_name": mount.GetCheckpoint().GetWorkspace()}
	// The order is random, so neither kind is always the first after the job's sleep.
	for kind, selector := range selectors {
		_ = j.recordCall(ctx, j.series+"status_"+kind, func(ctx context.Context) error {
			status, err := j.client.GetStatus(ctx, &tinev1.GetStatusRequest{Mount: selector})
			if err == nil && status.GetMount().GetMountId() != mount.GetMountId() {
				return newWrongResultError("%q selected mount %q", selector, status.GetMount().GetMountId())
			}
			return err
		})
		_ = j.recordCall(ctx, j.series+"checkpoint_"+kind, func(ctx context.Context) error {
			_, err := j.client.CreateCheckpoint(ctx, &tinev1.CreateCheckpointRequest{Mount: selector})
			return err
		})
	}
	_ = j.recordCall(ctx, j.series+"unmount", func(ctx context.Context) error {
		_, err := j.client.Unmount(ctx, &tinev1.UnmountRequest{Mount: mount.GetMountId()})
		return err
	})
}

// checkNoMountRemains finds a second mount of a job, since each job has removed only the one that it was given.
func (r *run) checkNoMountRemains(ctx context.Context) error {
	for _, h := range r.hosts {
		listing, err := h.ListWorkspaces(ctx, &tinev1.ListWorkspacesRequest{Local: true})
		if err != nil {
			return err
		}
		for _, workspace := range listing.GetWorkspaces() {
			if strings.Contains(workspace.GetName(), r.id) {
				return newWrongResultError("%s still has a mount of %s", h.name, workspace.GetName())
			}
		}
	}
	return nil
}
