package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// maxGeneratedPrefixLength keeps the generated names in a chain of forks from growing.
const maxGeneratedPrefixLength = 40

func (r *Reader) getWorkspaceByName(name string) (workspace *catalogv1.Workspace) {
	r.visit(newKey(nameTable).addStrings(name), func(value []byte) {
		workspace = r.getWorkspace(key(value).getNumber(0))
	})
	return workspace
}

// isAbandoned reports whether the lease of the import that created workspace lapsed before its first checkpoint.
// A lapse touches no workspace, so such a row counts as absent until a later command removes it.
func (r *Reader) isAbandoned(workspace *catalogv1.Workspace) bool {
	return workspace.HeadSequence == nil && r.getHolder(workspace) == nil
}

// findWorkspace returns the workspace that users know by name, or nil.
func (r *Reader) findWorkspace(name string) *catalogv1.Workspace {
	if workspace := r.getWorkspaceByName(name); workspace != nil && !r.isAbandoned(workspace) {
		return workspace
	}
	return nil
}

func (r *Reader) requireWorkspace(name string) (*catalogv1.Workspace, error) {
	workspace := r.findWorkspace(name)
	if workspace == nil {
		return nil, errcode.NotFound.Errorf("workspace %.200q does not exist; `tine list` shows the workspaces", name)
	}
	return workspace, nil
}

func (r *Reader) describeWorkspace(workspace *catalogv1.Workspace) *controlv1.Workspace {
	described := &controlv1.Workspace{
		Id:         workspace.GetId(),
		Name:       workspace.GetName(),
		Epoch:      workspace.GetEpoch(),
		Options:    workspace.GetOptions(),
		CreatedAt:  encodeTime(workspace.GetCreatedAt()),
		UpdatedAt:  encodeTime(workspace.GetUpdatedAt()),
		ForkedFrom: workspace.GetForkedFrom(),
		Restores:   workspace.GetRestores(),
	}
	if workspace.HeadSequence != nil {
		described.Head = r.getCheckpoint(workspace, workspace.GetHeadSequence())
	}
	if host := r.getHolder(workspace); host != nil {
		lease := workspace.GetLease()
		described.Holder = &controlv1.LeaseHolder{
			HostId:   host.GetId(),
			HostName: host.GetName(),
			MountId:  lease.GetMountId(),
			Purpose:  lease.GetPurpose(),
		}
	}
	return described
}

// describeResult returns the present state of the workspace of a recorded call.
func (r *Reader) describeResult(result *catalogv1.Request) *controlv1.Workspace {
	if workspace := r.getWorkspace(result.GetWorkspaceId()); workspace != nil && !workspace.GetIsDeleted() {
		return r.describeWorkspace(workspace)
	}
	return &controlv1.Workspace{
		Id:   result.GetWorkspaceId(),
		Name: result.GetWorkspace(),
		Head: r.restoreCheckpoint(result),
	}
}

func encodeTime(nanoseconds int64) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, nanoseconds))
}

// createWorkspace returns a workspace with no checkpoint, which the caller stores. The name must be free.
func (t *transaction) createWorkspace(name string, options *controlv1.WorkspaceOptions) *catalogv1.Workspace {
	if abandoned := t.getWorkspaceByName(name); abandoned != nil {
		t.markDeleted(abandoned)
	}
	workspace := &catalogv1.Workspace{Id: t.index, Name: name, Options: options, CreatedAt: t.command.GetTime()}
	t.markUpdated(workspace)
	t.putValue(newKey(nameTable).addStrings(name), key(nil).addNumbers(workspace.Id))
	t.scheduleExpiry(workspace, getAgeStart(workspace))
	if t.has(workspaceIndexes) && t.cluster.GetWorkspaceCount() == 0 {
		t.cluster.IsIndexed = true
	}
	t.cluster.WorkspaceCount++
	t.chargeWorkspace(workspace)
	return workspace
}

func (t *transaction) generateName(sourceName string) string {
	name := fmt.Sprintf("%s-%d", sourceName[:min(len(sourceName), maxGeneratedPrefixLength)], t.index)
	for candidate, suffix := name, 1; ; suffix++ {
		if t.findWorkspace(candidate) == nil {
			return candidate
		}
		candidate = fmt.Sprintf("%s.%d", name, suffix)
	}
}

func newNameTakenError(name string) error {
	return errcode.AlreadyExists.Errorf("workspace %q already exists; choose another name, or delete it", name)
}

func (t *transaction) forkWorkspace(request *controlv1.ForkRequest) (*controlv1.ForkResponse, error) {
	c := call{requestID: request.GetRequestId(), kind: "fork", subject: request.GetRef() + " " + request.GetName()}
	c.fingerprint = t.hashArguments(request.GetOptions())
	c.sourceFingerprint = request.GetSourceFingerprint()
	var hint *controlv1.RewriteHint
	result, isReplayed, err := t.executeOnce(c, func() (result *catalogv1.Request, err error) {
		result, hint, err = t.executeFork(request)
		return result, err
	})
	if err != nil {
		return nil, err
	}
	return &controlv1.ForkResponse{Workspace: t.describeResult(result), Replayed: isReplayed, RewriteHint: hint}, nil
}

func (t *transaction) executeFork(request *controlv1.ForkRequest) (*catalogv1.Request, *controlv1.RewriteHint, error) {
	var host *catalogv1.Host
	if request.GetMount() != nil {
		var err error
		host, err = t.checkNewMount(request.GetMount())
		if err := cmp.Or(err, t.checkMountLimit()); err != nil {
			return nil, nil, err
		}
	}
	source, origin, err := t.resolveRef(request.GetRef())
	if err := cmp.Or(err, t.checkIntact(origin, request.GetCopiesStaged()), t.checkNoLossMark(origin)); err != nil {
		return nil, nil, err
	}
	var stagedOrigins []*controlv1.CheckpointID
	if origin.GetIncomplete() {
		stagedOrigins = append(stagedOrigins, contract.GetCheckpointID(origin))
	}
	if err := t.checkStagedSources(nil, stagedOrigins, true); err != nil {
		return nil, nil, err
	}
	options := proto.CloneOf(cmp.Or(request.GetOptions(), &controlv1.WorkspaceOptions{}))
	inherited := t.getInheritance(request.GetRef(), source, origin)
	options.ExcludePatterns = appendPatterns(inherited.excludePatterns, options.GetExcludePatterns())
	if err := limits.CheckOptionCounts(options); err != nil {
		return nil, nil, err
	}
	name := request.GetName()
	if name == "" {
		name = t.generateName(inherited.namePrefix)
	} else if t.findWorkspace(name) != nil {
		return nil, nil, newNameTakenError(name)
	}
	if err := t.checkWorkspaceLimit(options); err != nil {
		return nil, nil, err
	}

	workspace := t.createWorkspace(name, options)
	workspace.ForkedFrom = naming.FormatRef(origin)
	if request.GetName() == "" {
		workspace.HeadSequence = new(uint64(0)) // No earlier workspace had a name with this id in it.
	} else {
		t.startHistory(workspace, 0)
	}
	var hint *controlv1.RewriteHint
	if host != nil {
		t.grantLease(workspace, host, request.GetMount().GetMountId(), controlv1.Purpose_PURPOSE_MOUNT)
		// A narrowed workspace is usually a link in a chain of forks, where the next writer is the fork. A trunk is
		// not.
		if source.GetHasRewriteHint() && source.GetNarrowIndex() != 0 &&
			origin.GetSequence() == source.GetHeadSequence() {
			hint = t.takeRewriteHint(source)
			t.putWorkspace(source)
		}
	}
	checkpoint := &controlv1.Checkpoint{
		Digest:         origin.GetDigest(),
		Root:           origin.GetRoot(),
		GitCommit:      origin.GetGitCommit(),
		ForkedFrom:     workspace.GetForkedFrom(),
		MountPath:      inherited.mountPath,
		Author:         inherited.author,
		CheckoutCommit: origin.GetCheckoutCommit(),
	}
	t.putHead(workspace, checkpoint)
	t.addReference(workspace.GetId(), contract.GetCheckpointID(origin))
	t.addStagedSources(workspace, stagedOrigins, 0)
	describeIncomplete(checkpoint, workspace)
	t.putWorkspace(workspace)
	return &catalogv1.Request{
		WorkspaceId: workspace.GetId(),
		Workspace:   name,
		Checkpoint:  checkpoint,
		MountId:     request.GetMount().GetMountId(),

		SourceFingerprint: request.GetSourceFingerprint(),
	}, hint, nil
}

// maxDerivationDepth covers an advance of a detached import, and ends a cycle of labels.
const maxDerivationDepth = 4

func getDerivedFrom(workspace *catalogv1.Workspace) string {
	return workspace.GetOptions().GetLabels()[naming.DerivedFromLabel]
}

// getDerivedPatterns returns the exclude patterns for a fork of origin, a checkpoint of source. A derived workspace
// also passes on those of the workspace that it names or, if that is gone, of a user's workspace with origin's digest.
// If that checkpoint has recorded an author, the author's patterns count instead.
func (r *Reader) getDerivedPatterns(source *catalogv1.Workspace, origin *controlv1.Checkpoint) []string {
	patterns := source.GetOptions().GetExcludePatterns()
	for depth := 0; getDerivedFrom(source) != "" && depth < maxDerivationDepth; depth++ {
		source = r.findWorkspace(getDerivedFrom(source))
		if source == nil {
			id := r.findByDigest(origin.GetDigest(), func(id *controlv1.CheckpointID) bool {
				workspace := r.getWorkspace(id.GetWorkspaceId())
				return getDerivedFrom(workspace) == "" && !workspace.GetIsDeleted()
			})
			if author := r.getCheckpointByID(id).GetAuthor(); author != nil {
				return appendPatterns(author.GetExcludePatterns(), patterns)
			}
			source = r.getWorkspace(id.GetWorkspaceId())
		}
		patterns = appendPatterns(source.GetOptions().GetExcludePatterns(), patterns)
	}
	return patterns
}

// appendPatterns keeps the last of equal patterns, since that one decides in gitignore syntax.
func appendPatterns(patterns, added []string) []string {
	return append(
		slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool { return slices.Contains(added, pattern) }),
		added...,
	)
}
