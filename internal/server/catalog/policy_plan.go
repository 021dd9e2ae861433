package catalog

import (
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// One page of a plan is one ApplyRetention, behind which publications wait in the applier.
const (
	maxPlannedCheckpointCount = 128
	maxPlannedWorkspaceCount  = 64
)

// GetPolicyTime returns the time up to which stored measures ages. Checkpoints have only wall times, so this is the
// wall time, but no later than the steady time since the policy was set allows.
func (r *Reader) GetPolicyTime(stored *catalogv1.StoredPolicy, clock ClockReading) time.Time {
	elapsed := r.GetSteadyTime(clock).UnixNano() - stored.GetSteadySetAt()
	return time.Unix(0, min(clock.wallTime, stored.GetSetAt()+elapsed))
}

// isOutdated reports whether policy releases checkpoint at now. next is the retained checkpoint after it.
func isOutdated(policy *controlv1.RetentionPolicy, checkpoint, next *controlv1.Checkpoint, now time.Time) bool {
	createdAt := checkpoint.GetCreatedAt().AsTime()
	replacedAt := next.GetCreatedAt().AsTime()
	age := min(now.Sub(createdAt), now.Sub(replacedAt)) // A clock may have stepped back between the two.
	if keepFor := policy.GetKeepFor().AsDuration(); keepFor > 0 && age >= keepFor {
		return true
	}
	if !checkpoint.GetIsUnconfirmedAutosave() || checkpoint.GetEpoch() != next.GetEpoch() {
		return false
	}
	var applied *controlv1.ThinningRule
	for _, rule := range policy.GetThinningRules() {
		if ruleAge := rule.GetAge().AsDuration(); age >= ruleAge && ruleAge >= applied.GetAge().AsDuration() {
			applied = rule
		}
	}
	interval := applied.GetInterval().AsDuration()
	return applied != nil && createdAt.Truncate(interval).Equal(replacedAt.Truncate(interval))
}

// planner holds the state of one page of a plan.
type planner struct {
	*Reader
	policy                      *controlv1.RetentionPolicy
	now                         time.Time
	scannedCount, releasedCount int
}

// parsePlanToken takes "", NAME or NAME@SEQUENCE.
func parsePlanToken(token string) (name string, sequence uint64, err error) {
	name, text, hasSequence := strings.Cut(token, "@")
	if hasSequence {
		sequence, err = strconv.ParseUint(text, 10, 64)
	}
	if err != nil || checkNameToken(name) != nil {
		return "", 0, newPageTokenError(token)
	}
	return name, sequence, nil
}

// PlanRetention returns one page of the checkpoints that a policy releases at the wall time now.
func (r *Reader) PlanRetention(
	request *controlv1.PlanRetentionRequest, now time.Time,
) (*controlv1.PlanRetentionResponse, error) {
	selector, err := parsePolicy(request.GetPolicy())
	if err != nil {
		return nil, err
	}
	firstName, firstSequence, err := parsePlanToken(request.GetPageToken())
	if err != nil {
		return nil, err
	}
	matches, nextName := r.selectWorkspaces(selector, access.Write, 0, firstName, maxPlannedWorkspaceCount)
	page := &controlv1.PlanRetentionResponse{NextPageToken: nextName}
	p := &planner{Reader: r, policy: request.GetPolicy(), now: now}
	for _, workspace := range matches {
		if workspace.GetName() != firstName {
			firstSequence = 0
		}
		sequences, resumed := p.planWorkspace(workspace, firstSequence)
		if len(sequences) > 0 {
			page.Workspaces = append(page.Workspaces, &controlv1.ReleasedCheckpoints{
				WorkspaceId: workspace.GetId(), Workspace: workspace.GetName(), Sequences: sequences,
			})
		}
		if resumed != nil {
			page.NextPageToken = workspace.GetName() + "@" + strconv.FormatUint(resumed.GetSequence(), 10)
			break
		}
	}
	return page, r.err
}

// planWorkspace returns the sequences to release from firstSequence on. If the page is full, it also returns the first
// checkpoint that it has not decided.
func (p *planner) planWorkspace(
	workspace *catalogv1.Workspace, firstSequence uint64,
) (sequences []uint64, undecided *controlv1.Checkpoint) {
	firstSequence = max(firstSequence, getStartSequence(workspace)+1, workspace.GetFirstRetained())
	if workspace.GetOptions().GetProtect() || firstSequence >= workspace.GetHeadSequence() {
		return nil, nil
	}
	var pinned map[uint64]bool
	id := workspace.GetId()
	end := newKey(checkpointTable, id).getPrefixEnd()
	for suffix, value := range p.scanRange(1, newKey(checkpointTable, id, firstSequence), end) {
		next := &controlv1.Checkpoint{}
		p.decode(value, next)
		next.Sequence = suffix.getNumber(1)
		p.scannedCount++
		if !p.isRetained(workspace, next.GetSequence()) {
			continue
		}
		if undecided != nil && isOutdated(p.policy, undecided, next, p.now) {
			if pinned == nil {
				pinned = p.findPinnedSequences(id)
			}
			if p.isReleasable(workspace, undecided, pinned) {
				sequences = append(sequences, undecided.GetSequence())
				p.releasedCount++
			}
		}
		hasDecided := undecided != nil
		undecided = next
		if hasDecided && p.isFull() {
			return sequences, undecided
		}
	}
	return sequences, nil
}

func (p *planner) isFull() bool {
	return p.releasedCount >= maxPlannedCheckpointCount || p.scannedCount >= maxScannedRowCount
}
