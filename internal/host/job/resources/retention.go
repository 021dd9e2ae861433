package resources

import (
	"cmp"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	retainedPrefix = "retained-"
	retentionTime  = 7 * 24 * time.Hour
	// retentionSpaceDivisor limits the retained files to that part of the space that would be free without them.
	retentionSpaceDivisor = 10
	maxRetainedJobCount   = 10_000
)

// retainedJob has the changes of a job that were not all written back. They may be the only copy of a file that the job
// has moved there from its fork or from a shared directory.
type retainedJob struct {
	name    string
	endTime time.Time
	bytes   uint64
}

// retain renames the directory of a runner, at path, so that only expire deletes it.
func (s *stateStore) retain(path string) error {
	saved, err := readDescription(path)
	if err != nil {
		return err
	}
	if err := os.Chtimes(path, time.Time{}, time.Now()); err != nil {
		return err
	}
	return os.Rename(path, filepath.Join(s.directory, retainedPrefix+saved.MountID+"-"+rand.Text()))
}

// expire deletes those of the retained directories names that are too old, or that do not fit beside newer ones.
func (s *stateStore) expire(names []string) {
	var filesystem unix.Statfs_t
	if unix.Statfs(s.directory, &filesystem) != nil {
		return
	}
	var jobs []retainedJob
	for _, name := range names {
		job, isMeasured := s.retained[name]
		if !isMeasured {
			job = measureJob(filepath.Join(s.directory, name))
		}
		jobs = append(jobs, job)
	}
	s.retained = map[string]retainedJob{}
	kept, expired := splitExpired(jobs, filesystem.Bavail*uint64(filesystem.Bsize), time.Now())
	for _, job := range kept {
		s.retained[job.name] = job
	}
	for _, job := range expired {
		s.logger.Info("deleting the retained files of a job", "name", job.name, "bytes", job.bytes)
		s.deleteDirectory(filepath.Join(s.directory, job.name))
	}
}

func splitExpired(jobs []retainedJob, freeBytes uint64, now time.Time) (kept, expired []retainedJob) {
	for _, job := range jobs {
		freeBytes += job.bytes
	}
	remainingBytes := freeBytes / retentionSpaceDivisor
	slices.SortFunc(jobs, func(a, b retainedJob) int {
		return cmp.Or(b.endTime.Compare(a.endTime), cmp.Compare(a.name, b.name))
	})
	for _, job := range jobs {
		fits := job.bytes <= remainingBytes && len(kept) < maxRetainedJobCount
		if fits && now.Sub(job.endTime) < retentionTime {
			kept = append(kept, job)
			remainingBytes -= job.bytes
		} else {
			expired = append(expired, job)
		}
	}
	return kept, expired
}

// measureJob does not count what it cannot read.
func measureJob(path string) retainedJob {
	const blockBytes = 512
	job := retainedJob{name: filepath.Base(path), endTime: time.Now()}
	_ = filepath.Walk(path, func(entryPath string, info fs.FileInfo, _ error) error {
		if info == nil {
			return nil
		}
		if entryPath == path {
			job.endTime = info.ModTime()
		}
		job.bytes += uint64(info.Sys().(*syscall.Stat_t).Blocks) * blockBytes
		return nil
	})
	return job
}
