package profile

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxUnusedCount bounds the files of one job that wait for a use.
	maxUnusedCount = 32768
	// The interval between two checks doubles between these bounds while they find nothing, and the checks then end.
	minCheckInterval = 10 * time.Millisecond
	maxCheckInterval = time.Minute
	// It is also at least checkPauseFactor times as long as the last check has taken.
	checkPauseFactor = 16
)

// population is the files of one directory that the lower filesystem has cached ahead of a job.
type population struct {
	path string
	// hasPages is false if the files have only dentries.
	hasPages bool
	// isWhole means that unused is still most of a small directory.
	isWhole bool
	unused  []*tree.Entry
}

// populations finds out which of the populated files a job uses, about half of them for a build.
//
// The lower filesystem gets no request for them. But each overlay has dentries of its own, which only its job creates,
// and openat2 with RESOLVE_CACHED tells in about 2 µs whether one exists. It cannot tell a stat from a read.
type populations struct {
	pending     []*population
	unusedCount int
	interval    time.Duration
	nextCheckAt time.Time
}

func (p *populations) add(added *population) {
	if len(added.unused) > 0 && p.unusedCount < maxUnusedCount {
		p.pending = append(p.pending, added)
		p.unusedCount += len(added.unused)
		if p.interval > minCheckInterval {
			p.nextCheckAt = time.Now()
		}
		p.interval = minCheckInterval
	}
}

// waitForCheck returns nil if no check is to come.
func (p *populations) waitForCheck() <-chan time.Time {
	if len(p.pending) == 0 {
		return nil
	}
	return time.After(time.Until(p.nextCheckAt))
}

// takeUsed returns the accesses of the files that the job has looked up since the last call, if a check is due.
func (s *Service) takeUsed(job Job, p *populations, isIdle bool) (used []sizedAccess) {
	start := time.Now()
	if len(p.pending) == 0 || (start.Before(p.nextCheckAt) && !isIdle) {
		return nil
	}
	for _, next := range p.pending {
		var found []*tree.Entry
		if job.UseRoot != nil {
			job.UseRoot(func(root int) { found = next.takeLookedUp(root) })
		}
		if len(found) > 0 {
			s.canSeeLookups.Store(true)
		} else if isIdle && !s.canSeeLookups.Load() {
			// The file that has caused a population is part of it, so this kernel hides the dentries.
			found = next.unused
			next.unused = nil
		}
		p.unusedCount -= len(found)
		used = next.appendAccesses(used, found)
	}
	p.interval *= 2
	if len(used) > 0 {
		p.interval = minCheckInterval
	}
	p.pending = slices.DeleteFunc(p.pending, func(next *population) bool { return len(next.unused) == 0 })
	if p.interval > maxCheckInterval {
		*p = populations{}
	}
	p.nextCheckAt = time.Now().Add(max(p.interval, checkPauseFactor*time.Since(start)))
	return used
}

// takeLookedUp removes from p.unused the files that have a dentry in the overlay root, and returns them.
func (p *population) takeLookedUp(root int) (found []*tree.Entry) {
	directory, err := fd.OpenCached(root, cmp.Or(p.path, "."))
	if err != nil {
		return nil
	}
	defer fd.Close(directory)
	p.unused = slices.DeleteFunc(p.unused, func(file *tree.Entry) bool {
		isLookedUp := fd.HasDentry(directory, file.Name)
		if isLookedUp {
			found = append(found, file)
		}
		return isLookedUp
	})
	return found
}

// appendAccesses appends one access if found is all of a whole population, and otherwise one for each file.
func (p *population) appendAccesses(accesses []sizedAccess, found []*tree.Entry) []sizedAccess {
	if len(found) == 0 {
		return accesses
	}
	isWhole := p.isWhole && len(p.unused) == 0
	p.isWhole = false
	var totalBytes uint64
	for _, file := range found {
		hidden, byteCount := p.describeFile(file)
		totalBytes += byteCount
		if !isWhole {
			accesses = appendSized(accesses, hidden, byteCount)
		}
	}
	switch {
	case !isWhole:
		return accesses
	case p.hasPages:
		return appendSized(accesses, access{lowerfs.AccessFiles, p.path}, totalBytes)
	default:
		return appendSized(accesses, access{lowerfs.AccessNames, p.path}, totalBytes)
	}
}

// describeFile returns the access that the population has made for file, and the kernel's memory for that.
func (p *population) describeFile(file *tree.Entry) (_ access, byteCount uint64) {
	path := snapshot.JoinPath(p.path, file.Name)
	if p.hasPages && isStoredWhole(file) {
		return access{lowerfs.AccessRead, path}, inodeBytes + file.Ref.Size
	}
	return access{lowerfs.AccessLookup, path}, inodeBytes
}
