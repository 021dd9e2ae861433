package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Git measures `import --git`, and stock git in forks of the result on a warm host.
type Git struct {
	// Repository is an existing one, whose last commits are imported. If it is empty, the run generates one.
	Repository  string
	CommitCount int
	ForkCount   int
	// Program is the git that runs in the forks.
	Program string
}

const (
	gitNewFileName = "tine-bench-file"
	gitNewStatus   = "?? " + gitNewFileName + "\n"
)

func (s *Git) execute(ctx context.Context, r *run) error {
	if r.Tree.Directory != "" || r.Tree.Manifest != "" || r.Tree.Ref != "" {
		return errcode.InvalidArgument.Errorf(
			"this benchmark imports a git repository: replace --tree, --manifest and --ref by --repository",
		)
	}
	r.DeclarePrimarySeries("import", "import_commit", "first_status", "checkpoint", "child_status")
	ref, err := s.importCommits(ctx, r)
	if err != nil {
		return err
	}
	h := r.listNonImportingHosts()[0]
	r.announcePhase("warming %s", h.name)
	// The first fork stays mounted, as on a busy host, so the kernel keeps the snapshot's pages.
	m, err := r.fork(ctx, h, ref, nil)
	if err == nil {
		err = s.recordStatus(ctx, r, "cold_status", m, "")
	}
	for round := 1; round <= s.ForkCount && err == nil; round++ {
		r.announcePhase("fork %d of %d", round, s.ForkCount)
		err = s.measureFork(ctx, r, h, ref)
	}
	return err
}

func (s *Git) importCommits(ctx context.Context, r *run) (ref string, err error) {
	request := &tinev1.ImportRequest{Name: r.generateName(), Path: r.generateScratchPath(), Git: true}
	if s.Repository == "" {
		r.announcePhase("generating the repository")
		err = r.createRepository(ctx, request.GetPath(), r.newGeneratedSource(), s.CommitCount)
	} else {
		request.Path, err = filepath.Abs(s.Repository)
	}
	if err != nil {
		return "", err
	}
	output, err := runCommand(
		ctx, request.GetPath(), nil, "git", "rev-list", "--first-parent", "--max-count", strconv.Itoa(s.CommitCount+1),
		"HEAD",
	)
	if err != nil {
		return "", err
	}
	r.announcePhase("importing")
	series := "import"
	for _, request.Revision = range slices.Backward(strings.Fields(string(output))) {
		stopWatching := r.startWatchingMemory(ctx, r.hosts[0], series+".peak_resident_bytes")
		ref, err = r.importTree(ctx, series, request)
		stopWatching()
		if err != nil {
			return "", err
		}
		series = "import_commit"
	}
	return ref, nil
}

// measureFork commits one new file in a fresh fork, and leaves a second one uncommitted for a fork of its checkpoint.
func (s *Git) measureFork(ctx context.Context, r *run, h *host, ref string) error {
	m, err := r.fork(ctx, h, ref, nil)
	if err != nil {
		return err
	}
	var child *mount
	runGitStep := func(arguments ...string) func() error {
		return func() error {
			return r.recordCall(ctx, arguments[0], func(ctx context.Context) error {
				_, err := runCommand(
					ctx, m.path, nil, s.Program,
					append([]string{"-c", "user.name=bench", "-c", "user.email=bench@example.com"}, arguments...)...,
				)
				return err
			})
		}
	}
	writeFile := func(content string) func() error {
		return func() error { return os.WriteFile(filepath.Join(m.path, gitNewFileName), []byte(content), 0o644) }
	}
	for _, step := range []func() error{
		func() error { return s.recordStatus(ctx, r, "first_status", m, "") },
		func() error { return s.recordStatus(ctx, r, "second_status", m, "") },
		writeFile(m.reference),
		func() error { return s.recordStatus(ctx, r, "edited_status", m, gitNewStatus) },
		runGitStep("add", gitNewFileName),
		runGitStep("commit", "--quiet", "--message", "Add a file"),
		writeFile("uncommitted"),
		func() error {
			return r.recordCall(ctx, "checkpoint", func(ctx context.Context) error {
				result, err := m.createCheckpoint(ctx)
				ref = formatRef(result.GetCheckpoint())
				r.AddMaximum("checkpoint.max_uploaded_bytes", float64(result.GetUploadedBytes()))
				return err
			})
		},
		func() (err error) {
			child, err = r.fork(ctx, h, ref, nil)
			return err
		},
		func() error { return s.recordStatus(ctx, r, "child_status", child, " M "+gitNewFileName+"\n") },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return errors.Join(r.discard(ctx, child), r.discard(ctx, m))
}

var gitCounterPattern = regexp.MustCompile(`"key":"[a-z/]*(sum_lstat|opendir)","value":"(\d+)"`)

// recordStatus times `git status`, and records from git's own trace how many files and directories it examined.
func (s *Git) recordStatus(ctx context.Context, r *run, series string, m *mount, expected string) error {
	tracePath := r.generateScratchPath()
	err := r.recordCall(ctx, series, func(ctx context.Context) error {
		output, err := runCommand(
			ctx, m.path, nil, "env", "GIT_TRACE2_EVENT="+tracePath, "GIT_TRACE2_EVENT_NESTING=10", s.Program, "status",
			"--porcelain",
		)
		if err == nil && string(output) != expected {
			err = newWrongResultError("git status printed %.200q, expected %q", output, expected)
		}
		return err
	})
	if err != nil {
		return err
	}
	trace, err := os.ReadFile(tracePath)
	examinedCount := 0
	for _, match := range gitCounterPattern.FindAllSubmatch(trace, -1) {
		count, _ := strconv.Atoi(string(match[2]))
		examinedCount += count
	}
	r.AddMaximum(series+".max_examined_count", float64(examinedCount))
	return err
}
