package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A retention policy releases checkpoints from the middle of a history, in two steps:
//
//  1. PlanRetention, a read, chooses checkpoints by their ages. Those only grow, so the choice cannot become wrong.
//  2. ApplyRetention tests all that can change after the read: the policy, the suspension of collection, the
//     workspace's labels and protection, and each use of the checkpoint. It then writes a row to releasedTable.
//
// The collector deletes that row together with the checkpoint's. So a sequence up to LastReleasedSequence is released
// if it has a row in releasedTable or none in checkpointTable, and the workspace's row does not grow with the gaps.

const (
	maxPolicyCount       = 64
	maxThinningRuleCount = 8
)

func checkSetRetention(request *controlv1.SetRetentionRequest) error {
	err := cmp.Or(limits.CheckRequestID(request.GetRequestId()),
		limits.CheckToken("policy name", request.GetPolicy().GetName(), limits.MaxNameLength))
	if err != nil || request.GetRemove() {
		return err
	}
	_, err = parsePolicy(request.GetPolicy())
	return err
}

// parsePolicy checks the rules of policy, and returns its selector.
func parsePolicy(policy *controlv1.RetentionPolicy) (filter, error) {
	rules := policy.GetThinningRules()
	err := cmp.Or(limits.CheckDuration("keep_for", policy.GetKeepFor()),
		limits.CheckCount("number of thinning rules", len(rules), maxThinningRuleCount))
	if err != nil {
		return filter{}, err
	}
	if len(rules) == 0 && policy.GetKeepFor().AsDuration() == 0 {
		return filter{}, errcode.InvalidArgument.Errorf("the policy would release nothing; give --keep-for or --thin")
	}
	isAgeUsed := map[time.Duration]bool{}
	for _, rule := range rules {
		age := rule.GetAge().AsDuration()
		err := cmp.Or(limits.CheckDuration("age", rule.GetAge()), limits.CheckDuration("interval", rule.GetInterval()))
		if err != nil {
			return filter{}, err
		}
		if rule.GetInterval().AsDuration() == 0 || isAgeUsed[age] {
			return filter{}, errcode.InvalidArgument.Errorf(
				"the thinning rule for age %s needs an interval above 0, and an age that no other rule has", age)
		}
		isAgeUsed[age] = true
	}
	return parseNewFilter(&controlv1.WorkspaceFilter{Selector: policy.GetSelector()})
}

func newPolicyKey(name string) key { return newKey(policyTable).addStrings(name) }

// ListPolicies returns the retention policies in name order.
func (r *Reader) ListPolicies() (policies []*catalogv1.StoredPolicy, err error) {
	for _, value := range r.scan(newKey(policyTable)) {
		policy := &catalogv1.StoredPolicy{}
		r.decode(value, policy)
		policies = append(policies, policy)
	}
	return policies, r.err
}

func hashPolicy(request *controlv1.SetRetentionRequest) uint64 {
	policy := request.GetPolicy()
	text := fmt.Sprintf("%t %q %d", request.GetRemove(), policy.GetSelector(), policy.GetKeepFor().AsDuration())
	for _, rule := range policy.GetThinningRules() {
		text += fmt.Sprintf(" %d=%d", rule.GetAge().AsDuration(), rule.GetInterval().AsDuration())
	}
	return contract.HashText(text)
}

func (t *transaction) setRetention(request *controlv1.SetRetentionRequest) (*controlv1.SetRetentionResponse, error) {
	name := request.GetPolicy().GetName()
	c := call{requestID: request.GetRequestId(), kind: "set_retention", subject: name, fingerprint: hashPolicy(request)}
	_, _, err := t.executeOnce(c, func() (*catalogv1.Request, error) {
		exists := t.hasRow(newPolicyKey(name))
		policies, _ := t.ListPolicies() // Apply returns the same error.
		switch {
		case request.GetRemove() && !exists:
			return nil, errcode.NotFound.Errorf(
				"retention policy %q does not exist; `tine cluster retention list` shows the policies", name)
		case request.GetRemove():
			t.deleteRow(newPolicyKey(name))
		case !exists && len(policies) >= maxPolicyCount:
			return nil, errcode.LimitExceeded.Errorf(
				"the cluster has its limit of %d retention policies; remove one", maxPolicyCount)
		default:
			t.put(newPolicyKey(name), &catalogv1.StoredPolicy{
				Policy: request.GetPolicy(), Index: t.index, SetAt: t.command.GetTime(), SteadySetAt: t.getAgeEnd(),
			})
		}
		return &catalogv1.Request{}, nil
	})
	return &controlv1.SetRetentionResponse{}, err
}

// confirmAutosave exempts head from thinning. It marks only a head, which no plan has chosen, so ApplyRetention need
// not test the mark again.
func (t *transaction) confirmAutosave(head *controlv1.CheckpointID) error {
	workspace := t.getWorkspace(head.GetWorkspaceId())
	checkpoint := getRow[controlv1.Checkpoint](t.Reader, newCheckpointKey(head))
	if checkpoint == nil || workspace.GetHeadSequence() != head.GetSequence() {
		return errcode.Unavailable.Errorf("checkpoint %d of workspace id %d is no longer the head; repeat the call",
			head.GetSequence(), head.GetWorkspaceId())
	}
	checkpoint.IsUnconfirmedAutosave = false
	t.put(newCheckpointKey(head), checkpoint)
	return nil
}

// isReleased reports whether a policy has released sequence, which must be in the history of workspace.
func (r *Reader) isReleased(workspace *catalogv1.Workspace, sequence uint64) bool {
	if sequence == 0 || sequence > workspace.GetLastReleasedSequence() {
		return false
	}
	return !r.hasRow(newKey(checkpointTable, workspace.GetId(), sequence)) ||
		r.hasRow(newKey(releasedTable, workspace.GetId(), sequence))
}

// findRowBefore returns the highest sequence below limit that has a checkpoint row. In a Simulation, that row may have
// been deleted.
func (r *Reader) findRowBefore(workspaceID, limit uint64) (sequence uint64, isFound bool) {
	prefix := newKey(checkpointTable, workspaceID)
	iterator, err := r.rows.NewIter(&pebble.IterOptions{
		LowerBound: prefix, UpperBound: newKey(checkpointTable, workspaceID, limit),
	})
	if err != nil {
		r.fail(err)
		return 0, false
	}
	defer func() { r.fail(iterator.Close()) }()
	if !iterator.Last() {
		return 0, false
	}
	return key(iterator.Key()[len(prefix):]).getNumber(0), true
}

// isReleasable reports whether checkpoint, of workspace, is retained and nothing uses it. pinned is the result of
// findPinnedSequences.
func (r *Reader) isReleasable(
	workspace *catalogv1.Workspace, checkpoint *controlv1.Checkpoint, pinned map[uint64]bool,
) bool {
	sequence := checkpoint.GetSequence()
	previous := sequence - 1
	if checkpoint.PreviousSequence != nil {
		previous = checkpoint.GetPreviousSequence()
	}
	isNextToRestore := func(restore *controlv1.Restore) bool {
		return restore.GetSequence() == sequence || restore.GetSequence() == previous
	}
	switch {
	case sequence == workspace.GetHeadSequence(), sequence <= getStartSequence(workspace):
	case len(checkpoint.GetLabels()) > 0, checkpoint.GetIsRepair():
	case pinned[sequence], isRollBackCandidate(workspace, sequence):
	case slices.ContainsFunc(workspace.GetRestores(), isNextToRestore):
	case slices.Contains(workspace.GetExemptSequences(), sequence):
	case slices.Contains(workspace.GetRestoreTargets(), sequence):
	case slices.Contains(workspace.GetRestoreSources(), sequence):
	default:
		return r.isRetained(workspace, sequence) && len(r.listDependents(workspace.GetId(), sequence)) == 0
	}
	return false
}

// applyRetention returns the number of checkpoints that it released.
func (t *transaction) applyRetention(command *catalogv1.ApplyRetention) (count uint64, err error) {
	if err := t.CheckCollectionEnabled(); err != nil {
		return 0, err
	}
	if !t.cluster.GetIsIndexed() { // A fork may still lack the reference to its origin.
		return 0, errcode.Unavailable.Errorf("no retention policy applies before the upgraded catalog is indexed")
	}
	stored := getRow[catalogv1.StoredPolicy](t.Reader, newPolicyKey(command.GetPolicyName()))
	if stored == nil || stored.GetIndex() != command.GetPolicyIndex() {
		return 0, errcode.FailedPrecondition.Errorf("retention policy %q has changed", command.GetPolicyName())
	}
	selector, err := parseFilter(&controlv1.WorkspaceFilter{Selector: stored.GetPolicy().GetSelector()})
	if err != nil {
		return 0, err
	}
	for _, planned := range command.GetWorkspaces() {
		workspace := t.getMatch(planned.GetWorkspaceId(), selector, 0)
		if workspace != nil && !workspace.GetOptions().GetProtect() {
			count += t.releaseSequences(workspace, planned.GetSequences())
		}
	}
	return count, nil
}

func (t *transaction) releaseSequences(workspace *catalogv1.Workspace, sequences []uint64) (count uint64) {
	pinned := t.findPinnedSequences(workspace.GetId())
	for _, sequence := range sequences {
		checkpoint := t.getCheckpoint(workspace, sequence)
		if checkpoint != nil && t.isReleasable(workspace, checkpoint, pinned) {
			t.putValue(newKey(releasedTable, workspace.GetId(), sequence), nil)
			workspace.LastReleasedSequence = max(workspace.GetLastReleasedSequence(), sequence)
			count++
		}
	}
	if count > 0 {
		workspace.StartSequence = getStartSequence(workspace) // It may follow from FirstRetained only until now.
		workspace.IsTrimmed = true
		t.queueTask(workspace, count)
		t.putWorkspace(workspace)
	}
	return count
}
