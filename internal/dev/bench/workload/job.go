package workload

import (
	"path"
	"slices"
)

// Job is what one job expects of its directory. Its slices are shared and must not be modified.
type Job struct {
	Trace Trace
	// WorkingSet is the files that Trace reads, among which the job then edits.
	WorkingSet FileSet
}

// NewReadingJob returns the job that reads files in order.
func NewReadingJob(files FileSet) Job {
	fileCount, _ := files.Measure()
	trace := make(Trace, 0, fileCount)
	for _, group := range files {
		for _, file := range group {
			trace = append(trace, Access{Read, file})
		}
	}
	return Job{trace, files}
}

// NewReplayingJob returns the job that replays trace. Each directory in which it reads files is one package.
func NewReplayingJob(trace Trace) Job {
	job := Job{Trace: trace}
	indexByDirectory := map[string]int{}
	for _, access := range trace {
		if access.Kind != Read || access.File.Size < 0 {
			continue
		}
		directory := path.Dir(access.File.Path)
		if _, isKnown := indexByDirectory[directory]; !isKnown {
			indexByDirectory[directory] = len(job.WorkingSet)
			job.WorkingSet = append(job.WorkingSet, nil)
		}
		index := indexByDirectory[directory]
		job.WorkingSet[index] = append(job.WorkingSet[index], access.File)
	}
	return job
}

// ReplaceFiles returns the job as it runs in a tree in which the files of changed, by path, have new content.
func (j Job) ReplaceFiles(changed map[string]File) Job {
	result := Job{slices.Clone(j.Trace), make(FileSet, len(j.WorkingSet))}
	for index, access := range j.Trace {
		if file, isChanged := changed[access.File.Path]; isChanged && access.Kind == Read {
			result.Trace[index].File = file
		}
	}
	for groupIndex, group := range j.WorkingSet {
		result.WorkingSet[groupIndex] = slices.Clone(group)
		for index, previous := range group {
			if file, isChanged := changed[previous.Path]; isChanged {
				result.WorkingSet[groupIndex][index] = file
			}
		}
	}
	return result
}
