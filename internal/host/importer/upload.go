package importer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/protocol/archive"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// Upload is an import whose source the caller sends.
type Upload struct {
	// Request has no path, and Options are its converted options.
	Request *tinev1.ImportRequest
	Options *controlv1.WorkspaceOptions
	// Content is a tar archive, or with Request.Git a pack. A pack has no configuration, hook or path of this host.
	Content  io.Reader
	MaxBytes int64
	// These are those of a gitrepo.Pack.
	OriginURL, SourcePath, RevisionRef, HeadBranch string
	// ResolvedSourcePath is SourcePath without symlinks. Both are paths of the caller's machine, and may be empty.
	ResolvedSourcePath string
}

// ImportUpload unpacks an upload into a scratch directory, with the caller's rights, and imports that.
func (i *Importer) ImportUpload(ctx context.Context, c *call.Call, upload Upload) (checkpoint.Outcome, error) {
	if err := limits.CheckName(upload.Request.GetName()); err != nil {
		return checkpoint.Outcome{}, err
	}
	scratchDirectory, err := i.createScratchDirectory()
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	defer i.removeScratchDirectory(scratchDirectory)
	// The source's own mode is part of the snapshot, so its parent keeps other users out.
	parent := filepath.Join(scratchDirectory, "upload")
	upload.Request.Path = filepath.Join(parent, "source")
	var status unix.Statfs_t
	err = errors.Join(os.Mkdir(parent, 0o700), os.Chown(parent, int(c.Identity.UID), int(c.Identity.GID)),
		unix.Statfs(parent, &status))
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	space := &uploadSpace{
		maxBytes: upload.MaxBytes, totalBytes: &i.uploadBytes, maxTotalBytes: int64(status.Bavail) * status.Bsize / 2,
		content: upload.Content,
	}
	defer func() { i.uploadBytes.Add(-space.usedBytes) }()
	if upload.Request.GetGit() {
		pack := gitrepo.Pack{
			Content: space, OriginURL: upload.OriginURL, SourcePath: upload.SourcePath,
			RevisionRef: upload.RevisionRef, HeadBranch: upload.HeadBranch,
		}
		upload.Request.Revision, err = gitrepo.CreateFromPack(ctx, i.newGitRequest(c, upload.Request), pack)
		err = cmp.Or(space.readErr, err) // git reports either as a truncated pack.
	} else {
		err = c.Identity.Do(func() error { return extractUpload(upload, space) })
	}
	if err == nil {
		// A source can fail after its last byte, as tar does for an unreadable file. The caller then aborts the stream.
		_, err = io.Copy(io.Discard, space)
	}
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	callerPaths := slices.DeleteFunc([]string{upload.ResolvedSourcePath, upload.SourcePath}, func(path string) bool {
		return !filepath.IsAbs(path) || path != filepath.Clean(path)
	})
	return i.importSource(ctx, c, upload.Request, upload.Options, slices.Compact(callerPaths), !upload.Request.GetGit())
}

// checkPruning fails if the patterns of request, by which the caller has pruned its archive, may exclude a file that
// the workspace's patterns save. Without a negation they cannot, since importWithLease accepts only a subset.
func checkPruning(request *tinev1.ImportRequest, workspacePatterns []string) error {
	given := exclude.TrimLineEnds(request.GetWorkspaceOptions().GetExclude())
	stored := exclude.TrimLineEnds(workspacePatterns)
	hasNegation := slices.ContainsFunc(stored, func(pattern string) bool { return strings.HasPrefix(pattern, "!") })
	if len(given) == 0 || !hasNegation || slices.Equal(given, stored) {
		return nil
	}
	return errcode.FailedPrecondition.Errorf("workspace %q has a negated exclude pattern, so an upload must give "+
		"none of its patterns, or all in their order: %.1000q", request.GetName(), stored)
}

func extractUpload(upload Upload, space *uploadSpace) error {
	if err := os.Mkdir(upload.Request.GetPath(), 0o755); err != nil {
		return err
	}
	root, err := os.OpenRoot(upload.Request.GetPath())
	if err != nil {
		return err
	}
	return errors.Join(archive.Extract(root, upload.Content, space.reserve), root.Close())
}

// uploadSpace counts the scratch space of one upload, and of all that run on this host.
type uploadSpace struct {
	usedBytes, maxBytes int64
	totalBytes          *atomic.Int64
	// maxTotalBytes is half of the space that was free when this upload began.
	maxTotalBytes int64
	// content and readErr belong to Read.
	content io.Reader
	readErr error
}

func (s *uploadSpace) reserve(byteCount int64) error {
	if byteCount > s.maxBytes-s.usedBytes {
		return errcode.LimitExceeded.Errorf("the upload exceeds this host's limit of %d bytes", s.maxBytes)
	}
	s.usedBytes += byteCount
	if s.totalBytes.Add(byteCount) > s.maxTotalBytes {
		return errcode.NoSpace.Errorf("this host's uploads exceed %d bytes, half of the free space in its TMPDIR",
			s.maxTotalBytes)
	}
	return nil
}

// Read reserves space for what it reads from s.content.
func (s *uploadSpace) Read(buffer []byte) (int, error) {
	count, err := s.content.Read(buffer)
	err = cmp.Or(s.reserve(int64(count)), err)
	if !errors.Is(err, io.EOF) {
		s.readErr = err
	}
	return count, err
}
