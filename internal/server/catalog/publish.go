package catalog

import (
	"cmp"
	"strconv"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func (t *transaction) publishCheckpoint(request *controlv1.PublishRequest) (*controlv1.PublishResponse, error) {
	workspace := t.getWorkspace(request.GetWorkspaceId())
	var hint *controlv1.RewriteHint
	c := call{
		requestID: request.GetRequestId(),
		kind:      publishKind,
		subject:   strconv.FormatUint(request.GetWorkspaceId(), 10),
	}
	c.fingerprint = request.GetFingerprint()
	c.isMountStep = true
	result, isReplayed, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		mount, err := t.checkPublication(workspace, request)
		if err != nil {
			return nil, err
		}
		hint = t.takeRewriteHint(workspace)
		return t.appendCheckpoint(workspace, mount, request), nil
	})
	if err != nil {
		return nil, err
	}
	return &controlv1.PublishResponse{
		Checkpoint:    t.restoreCheckpoint(result),
		Replayed:      isReplayed,
		MountId:       result.GetMountId(),
		Attempt:       result.GetAttempt(),
		UploadedBytes: result.GetUploadedBytes(),
		Options:       workspace.GetOptions(),
		RewriteHint:   hint,
	}, nil
}

// checkPublication returns the mount of request, if that may publish to workspace, which may be nil.
func (t *transaction) checkPublication(
	workspace *catalogv1.Workspace, request *controlv1.PublishRequest,
) (*catalogv1.Mount, error) {
	if _, err := t.checkSession(request.GetMount(), t.command.GetCaller()); err != nil {
		return nil, err
	}
	mount := t.getMount(request.GetMount().GetHostId(), request.GetMount().GetMountId())
	if mount == nil || workspace == nil || workspace.GetIsDeleted() {
		return nil, newLostLeaseError(mount)
	}
	err := cmp.Or(checkWriter(workspace, mount, request), checkPacks(request), t.checkSources(mount, request))
	if err != nil {
		return nil, err
	}
	if err := t.checkStaging(workspace, request); err != nil {
		return nil, err
	}
	return mount, t.checkRepair(workspace, mount, request)
}

// checkWriter keeps the history linear. It runs in the command that moves the head, so no takeover can
// intervene.
func checkWriter(workspace *catalogv1.Workspace, mount *catalogv1.Mount, request *controlv1.PublishRequest) error {
	switch lease := workspace.GetLease(); {
	case failpoint.Enabled("skip-epoch-check"):
	case lease.GetHostId() != mount.GetHostId() || lease.GetMountId() != mount.GetId():
		return newLostLeaseError(mount)
	case request.GetEpoch() != workspace.GetEpoch():
		return errcode.Fenced.Errorf(
			"workspace %q: epoch %d is stale, the current epoch is %d",
			workspace.GetName(), request.GetEpoch(), workspace.GetEpoch(),
		)
	}
	if request.GetParentSequence() != workspace.GetHeadSequence() {
		return errcode.FailedPrecondition.Errorf("workspace %q: parent %d is not the head, %d",
			workspace.GetName(), request.GetParentSequence(), workspace.GetHeadSequence())
	}
	if request.GetAttempt() <= mount.GetClosedAttempt() {
		return errcode.FailedPrecondition.Errorf("workspace %q: attempt %d is closed, as attempt %d has published",
			workspace.GetName(), request.GetAttempt(), mount.GetClosedAttempt())
	}
	return nil
}

// checkPacks rejects a pack of another attempt, which the collector may have deleted as an orphan.
func checkPacks(request *controlv1.PublishRequest) error {
	nonces := make(map[uint64]bool, len(request.GetPacks()))
	for _, added := range request.GetPacks() {
		id := contract.DecodePackID(added.GetId())
		isOwn := id.Workspace == request.GetWorkspaceId() && id.Epoch == request.GetEpoch() &&
			id.Attempt == request.GetAttempt()
		if (!isOwn || nonces[id.Nonce]) && !failpoint.Enabled("skip-pack-check") {
			return errcode.FailedPrecondition.Errorf(
				"pack %s is listed twice, or is not of workspace %d, epoch %d and attempt %d",
				id, request.GetWorkspaceId(), request.GetEpoch(), request.GetAttempt(),
			)
		}
		nonces[id.Nonce] = true
	}
	return nil
}

// checkSources rejects a source whose objects the collector may have found unreachable.
func (r *Reader) checkSources(mount *catalogv1.Mount, request *controlv1.PublishRequest) error {
	if failpoint.Enabled("skip-source-check") {
		return nil
	}
	for _, source := range request.GetSources() {
		if !hasPin(mount, source) && !r.isRetainedOrPinned(source) {
			return errcode.SourceGone.Errorf("source checkpoint %d of workspace id %d is neither retained nor pinned",
				source.GetSequence(), source.GetWorkspaceId())
		}
		// After a restore by release 0.1.0, a lost checkpoint's sequence may have been used again, even by a pin.
		if r.cluster.GetFenceIndex() != 0 && r.getCheckpointByID(source).GetEpoch() != source.GetEpoch() {
			return errcode.SourceGone.Errorf(
				"source checkpoint %d of workspace id %d, of epoch %d, was lost in a restore of the catalog",
				source.GetSequence(), source.GetWorkspaceId(), source.GetEpoch(),
			)
		}
		if r.getIntegrity(source) != intact {
			return errcode.SourceGone.Errorf("source checkpoint %d of workspace id %d may have lost packs "+
				"in a restore of the catalog", source.GetSequence(), source.GetWorkspaceId())
		}
	}
	return nil
}

func (t *transaction) appendCheckpoint(
	workspace *catalogv1.Workspace, mount *catalogv1.Mount, request *controlv1.PublishRequest,
) *catalogv1.Request {
	workspace.ReplacedLease = nil
	t.advanceHead(workspace)
	checkpoint, uploadedBytes := t.putPublishedHead(workspace, request)
	result := &catalogv1.Request{
		WorkspaceId:   workspace.GetId(),
		Workspace:     workspace.GetName(),
		Checkpoint:    checkpoint,
		MountId:       mount.GetId(),
		Attempt:       request.GetAttempt(),
		UploadedBytes: uploadedBytes,
	}
	// The pin leaves the parent, which is retained unless the trim below queues the workspace anyway.
	mount.Published = contract.GetCheckpointID(checkpoint)
	mount.ClosedAttempt = request.GetAttempt()
	mount.PublishedNonce = request.GetNonce()
	mount.IsProvisional = false
	t.putMount(mount)
	if target := request.GetRestoreTarget(); target.GetWorkspaceId() == workspace.GetId() {
		workspace.RestoreTargets = removeSequence(workspace.GetRestoreTargets(), target.GetSequence())
	}
	t.dropOldRestores(workspace)
	if request.GetIsUncounted() && workspace.GetOptions().GetKeepLast() > 0 {
		workspace.UncountedCount++
		workspace.LastUncountedSequence = checkpoint.GetSequence()
	}
	t.trimHistory(workspace)
	t.putWorkspace(workspace)
	return result
}

// putPublishedHead stores the checkpoint and the packs of request at the head sequence of workspace, which the caller
// stores.
func (t *transaction) putPublishedHead(
	workspace *catalogv1.Workspace, request *controlv1.PublishRequest,
) (checkpoint *controlv1.Checkpoint, uploadedBytes uint64) {
	t.markUpdated(workspace)
	checkpoint = &controlv1.Checkpoint{
		Digest: request.GetDigest(), Root: request.GetRoot(), Message: request.GetMessage(),
		GitCommit: request.GetGitCommit(), MountPath: request.GetMountPath(),
		CheckoutCommit: request.GetCheckoutCommit(), IsRepair: request.GetIsRepair() && t.has(repairCheckpoints),
		Labels: request.GetLabels(), Author: t.findRepeatedAuthor(workspace, request.GetDigest()),
	}
	t.putHead(workspace, checkpoint)
	for _, added := range request.GetPacks() {
		t.put(newPackKey(contract.DecodePackID(added.GetId())), t.newPackRow(added))
		uploadedBytes += added.GetSize()
	}
	t.addStagedPacks(workspace, request)
	t.addStagedSources(workspace, request.GetSources(), checkpoint.GetSequence())
	checkpoint.Corrupt = t.inheritLossMark(workspace, request)
	describeIncomplete(checkpoint, workspace)
	t.cluster.PackCount += uint64(len(request.GetPacks()))
	t.cluster.PackBytes += uploadedBytes
	for _, source := range request.GetSources() {
		if source.GetWorkspaceId() != workspace.GetId() {
			t.addReference(workspace.GetId(), source)
		}
	}
	return checkpoint, uploadedBytes
}

func (t *transaction) newPackRow(added *controlv1.Pack) *catalogv1.Pack {
	row := &catalogv1.Pack{Size: added.GetSize()}
	if added.Crc32C != nil {
		row.Crc32C = new(added.GetCrc32C())
	}
	if t.has(packRegistrationIndex) {
		row.RegisteredIndex = t.index
	}
	return row
}

// putHead stores checkpoint at the head sequence of workspace, and fills in the fields that follow from that.
func (t *transaction) putHead(workspace *catalogv1.Workspace, checkpoint *controlv1.Checkpoint) {
	checkpoint.Epoch = workspace.GetEpoch()
	checkpoint.CreatedAt = encodeTime(t.command.GetTime())
	checkpoint.IsUnconfirmedAutosave = t.has(autosaveMarks) && checkpoint.GetMessage() == contract.AutosaveMessage
	for _, gap := range workspace.GetGaps() {
		if gap.GetNext() == workspace.GetHeadSequence() {
			checkpoint.PreviousSequence = new(gap.GetPrevious())
		}
	}
	t.put(newKey(checkpointTable, workspace.GetId(), workspace.GetHeadSequence()), checkpoint)
	checkpoint.WorkspaceId = workspace.GetId()
	checkpoint.Workspace = workspace.GetName()
	checkpoint.Sequence = workspace.GetHeadSequence()
	for _, indexKey := range listIndexKeys(checkpoint) {
		t.putValue(indexKey, nil)
	}
	t.cluster.CheckpointCount++
}

func listIndexKeys(checkpoint *controlv1.Checkpoint) []key {
	keys := []key{
		newKey(digestTable).addBytes(checkpoint.GetDigest()).addNumbers(
			checkpoint.GetWorkspaceId(), checkpoint.GetSequence(),
		),
	}
	if checkpoint.GetIsRepair() {
		keys = append(keys, newKey(repairTable).addBytes(checkpoint.GetDigest()).addNumbers(
			checkpoint.GetWorkspaceId(), checkpoint.GetSequence(),
		))
	}
	if commit := naming.GetCommit(checkpoint); commit != "" {
		keys = append(
			keys,
			newKey(commitTable, checkpoint.GetWorkspaceId()).addStrings(commit).addNumbers(checkpoint.GetSequence()),
		)
	}
	return keys
}

// takeRewriteHint removes and returns the hint of workspace, which the caller stores.
func (t *transaction) takeRewriteHint(workspace *catalogv1.Workspace) *controlv1.RewriteHint {
	if !workspace.GetHasRewriteHint() {
		return nil
	}
	hintKey := newKey(rewriteHintTable, workspace.GetId())
	hint := getRow[controlv1.RewriteHint](t.Reader, hintKey)
	workspace.HasRewriteHint = false
	t.deleteRow(hintKey)
	return hint
}
