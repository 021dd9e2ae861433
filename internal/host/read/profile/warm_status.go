package profile

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// A trunk counts as warm while at most one in coldShareDivisor of its accesses is not loaded.
	coldShareDivisor = 16
	// A job that misses evictedMissCount loaded accesses shows that the kernel has evicted them. The view then starts
	// again, at most once in minViewLifetime.
	evictedMissCount = 64
	minViewLifetime  = 2 * recentLifetime
)

// TrunkStatus says how much of a trunk's hot set this host has.
type TrunkStatus struct {
	source      uint64
	Name        string
	AccessCount int
	// LoadedCount is the least over the kernel's caches of Owners. With no owner it is that of the disk cache.
	LoadedCount int
	Owners      []inode.Owner
}

// IsWarm allows for the latest additions, so that it does not change with each of them.
func (s TrunkStatus) IsWarm() bool {
	return (s.AccessCount-s.LoadedCount)*coldShareDivisor <= s.AccessCount
}

func (t *warmedTrunk) getStatus() TrunkStatus {
	status := TrunkStatus{source: t.source, Name: t.head.name, AccessCount: len(t.accesses)}
	status.LoadedCount = status.AccessCount
	for _, v := range t.views {
		status.LoadedCount = min(status.LoadedCount, v.loadedCount)
		if v.owner != nil {
			status.Owners = append(status.Owners, *v.owner)
		}
	}
	return status
}

func (t *warmedTrunk) countLoaded() (count int) {
	for _, v := range t.views {
		count += v.loadedCount
	}
	return count
}

// ListTrunks returns the trunks that this host warms, by name.
func (s *Service) ListTrunks() (listed []TrunkStatus) {
	s.warmer.mutex.Lock()
	defer s.warmer.mutex.Unlock()
	for _, t := range s.warmer.trunks {
		listed = append(listed, t.getStatus())
	}
	slices.SortFunc(listed, func(first, second TrunkStatus) int { return cmp.Compare(first.Name, second.Name) })
	return listed
}

// WaitUntilWarm returns once this host has loaded the hot set and the head that the hints now have for the trunk that
// wrote root, or with the error of ctx. owner is loaded beside the trunk's frequent owners, and may be nil.
// It returns no status for a source that is no trunk. reportProgress is called after each step of its loads.
func (s *Service) WaitUntilWarm(
	ctx context.Context, root tree.Entry, owner *inode.Owner, reportProgress func(),
) ([]TrunkStatus, error) {
	return s.warmer.waitUntilWarm(ctx, residency.GetWorkspace(root), owner, reportProgress)
}

// WaitUntilAllWarm is WaitUntilWarm for each trunk that this host warms.
func (s *Service) WaitUntilAllWarm(ctx context.Context, reportProgress func()) (statuses []TrunkStatus, err error) {
	s.warmer.mutex.Lock()
	err = s.warmer.waitForUpdate(ctx)
	s.warmer.mutex.Unlock()
	listed := s.ListTrunks()
	for index := 0; err == nil && index < len(listed); index++ {
		var warmed []TrunkStatus
		warmed, err = s.warmer.waitUntilWarm(ctx, listed[index].source, nil, reportProgress)
		statuses = append(statuses, warmed...)
	}
	return statuses, err
}

// waitForUpdate returns once the trunks reflect the present hints and uses. It needs w.mutex, as waitForProgress does.
func (w *warmer) waitForUpdate(ctx context.Context) (err error) {
	signal(w.hasUse)
	for previousCount := w.updateCount; err == nil && w.updateCount == previousCount; {
		err = w.waitForProgress(ctx)
	}
	return err
}

func (w *warmer) waitUntilWarm(
	ctx context.Context, source uint64, owner *inode.Owner, reportProgress func(),
) ([]TrunkStatus, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	use := w.getUse(source)
	if owner != nil {
		use.owners = appendOwners([]inode.Owner{*owner}, use.owners)
	}
	use.waiterCount++
	defer func() { use.waiterCount-- }()
	if err := w.waitForUpdate(ctx); err != nil {
		return nil, err
	}
	var goal *warmedTrunk
	var accessCount, reportedCount int
	var headVersion uint64
	for t := w.trunks[source]; t != nil; t = w.trunks[source] {
		if t != goal {
			goal, accessCount, headVersion = t, len(t.accesses), t.headVersion
		}
		isBehind := func(v *view) bool { return v.loadedCount < accessCount || v.headVersion < headVersion }
		if accessCount == 0 || !slices.ContainsFunc(t.views, isBehind) {
			return []TrunkStatus{t.getStatus()}, nil
		}
		if loadedCount := t.countLoaded(); loadedCount != reportedCount {
			reportedCount = loadedCount
			reportProgress()
		}
		if err := w.waitForProgress(ctx); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// waitForProgress needs w.mutex, and releases it meanwhile.
func (w *warmer) waitForProgress(ctx context.Context) error {
	progressed := w.progressed
	w.mutex.Unlock()
	defer w.mutex.Lock()
	select {
	case <-progressed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// findLoaded returns a test for the accesses that a view has loaded for job. It needs w.mutex, as does that test.
func (w *warmer) findLoaded(job Job) (_ *view, isLoaded func(access) bool) {
	t := w.trunks[job.getSource()]
	if t == nil || t.findView(job.Owner) == nil {
		return nil, func(access) bool { return false }
	}
	v := t.findView(job.Owner)
	return v, func(next access) bool {
		index, isHot := t.indexes[next]
		return isHot && index < v.loadedCount
	}
}

// removeLoaded returns the predictions for job that no view has loaded. Once the job has matched a group, it leaves all
// hot accesses to the groups: two loads of one directory would each send their own requests.
func (w *warmer) removeLoaded(job Job, progress *groupProgress, predicted []access) []access {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(progress.takenCounts) > 0 {
		isHot := func(next access) bool { return progress.trunk.findCoveringAccess(next) >= 0 }
		return slices.DeleteFunc(predicted, isHot)
	}
	_, isLoaded := w.findLoaded(job)
	return slices.DeleteFunc(predicted, isLoaded)
}

// countEvicted adds to previousCount those of job's misses that a view had loaded before the job started at startedAt.
// It replaces the view if the sum reaches evictedMissCount.
func (w *warmer) countEvicted(job Job, startedAt time.Time, misses []sizedAccess, previousCount int) (count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	v, isLoaded := w.findLoaded(job)
	if v == nil || v.root.Ref != job.Root.Ref || startedAt.Sub(v.startedAt) < minViewLifetime {
		return previousCount
	}
	count = previousCount
	for _, miss := range misses {
		if isLoaded(miss.access) {
			count++
		}
	}
	if count >= evictedMissCount {
		v.stop()
		v.trunk.views = slices.DeleteFunc(v.trunk.views, func(other *view) bool { return other == v })
		signal(w.hasUse)
	}
	return count
}
