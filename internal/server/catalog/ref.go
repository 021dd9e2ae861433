package catalog

import (
	"cmp"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// Resolve returns the retained checkpoint that a ref names.
func (r *Reader) Resolve(request *controlv1.ResolveRequest) (*controlv1.ResolveResponse, error) {
	workspace, checkpoint, err := r.resolveRef(request.GetRef())
	if err != nil {
		return nil, r.finish(err)
	}
	response := &controlv1.ResolveResponse{Checkpoint: checkpoint, Workspace: r.describeWorkspace(workspace)}
	if isDigestRef(request.GetRef()) {
		response.Author = r.describeAuthor(workspace, checkpoint)
	}
	return response, r.err
}

func (r *Reader) resolveRef(text string) (*catalogv1.Workspace, *controlv1.Checkpoint, error) {
	ref, err := naming.ParseRef(text)
	if err != nil {
		return nil, nil, err
	}
	if ref.Digest != nil {
		return r.resolveDigest(ref)
	}
	workspace, err := r.requireWorkspace(ref.Name)
	if err != nil {
		return nil, nil, err
	}
	sequence := workspace.GetHeadSequence()
	switch {
	case workspace.HeadSequence == nil:
		err = errcode.NotFound.Errorf(
			"workspace %q has no checkpoint yet, as its first import is running; use --wait", ref.Name,
		)
	case ref.GitCommit != "":
		sequence, err = r.findCommit(workspace, ref.GitCommit)
	case ref.IsStart:
		sequence = getStartSequence(workspace)
	case ref.Sequence != nil:
		sequence = cmp.Or(*ref.Sequence, workspace.GetForkSequence())
	}
	if err == nil && !r.isRetained(workspace, sequence) {
		err = r.newNotRetainedError(workspace, ref, sequence)
	}
	if err != nil {
		return nil, nil, err
	}
	return workspace, r.getCheckpoint(workspace, sequence), nil
}

// findRepair returns the newest retained repair that has digest and is not corrupt, or nil.
func (r *Reader) findRepair(digest []byte) (owner *catalogv1.Workspace, found *controlv1.Checkpoint) {
	for suffix := range r.scan(newKey(repairTable).addBytes(digest)) {
		workspace := r.getWorkspace(suffix.getNumber(0))
		if !r.isVisible(workspace, suffix.getNumber(1)) {
			continue
		}
		repair := r.getCheckpoint(workspace, suffix.getNumber(1))
		isOlder := found != nil && repair.GetCreatedAt().AsTime().Before(found.GetCreatedAt().AsTime())
		if !repair.GetCorrupt() && !isOlder {
			owner = workspace
			found = repair
		}
	}
	return owner, found
}

// resolveDigest prefers a repair, and then the checkpoint of the snapshot's author. A corrupt or incomplete one is the
// last choice.
func (r *Reader) resolveDigest(ref naming.Ref) (owner *catalogv1.Workspace, found *controlv1.Checkpoint, err error) {
	if owner, found := r.findRepair(ref.Digest); found != nil {
		return owner, found, nil
	}
	for suffix := range r.scan(newKey(digestTable).addBytes(ref.Digest)) {
		workspace := r.getWorkspace(suffix.getNumber(0))
		if !r.isVisible(workspace, suffix.getNumber(1)) {
			continue
		}
		owner = workspace
		found = r.getCheckpoint(workspace, suffix.getNumber(1))
		if !found.GetCorrupt() && !found.GetIncomplete() {
			break
		}
	}
	if owner == nil {
		return nil, nil, errcode.NotFound.Errorf("no retained checkpoint has the digest %s", ref)
	}
	if author, original := r.findOriginal(found); original != nil {
		return author, original, nil
	}
	return owner, found, nil
}

// findOriginal returns the intact, visible checkpoint in which the recorded author of repeated has saved that snapshot,
// or nil. No command of a format before snapshotAuthors records an author, so those resolve as they did.
func (r *Reader) findOriginal(repeated *controlv1.Checkpoint) (*catalogv1.Workspace, *controlv1.Checkpoint) {
	if repeated.GetAuthor() == nil {
		return nil, nil
	}
	author := r.getWorkspace(repeated.GetAuthor().GetWorkspaceId())
	for suffix := range r.scan(newKey(digestTable).addBytes(repeated.GetDigest()).addNumbers(author.GetId())) {
		if !r.isVisible(author, suffix.getNumber(0)) {
			continue
		}
		original := r.getCheckpoint(author, suffix.getNumber(0))
		if original.GetAuthor() == nil && !original.GetCorrupt() && !original.GetIncomplete() {
			return author, original
		}
	}
	return nil, nil
}

// findCommit returns the newest retained checkpoint of the one commit that starts with prefix.
func (r *Reader) findCommit(workspace *catalogv1.Workspace, prefix string) (sequence uint64, err error) {
	var commit string
	for suffix := range r.scan(newKey(commitTable, workspace.GetId()).addBytes([]byte(prefix))) {
		commitLength := len(suffix) - numberLength
		candidate := prefix + suffix[:commitLength].getString()
		candidateSequence := suffix[commitLength:].getNumber(0)
		if !r.isRetained(workspace, candidateSequence) {
			continue
		}
		if commit != "" && commit != candidate {
			return 0, errcode.InvalidArgument.Errorf(
				"commit %s of workspace %q is ambiguous between %s and %s; give more digits",
				prefix, workspace.GetName(), commit, candidate,
			)
		}
		commit = candidate
		sequence = candidateSequence
	}
	if commit == "" {
		return 0, errcode.NotFound.Errorf("workspace %q has no checkpoint of git commit %s; import it. "+
			"Only fork, run and advance also find ancestors and detached imports, and can --wait",
			workspace.GetName(), prefix)
	}
	return sequence, nil
}
