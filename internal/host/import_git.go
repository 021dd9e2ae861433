package host

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/gitrepo"
)

func (d *daemon) importCommit(ctx context.Context, p *publication, request *tinev1.ImportRequest) (outcome, error) {
	head, err := decodeRoot(p.attempt.Head)
	if err != nil {
		return outcome{}, err
	}
	gitRequest := gitrepo.Request{
		Repository: request.GetPath(), Revision: request.GetRevision(), Force: request.GetForce(),
		Head: head, HeadCommit: p.attempt.Head.GetGitCommit(), Reader: d.reader,
	}
	if identity := getCall(ctx).identity; !identity.IsRoot() {
		gitRequest.Credential = identity.GetCredential()
	}
	prepared, err := gitrepo.Prepare(ctx, gitRequest)
	if err != nil {
		return outcome{}, err
	}
	defer func() { _ = prepared.Close() }()
	if prepared.IsNoOp {
		return outcome{checkpoint: p.attempt.Head}, nil
	}
	p.changes, p.gitCommit = prepared.Changes, prepared.Commit
	return d.publish(ctx, p)
}
