package catalog

import (
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A workspace retains the sequences from FirstRetained to HeadSequence that are in none of its Gaps,
// its ExemptSequences and its RestoreTargets, apart from those that a retention policy has released.

// isRetained reports whether a user can name the checkpoint. Once it is false, it stays false.
func (r *Reader) isRetained(workspace *catalogv1.Workspace, sequence uint64) bool {
	return isInHistory(workspace, sequence) && !r.isReleased(workspace, sequence)
}

// isInHistory is isRetained without the effect of retention policies.
func isInHistory(workspace *catalogv1.Workspace, sequence uint64) bool {
	if workspace == nil || workspace.GetIsDeleted() || workspace.HeadSequence == nil {
		return false
	}
	if sequence < workspace.GetFirstRetained() {
		return slices.Contains(workspace.GetExemptSequences(), sequence) ||
			slices.Contains(workspace.GetRestoreTargets(), sequence)
	}
	return sequence <= workspace.GetHeadSequence() && !isSkipped(workspace, sequence)
}

func isSkipped(workspace *catalogv1.Workspace, sequence uint64) bool {
	return slices.ContainsFunc(workspace.GetGaps(), func(gap *catalogv1.SequenceGap) bool {
		return gap.GetPrevious() < sequence && sequence < gap.GetNext()
	})
}

// findRetainedAtOrBefore returns the highest retained sequence that is at most limit.
func (r *Reader) findRetainedAtOrBefore(workspace *catalogv1.Workspace, limit uint64) (sequence uint64, isFound bool) {
	sequence, isFound = findInHistoryAtOrBefore(workspace, limit)
	for isFound && r.isReleased(workspace, sequence) {
		sequence, isFound = r.findRowBefore(workspace.GetId(), sequence)
		if isFound {
			sequence, isFound = findInHistoryAtOrBefore(workspace, sequence)
		}
	}
	return sequence, isFound
}

func findInHistoryAtOrBefore(workspace *catalogv1.Workspace, limit uint64) (sequence uint64, isFound bool) {
	if workspace.HeadSequence == nil {
		return 0, false
	}
	sequence = min(limit, workspace.GetHeadSequence())
	for _, gap := range workspace.GetGaps() {
		if gap.GetPrevious() < sequence && sequence < gap.GetNext() {
			return gap.GetPrevious(), true
		}
	}
	if sequence >= workspace.GetFirstRetained() {
		return sequence, true
	}
	exemptSequences := slices.Concat(workspace.GetExemptSequences(), workspace.GetRestoreTargets())
	slices.Sort(exemptSequences)
	for _, exempt := range slices.Backward(exemptSequences) {
		if exempt <= sequence {
			return exempt, true
		}
	}
	return 0, false
}

// getStartSequence returns the sequence of the first checkpoint that workspace has had.
func getStartSequence(workspace *catalogv1.Workspace) uint64 {
	switch recorded := cmp.Or(workspace.GetStartSequence(), workspace.GetForkSequence()); {
	case recorded != 0:
		return recorded
	case !workspace.GetIsTrimmed():
		return workspace.GetFirstRetained()
	case workspace.GetForkedFrom() != "":
		return 0
	default:
		return 1
	}
}

// newNotRetainedError explains why ref, which selects sequence, names no checkpoint of workspace.
func (r *Reader) newNotRetainedError(workspace *catalogv1.Workspace, ref naming.Ref, sequence uint64) error {
	if start := getStartSequence(workspace); sequence < start && r.isRetained(workspace, start) {
		return errcode.NotFound.Errorf("checkpoint %s does not exist; the workspace starts at sequence %d, "+
			"which %s@start selects", ref, start, ref.Name)
	}
	if isSkipped(workspace, sequence) {
		return errcode.NotFound.Errorf(
			"checkpoint %s does not exist; if it did, it was lost in a restore or recovery of the catalog", ref)
	}
	if isInHistory(workspace, sequence) {
		return errcode.NotFound.Errorf(
			"checkpoint %s was released by a retention policy; `tine log %s` shows those that remain", ref, ref.Name)
	}
	return errcode.NotFound.Errorf("checkpoint %s does not exist; the workspace retains sequences %d to %d",
		ref, workspace.GetFirstRetained(), workspace.GetHeadSequence())
}

// startHistory sets the first sequence of a workspace whose name a user chose: normally first. After a recovery
// the name may be that of a workspace which the catalog has lost, so the sequences start above all of its own.
func (t *transaction) startHistory(workspace *catalogv1.Workspace, first uint64) {
	if t.cluster.GetIsRecovering() {
		if t.has(exactSequenceZero) {
			workspace.StartSequence = t.cluster.GetAuditIndex()
		} else if first == 0 && t.cluster.GetHasResumed() {
			workspace.ForkSequence = t.cluster.GetAuditIndex()
		}
		first = t.cluster.GetAuditIndex()
	}
	workspace.FirstRetained = first
	workspace.HeadSequence = &first
}

// advanceHead gives workspace, which the caller stores, its next sequence. Each sequence takes a command, and a
// restore skips more command indexes than the lost log can have had, so no lost sequence reaches AuditIndex.
func (t *transaction) advanceHead(workspace *catalogv1.Workspace) {
	if workspace.HeadSequence == nil {
		t.startHistory(workspace, 1)
		return
	}
	head := workspace.GetHeadSequence()
	next := head + 1
	if t.precedesRestore(workspace.GetId(), head) {
		next = t.cluster.GetAuditIndex()
		workspace.Gaps = append(workspace.Gaps, &catalogv1.SequenceGap{Previous: head, Next: next})
	}
	workspace.HeadSequence = &next
}

// trimHistory applies keep_last to workspace, which the caller stores. The rows stay until the collector removes them.
func (t *transaction) trimHistory(workspace *catalogv1.Workspace) {
	keepLast := workspace.GetOptions().GetKeepLast()
	if keepLast == 0 {
		return
	}
	t.trimTo(workspace, max(keepLast+workspace.GetUncountedCount(), keepLast)) // The sum can overflow.
	if workspace.GetUncountedCount() > 0 && workspace.GetFirstRetained() > workspace.GetLastUncountedSequence() {
		workspace.UncountedCount = 0
		workspace.LastUncountedSequence = 0
		t.trimTo(workspace, keepLast)
	}
}

// trimTo keeps the newest keptCount sequences of workspace.
func (t *transaction) trimTo(workspace *catalogv1.Workspace, keptCount uint64) {
	retainedCount := workspace.GetHeadSequence() - workspace.GetFirstRetained() + 1
	for _, gap := range workspace.GetGaps() {
		retainedCount -= gap.GetNext() - gap.GetPrevious() - 1
	}
	if retainedCount <= keptCount {
		return
	}
	t.queueTask(workspace, retainedCount-keptCount)
	workspace.IsTrimmed = true
	workspace.FirstRetained += retainedCount - keptCount
	for len(workspace.Gaps) > 0 && workspace.GetFirstRetained() > workspace.Gaps[0].GetPrevious() {
		workspace.FirstRetained += workspace.Gaps[0].GetNext() - workspace.Gaps[0].GetPrevious() - 1
		workspace.Gaps = workspace.Gaps[1:]
	}
}

// retainHead exempts the head of a mount's workspace from keep_last and retention policies.
func (t *transaction) retainHead(request *controlv1.RetainHeadRequest) (*controlv1.RetainHeadResponse, error) {
	if request.GetRequestId() == "" || !t.has(idempotentRetainHead) {
		_, err := t.executeRetainHead(request)
		return &controlv1.RetainHeadResponse{}, err
	}
	c := call{requestID: request.GetRequestId(), kind: "retain_head", subject: request.GetMount().GetMountId()}
	c.isMountStep = true
	_, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) { return t.executeRetainHead(request) })
	return &controlv1.RetainHeadResponse{}, err
}

func (t *transaction) executeRetainHead(request *controlv1.RetainHeadRequest) (*catalogv1.Request, error) {
	if _, err := t.checkSession(request.GetMount(), t.command.GetCaller()); err != nil {
		return nil, err
	}
	mount := t.getMount(request.GetMount().GetHostId(), request.GetMount().GetMountId())
	workspace := t.getLeasedWorkspace(mount)
	if workspace == nil {
		return nil, newLostLeaseError(mount)
	}
	head := workspace.GetHeadSequence()
	if workspace.HeadSequence == nil || head != request.GetSequence() {
		return nil, errcode.FailedPrecondition.Errorf("workspace %q: sequence %d is not the head, %d",
			workspace.GetName(), request.GetSequence(), head)
	}
	mayBeTrimmed := workspace.GetOptions().GetKeepLast() > 0 || t.has(retentionPolicies)
	if request.GetIsRolledBack() {
		workspace.ExemptSequences = removeSequence(workspace.GetExemptSequences(), head)
		removeRestore(workspace, head)
	} else if mayBeTrimmed {
		exemptSequence(workspace, head)
	}
	if startTime := request.GetRestoreTime(); startTime != nil {
		removeRestore(workspace, head) // That one has failed, or is being repeated.
		workspace.Restores = append(workspace.Restores, &controlv1.Restore{
			Sequence: head, StartTime: startTime, IsUnordered: request.GetIsUnordered(),
		})
	}
	if !request.GetMayRollBack() {
		t.dropOldRestores(workspace)
	}
	t.putWorkspace(workspace)
	return &catalogv1.Request{WorkspaceId: workspace.GetId(), Workspace: workspace.GetName()}, nil
}

// exemptSequence keeps a checkpoint from keep_last and retention policies. No later one may be exempt.
func exemptSequence(workspace *catalogv1.Workspace, sequence uint64) {
	if !slices.Contains(workspace.GetExemptSequences(), sequence) {
		workspace.ExemptSequences = append(workspace.ExemptSequences, sequence)
	}
}

func removeSequence(sequences []uint64, removed uint64) []uint64 {
	return slices.DeleteFunc(sequences, func(sequence uint64) bool { return sequence == removed })
}

func removeRestore(workspace *catalogv1.Workspace, sequence uint64) {
	workspace.Restores = slices.DeleteFunc(workspace.GetRestores(), func(earlier *controlv1.Restore) bool {
		return earlier.GetSequence() == sequence
	})
}

// dropOldRestores applies MaxExemptCount to workspace, which the caller stores.
func (t *transaction) dropOldRestores(workspace *catalogv1.Workspace) {
	t.dropExemptions(workspace, limits.MaxExemptCount)
	workspace.Restores = workspace.Restores[max(len(workspace.Restores)-limits.MaxExemptCount, 0):]
}

// dropExemptions keeps the newest keptCount exemptions of workspace, which the caller stores.
func (t *transaction) dropExemptions(workspace *catalogv1.Workspace, keptCount int) {
	workspace.ExemptSequences = t.dropOldest(workspace, workspace.GetExemptSequences(), keptCount)
}

// recordRestoreStep keeps target from being trimmed by the checkpoints that its own restore makes, so that a restore
// which fails can be repeated.
func (t *transaction) recordRestoreStep(
	mount *catalogv1.Mount, target *controlv1.Checkpoint, step controlv1.RestoreStep,
) {
	workspace := t.getLeasedWorkspace(mount)
	if step == controlv1.RestoreStep_RESTORE_STEP_UNSPECIFIED || workspace == nil {
		return
	}
	if workspace.GetId() != target.GetWorkspaceId() {
		// The reference keeps target from retention policies. A restore of paths publishes none to its source.
		if step == controlv1.RestoreStep_RESTORE_STEP_BEGIN && t.has(retainedReferences) {
			t.addReference(workspace.GetId(), contract.GetCheckpointID(target))
		}
		return
	}
	workspace.RestoreTargets = removeSequence(workspace.GetRestoreTargets(), target.GetSequence())
	if step == controlv1.RestoreStep_RESTORE_STEP_BEGIN {
		workspace.RestoreTargets = append(workspace.RestoreTargets, target.GetSequence())
		t.dropRestoreTargets(workspace, limits.MaxExemptCount)
		if t.has(retentionPolicies) {
			sources := append(removeSequence(workspace.GetRestoreSources(), target.GetSequence()), target.GetSequence())
			workspace.RestoreSources = sources[max(len(sources)-limits.MaxExemptCount, 0):]
		}
	}
	t.putWorkspace(workspace) // mount pins target, and the end of that pin queues the workspace.
}

// dropRestoreTargets keeps the newest keptCount restore targets of workspace, which the caller stores.
func (t *transaction) dropRestoreTargets(workspace *catalogv1.Workspace, keptCount int) {
	workspace.RestoreTargets = t.dropOldest(workspace, workspace.GetRestoreTargets(), keptCount)
}

// dropOldest returns the last keptCount of sequences, and queues workspace if that releases a checkpoint.
func (t *transaction) dropOldest(workspace *catalogv1.Workspace, sequences []uint64, keptCount int) []uint64 {
	for ; len(sequences) > keptCount; sequences = sequences[1:] {
		if sequences[0] < workspace.GetFirstRetained() {
			t.queueTask(workspace, 1)
		}
	}
	return sequences
}
