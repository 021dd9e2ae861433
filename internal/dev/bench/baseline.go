package bench

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

const (
	maxLocalJobCount = 100
	// gitJobTimeout replaces the run's timeout, which a clone of a large tree would always pass.
	gitJobTimeout = time.Hour
)

// measureBaselines runs the storm's first jobs in the local directory and with git. They run one at a time,
// after the storm, from the page cache and with no network: the best case for both.
func (s *Storm) measureBaselines(ctx context.Context, r *run, source *source, drawJob drawJobFunc) error {
	for index := range min(s.JobCount, maxLocalJobCount) {
		trace := drawJob(index).Trace
		if err := r.RecordCall("local.ready", func() error { return trace.Replay(ctx, source.directory) }); err != nil {
			return err
		}
	}
	r.AddRatio("ready.p50", "local.ready.p50")
	if s.GitJobCount == 0 {
		return nil
	}
	r.announcePhase("creating the git repository")
	origin := r.generateScratchPath()
	err := r.RecordCall("git.import", func() error { return r.createRepository(ctx, origin, source, 0) })
	if err != nil {
		return err
	}
	r.announcePhase("running %d jobs each with git clone and git worktree", s.GitJobCount)
	for index := range s.GitJobCount {
		clone := r.generateScratchPath()
		worktree := r.generateScratchPath()
		err := r.runGitJob(ctx, "git_clone.", clone, drawJob(index), uint64(index),
			"clone", "--template", r.getGitTemplatePath(), "--depth", "1", "file://"+origin, clone)
		if err == nil {
			err = r.runGitJob(ctx, "git_worktree.", worktree, drawJob(index), uint64(index),
				"-C", clone, "worktree", "add", "--detach", worktree, "origin/main")
		}
		if err := errors.Join(err, os.RemoveAll(worktree), os.RemoveAll(clone)); err != nil {
			return err
		}
	}
	r.AddRatio("git_clone.ready.p50", "ready.p99")
	r.AddRatio("git_worktree.ready.p50", "ready.p99")
	return nil
}

func (r *run) runGitJob(
	ctx context.Context, prefix, directory string, expected workload.Job, editSeed uint64, forkArguments ...string,
) error {
	ctx, cancel := context.WithTimeout(ctx, gitJobTimeout)
	defer cancel()
	return r.runJob(ctx, job{
		prefixes: []string{prefix},
		editSeed: editSeed,
		fork: func(ctx context.Context) (string, workload.Job, error) {
			return directory, expected, runGit(ctx, "", forkArguments)
		},
		checkpoint: func(ctx context.Context, _ []workload.File) error {
			return runGit(ctx, directory, []string{"add", "--all", "--force"}, []string{"commit", "--message", "Edit"},
				[]string{"push", "origin", "HEAD:refs/heads/" + filepath.Base(directory)})
		},
	}, time.Now())
}

// runGit runs git commands until the first error. Checkouts use every core, and no maintenance outlives a command.
func runGit(ctx context.Context, directory string, commands ...[]string) error {
	for _, arguments := range commands {
		settings := []string{
			"-c", "checkout.workers=0", "-c", "gc.auto=0", "-c", "maintenance.auto=false", "-c", "user.name=bench",
			"-c", "user.email=bench@example.com",
		}
		if _, err := runCommand(ctx, directory, nil, "git", append(settings, arguments...)...); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) getGitTemplatePath() string { return filepath.Join(r.scratchDirectory, "git-template") }

// createRepository creates a packed bare repository whose branch main has the tree and, for a generated tree,
// then the first commitCount commits of its history.
func (r *run) createRepository(ctx context.Context, repository string, source *source, commitCount int) error {
	// A real tree's .gitattributes must not convert its files, which are compared byte for byte.
	attributes := treegen.Change{
		Path:    "info/attributes",
		Mode:    0o644,
		Content: []byte("* -text -ident -filter -working-tree-encoding\n"),
	}
	template := r.getGitTemplatePath()
	if err := errors.Join(os.MkdirAll(filepath.Join(template, "info"), 0o755), attributes.Apply(template)); err != nil {
		return err
	}
	initArguments := []string{"init", "--bare", "--template", template, "--initial-branch", "main", repository}
	if err := runGit(ctx, "", initArguments); err != nil {
		return err
	}
	if source.tree == nil {
		return runGit(ctx, source.directory,
			[]string{"--git-dir", repository, "--work-tree", ".", "add", "--all", "--force"},
			[]string{"--git-dir", repository, "--work-tree", ".", "commit", "--quiet", "--message", "Import"},
			[]string{"--git-dir", repository, "repack", "-a", "-d"})
	}
	reader, writer := io.Pipe()
	defer reader.Close() //nolint:errcheck // Closing a pipe cannot fail. It ends the writer if git has failed.
	go func() { writer.CloseWithError(source.tree.WriteFastImport(writer, "main", commitCount)) }()
	_, err := runCommand(ctx, repository, reader, "git", "fast-import", "--quiet")
	return err
}
