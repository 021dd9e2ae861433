package bench

import (
	"context"
	"errors"
	"os"
)

// Build measures a command, such as a build with its tests, in fresh forks on a warm host and in fresh local copies.
type Build struct {
	// Command is run by sh at the root of the tree, and must succeed.
	Command     string
	RepeatCount int
}

func (s *Build) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, true)
	if err != nil {
		return err
	}
	r.DeclarePrimarySeries("fork.build", "local.build")
	r.AddRatio("fork.build.p50", "local.build.p50")
	// The first round warms the host and the tools, and has its own series.
	for round, suffix := 0, "first_build"; round <= s.RepeatCount; round, suffix = round+1, "build" {
		r.announcePhase("round %d of %d", round, s.RepeatCount)
		localCopy := r.generateScratchPath()
		if _, err := runCommand(ctx, "", nil, "cp", "--archive", source.directory+"/.", localCopy); err != nil {
			return err
		}
		if err := errors.Join(s.runBuild(ctx, r, "local."+suffix, localCopy), os.RemoveAll(localCopy)); err != nil {
			return err
		}
		m, err := r.fork(ctx, source.coldHosts[0], source.ref, nil)
		if err != nil {
			return err
		}
		_ = s.runBuild(ctx, r, "fork."+suffix, m.path) // The report has the error.
		if err := r.discard(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

func (s *Build) runBuild(ctx context.Context, r *run, series, directory string) error {
	return r.recordCall(ctx, series, func(ctx context.Context) error {
		_, err := runCommand(ctx, directory, nil, "sh", "-c", s.Command)
		return err
	})
}
