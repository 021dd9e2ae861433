package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// Any workspace may retain a digest, so a fork by digest inherits from the snapshot's author. A checkpoint that repeats
// another workspace's snapshot records that author, with its patterns for the time after its deletion.

// maxAncestorCount bounds the search for the author of a fork that release 0.3.0 or earlier has made.
const maxAncestorCount = 16

// findAuthor returns the present state of the author of checkpoint, which owner has.
func (r *Reader) findAuthor(owner *catalogv1.Workspace, checkpoint *controlv1.Checkpoint) *controlv1.SnapshotAuthor {
	author := proto.CloneOf(checkpoint.GetAuthor())
	workspace := owner
	if author != nil {
		workspace = r.findRecordedAuthor(author, checkpoint.GetDigest())
	} else {
		author = &controlv1.SnapshotAuthor{MountPath: checkpoint.GetMountPath()}
		if checkpoint.GetForkedFrom() != "" {
			workspace = r.findOldestAncestor(owner)
		}
	}
	if workspace != nil {
		author.WorkspaceId = workspace.GetId()
		author.Workspace = workspace.GetName()
		author.ExcludePatterns = r.getDerivedPatterns(workspace, checkpoint)
	}
	return author
}

// findRecordedAuthor returns the workspace of author or, after its deletion, one with its name that has saved digest
// again. Otherwise it returns nil.
func (r *Reader) findRecordedAuthor(author *controlv1.SnapshotAuthor, digest []byte) *catalogv1.Workspace {
	workspace := r.findWorkspace(author.GetWorkspace())
	if workspace == nil || workspace.GetId() == author.GetWorkspaceId() {
		return workspace
	}
	for suffix := range r.scan(newKey(digestTable).addBytes(digest).addNumbers(workspace.GetId())) {
		if r.getCheckpoint(workspace, suffix.getNumber(0)).GetAuthor() == nil {
			return workspace
		}
	}
	return nil
}

// findOldestAncestor follows forked_from for as long as the workspaces exist and have the first snapshot of fork.
func (r *Reader) findOldestAncestor(fork *catalogv1.Workspace) *catalogv1.Workspace {
	for range maxAncestorCount {
		ref, _ := naming.ParseRef(fork.GetForkedFrom())
		parent := r.findWorkspace(ref.Name)
		if parent == nil || parent.GetId() >= fork.GetId() || ref.Sequence == nil {
			break
		}
		fork = parent
		if *ref.Sequence != getStartSequence(parent) {
			break
		}
	}
	return fork
}

// describeAuthor is findAuthor with no name of a workspace that is deleted, or that the grant may not read.
func (r *Reader) describeAuthor(
	owner *catalogv1.Workspace, checkpoint *controlv1.Checkpoint,
) *controlv1.SnapshotAuthor {
	author := r.findAuthor(owner, checkpoint)
	if r.findWorkspace(author.GetWorkspace()).GetId() != author.GetWorkspaceId() ||
		!access.IsAllowed(r.grant, access.Read, author.GetWorkspace()) {
		author.WorkspaceId = 0
		author.Workspace = ""
	}
	return author
}

// findRepeatedAuthor returns the author to record in a new checkpoint of workspace with digest, or nil. A mount repeats
// a snapshot through a label or a restore. An import saves its own source, whatever else has that digest.
func (t *transaction) findRepeatedAuthor(workspace *catalogv1.Workspace, digest []byte) *controlv1.SnapshotAuthor {
	if !t.has(snapshotAuthors) || workspace.GetLease().GetPurpose() == controlv1.Purpose_PURPOSE_IMPORT {
		return nil
	}
	id := t.findByDigest(digest, func(id *controlv1.CheckpointID) bool {
		return id.GetWorkspaceId() == workspace.GetId() ||
			t.isRetained(t.getWorkspace(id.GetWorkspaceId()), id.GetSequence())
	})
	if id == nil {
		return nil
	}
	author := t.findAuthor(t.getWorkspace(id.GetWorkspaceId()), t.getCheckpointByID(id))
	if author.GetWorkspaceId() == workspace.GetId() {
		return nil
	}
	return author
}

// inheritance is what a fork takes from its origin besides the snapshot.
type inheritance struct {
	excludePatterns       []string
	namePrefix, mountPath string
	// author is that of the fork's first checkpoint.
	author *controlv1.SnapshotAuthor
}

// getInheritance returns the inheritance of a fork of ref, which has resolved to origin, a checkpoint of source.
func (t *transaction) getInheritance(
	ref string, source *catalogv1.Workspace, origin *controlv1.Checkpoint,
) inheritance {
	inherited := inheritance{
		excludePatterns: source.GetOptions().GetExcludePatterns(),
		namePrefix:      source.GetName(), mountPath: origin.GetMountPath(),
	}
	if t.has(derivedPatterns) {
		inherited.excludePatterns = t.getDerivedPatterns(source, origin)
	}
	if !t.has(snapshotAuthors) {
		return inherited
	}
	inherited.author = t.findAuthor(source, origin)
	if isDigestRef(ref) {
		inherited.excludePatterns = inherited.author.GetExcludePatterns()
		inherited.namePrefix = naming.GetAuthorName(t.describeAuthor(source, origin))
		inherited.mountPath = inherited.author.GetMountPath()
	}
	return inherited
}

func isDigestRef(text string) bool {
	ref, _ := naming.ParseRef(text)
	return ref.Digest != nil
}
