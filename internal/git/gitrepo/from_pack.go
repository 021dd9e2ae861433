package gitrepo

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

var fullCommitPattern = lazyregexp.New(`^([0-9a-f]{40}|[0-9a-f]{64})$`)

// Pack is a repository as a remote caller sends it.
type Pack struct {
	// Content has a commit and all that it reaches.
	Content io.Reader
	// OriginURL becomes the remote "origin" of the import, or else SourcePath, by the rule of a local import.
	OriginURL, SourcePath string
	// RevisionRef is the ref that the sender's revision names, and HeadBranch its current branch. Either may be empty.
	RevisionRef, HeadBranch string
}

// CreateFromPack creates request.Repository, as a bare repository with the objects of pack.
// request.Revision must be a commit's full id, which tells the object format.
// An import of the returned revision chooses the branch that one of the sender's repository would.
func CreateFromPack(ctx context.Context, request Request, pack Pack) (revision string, err error) {
	if !fullCommitPattern.MatchString(request.Revision) {
		return "", errcode.InvalidArgument.Errorf("revision %.100q: an upload needs the commit's full id",
			request.Revision)
	}
	format := "sha1"
	if len(request.Revision) == 2*sha256.Size {
		format = "sha256"
	}
	git := runner{
		credential: request.Credential, environment: []string{"GIT_DIR=" + request.Repository},
		reportActivity: request.ReportActivity,
	}
	_, err = git.run(ctx, "", "init", "--bare", "--template=", "--object-format="+format,
		"--initial-branch="+cmp.Or(pack.HeadBranch, defaultBranch))
	if err != nil {
		return "", err
	}
	originURL := cmp.Or(chooseOrigin(pack.OriginURL, cmp.Or(pack.SourcePath, ".")), droppedOrigin)
	if _, err := git.run(ctx, "", "config", "--", "remote.origin.url", originURL); err != nil {
		return "", err
	}
	command := git.newProcess(ctx, "index-pack", "--stdin", "-v", "--check-self-contained-and-connected")
	command.Stdin = pack.Content
	err = command.start()
	if err == nil {
		err = command.Wait()
	}
	if err != nil && ctx.Err() == nil {
		return "", errcode.InvalidArgument.Errorf("the upload is not a complete pack: %s",
			command.wrapError(err).Error())
	}
	if getBranchName(pack.RevisionRef) == "" || ctx.Err() != nil {
		return request.Revision, ctx.Err()
	}
	_, err = git.run(ctx, "", "update-ref", pack.RevisionRef, request.Revision)
	return pack.RevisionRef, err
}
