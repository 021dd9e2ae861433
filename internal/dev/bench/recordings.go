package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// drawJobFunc returns the job with an index in the whole schedule. It is a function of the run's seed and that index.
type drawJobFunc func(jobIndex int) workload.Job

// RecordCommand runs a command under strace, and returns its accesses below root up to file number fileCount.
// The command's output goes to output. A command that fails is an error.
func RecordCommand(
	ctx context.Context, root string, fileCount int, arguments []string, output io.Writer,
) (workload.Trace, error) {
	root, err := filepath.Abs(root)
	if err == nil {
		root, err = filepath.EvalSymlinks(root)
	}
	if err != nil {
		return nil, err
	}
	log, err := os.CreateTemp("", "tine-record-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(log.Name()) //nolint:errcheck // It is a temporary file.
	defer log.Close()           //nolint:errcheck // It was only read.
	options := slices.Concat(workload.StraceOptions, []string{"--output", log.Name(), "--"}, arguments)
	command := exec.CommandContext(ctx, "strace", options...)
	command.Stdout = output
	command.Stderr = output
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("run %q under strace: %w", arguments, err)
	}
	return workload.ConvertStraceLog(log, root, fileCount)
}

// loadRecordings returns a function that draws from the recordings in directory by Zipf popularity.
func loadRecordings(directory string, seed uint64, exponent float64) (drawJobFunc, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errcode.InvalidArgument.Errorf("directory %s is empty: fill it with `tine bench record`", directory)
	}
	jobs := make([]workload.Job, len(entries))
	for index, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		trace, err := readFileWith(path, workload.ReadRecording)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		jobs[index] = workload.NewReplayingJob(trace)
	}
	popularity := measure.NewZipf(seed, len(jobs), exponent)
	return func(jobIndex int) workload.Job {
		return jobs[popularity.DrawIndex(rand.NewPCG(seed, uint64(jobIndex)).Uint64())]
	}, nil
}

// newJobSource returns the recorded workload of directory, or the generated one if directory is empty.
func (r *run) newJobSource(s *source, config WorkingSetConfig, directory string) (drawJobFunc, error) {
	if directory != "" {
		return loadRecordings(directory, r.Seed, config.ZipfExponent)
	}
	selector := r.newSelector(s, config)
	return func(jobIndex int) workload.Job {
		return workload.NewReadingJob(selector.DrawWorkingSet(jobIndex))
	}, nil
}
