package mount

import (
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/job/jobpath"
	"github.com/nuvola-labs/tine/internal/host/mount/cover"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// maxConcurrentCoverCount bounds the threads of one new mount. They all contend for the kernel's lock on mounts.
const maxConcurrentCoverCount = 4

// hideFromJobs precedes each attachment of the overlay on target, and endAttach follows it.
//
// A path that every job has masked needs nothing. For any other, while any job has a mount namespace, a placeholder
// goes on target first, and is covered in each such namespace: here for a running job, and by `tine run` for one that
// starts later. The kernel puts the overlay on the placeholder, which in those namespaces is beneath the cover.
// Without a job, the next one starts only after endAttach.
// It needs accessMutex, unless m is new.
func (m *Mount) hideFromJobs(target *os.File) (endAttach func(), err error) {
	failpoint.Pause("mount-before-hiding")
	if m.manager.mounts.jobPaths.IsMasked(m.record.Path) {
		return func() {}, nil
	}
	if m.placeholder == 0 {
		if endAttach, isBegun := m.manager.mounts.jobPaths.BeginAttachWithoutJobs(); isBegun {
			return endAttach, nil
		}
		m.placeholder, err = placeholder.Install(m.record.ID, target)
	}
	if err == nil {
		err = m.coverInJobs()
	}
	if err != nil {
		err = errcode.Unavailable.Errorf("hide %q from the running jobs: %w", m.record.Path, err)
	}
	return func() {}, err
}

// coverInJobs fails only if the daemon lacks a resource. No job can fail the mounts of others.
func (m *Mount) coverInJobs() error {
	coverer := cover.New(m.record.ID, jobpath.HideTimeout)
	var group errgroup.Group
	group.SetLimit(maxConcurrentCoverCount)
	for _, job := range m.manager.mounts.jobPaths.ListJobs() {
		fork := m.manager.mounts.findByID(job.MountID)
		if fork == nil || fork == m || slices.Contains(m.record.CreatorJobIDs, job.MountID) {
			continue
		}
		group.Go(func() error {
			runner := fork.getRunner()
			if runner == nil {
				return nil
			}
			err := coverer.HideFrom(job, *runner)
			if err != nil && !fd.IsExhausted(err) {
				m.manager.Logger.Warn("cannot hide a workspace from a job",
					"path", m.record.Path, "job", fork.getName(), "error", err)
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// listJobs returns the mounts that hold a job path.
func (g *Manager) listJobs() (jobs []*Mount) {
	for _, holder := range g.mounts.jobPaths.ListJobs() {
		if job := g.mounts.findByID(holder.MountID); job != nil {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// listEnclosingJobs returns the mount ids of the jobs that peer belongs to. A runner is a subreaper, so it stays an
// ancestor of every process of its job.
func (g *Manager) listEnclosingJobs(peer caller.Peer) (mountIDs []string, err error) {
	jobs := g.listJobs()
	if len(jobs) == 0 {
		return nil, nil
	}
	ancestors, err := peer.ListAncestors()
	if fd.IsExhausted(err) {
		return nil, errcode.Unavailable.Errorf("list the ancestors of process %d: %w", peer.ProcessID, err)
	}
	for _, job := range jobs {
		if runner := job.getRunner(); runner != nil && slices.Contains(ancestors, *runner) {
			mountIDs = append(mountIDs, job.record.ID)
		}
	}
	return mountIDs, nil
}
