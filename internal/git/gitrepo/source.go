package gitrepo

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

const defaultBranch = "main"

// source is what an import takes from the repository besides objects. Nothing else of its configuration is read.
type source struct {
	git             runner
	commonDirectory string
	format          gitindex.ObjectFormat
	isShallow       bool
	commit          string
	// revisionRef is the ref that the revision names, if it names one, and headRef the one that HEAD points to.
	revisionRef, headRef string
	// originURL is empty if the source has one that cannot be stored.
	originURL string
}

func inspectSource(ctx context.Context, request Request) (*source, error) {
	revision := cmp.Or(request.Revision, "HEAD")
	if !filepath.IsAbs(request.Repository) || strings.ContainsAny(request.Repository, "\x00\n") {
		return nil, errcode.InvalidArgument.Errorf(
			"expected an absolute path with no line break; to import from a URL, clone it first",
		)
	}
	if strings.HasPrefix(revision, "-") || strings.HasPrefix(revision, "^") || strings.ContainsAny(revision, "\x00\n") {
		return nil, errcode.InvalidArgument.Errorf("revision %q does not name one commit", revision)
	}
	path := filepath.Clean(request.Repository)
	result, err := openSource(ctx, request, path, ".git")
	if errors.Is(err, errcode.NotFound) {
		result, err = openSource(ctx, request, path, ".")
	}
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	query := func(output *string, arguments ...string) {
		group.Go(func() (err error) {
			*output, err = result.git.run(ctx, "", arguments...)
			if isNotFoundStatus(err) {
				return nil
			}
			return err
		})
	}
	query(&result.commit, "rev-parse", "--quiet", "--verify", revision+"^{commit}")
	query(&result.revisionRef, "rev-parse", "--quiet", "--verify", "--symbolic-full-name", revision)
	query(&result.headRef, "symbolic-ref", "--quiet", "HEAD")
	runGit := func(arguments ...string) (string, error) { return result.git.run(ctx, "", arguments...) }
	group.Go(func() (err error) {
		result.originURL, err = gitconfig.ReadOriginURL(runGit)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(result.commit) != 2*result.format.Size {
		return nil, errcode.NotFound.Errorf(
			"revision %q does not name a commit; give a branch, tag or commit ID with --rev", revision,
		)
	}
	result.originURL = chooseOrigin(result.originURL, path)
	result.revisionRef, err = gitconfig.ResolveRemoteBranch(runGit, result.revisionRef)
	return result, err
}

// openSource names gitDirectory, which is relative to path, because git's search could find an enclosing repository.
func openSource(ctx context.Context, request Request, path, gitDirectory string) (*source, error) {
	result := &source{git: runner{
		credential: request.Credential,
		// The ownership check guards against programs named in a repository's configuration,
		// and core.fsmonitor is the only one that these commands start.
		options: []string{
			"-C", path, "--git-dir", gitDirectory, "-c", "safe.directory=*", "-c", "core.fsmonitor=false",
		},
	}}
	return result, result.readLayout(ctx)
}

func (s *source) readLayout(ctx context.Context) error {
	output, err := s.git.run(
		ctx, "", "rev-parse", "--show-object-format", "--is-shallow-repository", "--path-format=absolute",
		"--git-common-dir",
	)
	if errors.Is(err, errcode.FailedPrecondition) {
		return errcode.NotFound.Errorf("expected a bare repository or the top of a worktree: %w", err)
	} else if err != nil {
		return err
	}
	lines := strings.Split(output, "\n")
	index := slices.IndexFunc(gitindex.ObjectFormats, func(format gitindex.ObjectFormat) bool {
		return format.Name == lines[0]
	})
	if len(lines) != 3 || index < 0 {
		return errcode.Unsupported.Errorf(
			"git describes the repository as %q; expected git 2.39 or later, and SHA-1 or SHA-256 objects", output,
		)
	}
	s.format = gitindex.ObjectFormats[index]
	s.isShallow = lines[1] == "true"
	s.commonDirectory = lines[2]
	return nil
}

// chooseBranch returns the branch to check out. A hook usually passes a commit ID, which keeps the previous branch.
func (s *source) chooseBranch(previous string) string {
	return cmp.Or(getBranchName(s.revisionRef), previous, getBranchName(s.headRef), defaultBranch)
}

func getBranchName(ref string) string {
	for _, prefix := range []string{"refs/heads/", "refs/remotes/origin/"} {
		if name, found := strings.CutPrefix(ref, prefix); found && name != "HEAD" {
			return name
		}
	}
	return ""
}
