package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// restoreCatalog applies what a restore or recovery does, and leaves every checkpoint unverified.
func (f *fixture) restoreCatalog() {
	f.index += 1 << 40
	f.requireApplied("", &catalogv1.Fence{})
}

// finishAudit finds the checkpoints intact that are not among corrupt.
func (f *fixture) finishAudit(corrupt ...*controlv1.Checkpoint) {
	for {
		page, cursor, err := f.newReader().ListUnaudited(nil, 2)
		require.NoError(f.t, err)
		if cursor == nil {
			return
		}
		record := &catalogv1.RecordAudit{AuditIndex: f.newReader().cluster.GetAuditIndex(), Cursor: cursor}
		for _, checkpoint := range page {
			id := contract.GetCheckpointID(checkpoint)
			isSame := func(other *controlv1.Checkpoint) bool {
				return isSameCheckpoint(contract.GetCheckpointID(other),
					id)
			}
			if slices.ContainsFunc(corrupt, isSame) {
				record.Corrupt = append(record.Corrupt, id)
			} else {
				record.Intact = append(record.Intact, id)
			}
		}
		f.requireApplied("", record)
	}
}

func (f *fixture) listSequences(name string) []uint64 {
	var sequences []uint64
	for request := (&controlv1.ListCheckpointsRequest{Name: name, PageSize: 2}); ; {
		page, err := f.newReader().ListCheckpoints(request)
		require.NoError(f.t, err)
		for _, checkpoint := range page.GetCheckpoints() {
			sequences = slices.Insert(sequences, 0, checkpoint.GetSequence())
		}
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			return sequences
		}
	}
}

// historyModel keeps one workspace's history as plain lists.
type historyModel struct {
	*testMount
	keepLast int
	// published has every sequence, and window those that keepLast has not trimmed.
	published, window, exempt []uint64
}

func (m *historyModel) trimWindow() {
	if m.keepLast > 0 {
		m.window = m.window[max(len(m.window)-m.keepLast, 0):]
	}
}

func (m *historyModel) publishNext(*rapid.T) {
	head := m.publish(m.startAttempt()).GetCheckpoint()
	previous := m.published[len(m.published)-1]
	require.Greater(m.t, head.GetSequence(), previous)
	if head.GetSequence() != previous+1 {
		require.Equal(m.t, previous, head.GetPreviousSequence())
	}
	m.published = append(m.published, head.GetSequence())
	m.window = append(m.window, head.GetSequence())
	m.trimWindow()
}

func (m *historyModel) exemptHead(*rapid.T) {
	head := m.workspace.GetHead().GetSequence()
	late := &controlv1.RetainHeadRequest{Mount: m.getIdentity(), Sequence: head - 1}
	m.requireRejected(m.name, late, errcode.FailedPrecondition)
	m.requireApplied(m.name, &controlv1.RetainHeadRequest{Mount: m.getIdentity(), Sequence: head})
	if m.keepLast > 0 {
		m.exempt = slices.Compact(append(m.exempt, head))
		m.exempt = m.exempt[max(len(m.exempt)-limits.MaxExemptCount, 0):]
	}
}

func (m *historyModel) setKeepLast(t *rapid.T) {
	oldKeepLast := m.keepLast
	m.keepLast = rapid.IntRange(0, 4).Draw(t, "keep")
	m.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(m.keepLast))})
	if isRaised := m.keepLast == 0 || (oldKeepLast != 0 && m.keepLast > oldKeepLast); !isRaised {
		m.exempt = nil
	}
	m.trimWindow()
}

func (m *historyModel) restoreAndMount(*rapid.T) {
	m.restoreCatalog()
	m.finishAudit()
	m.reconcile()
	mount, err := m.acquire(&controlv1.AcquireRequest{Name: "main"})
	require.NoError(m.t, err)
	m.testMount = mount
}

func (m *historyModel) checkRetained(*rapid.T) {
	expected := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.exempt, m.window))))
	require.Equal(m.t, expected, m.listSequences("main"))
	for _, published := range m.published {
		for _, sequence := range []uint64{published - 1, published, published + 1} {
			_, err := m.resolve(fmt.Sprint("main@", sequence))
			require.Equal(m.t, slices.Contains(expected, sequence), err == nil, "sequence %d: %v", sequence, err)
		}
	}
	inventory, err := m.newReader().GetInventory(m.workspace.GetId())
	require.NoError(m.t, err)
	for _, dead := range inventory.DeadSequences {
		require.NotContains(m.t, expected, dead)
	}
}

func TestHistoryWithGapsAndExemptions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &historyModel{testMount: newFixture(t).newHost("a").createWorkspace("main")}
		m.published = []uint64{1}
		m.window = []uint64{1}
		t.Repeat(map[string]func(*rapid.T){
			"publish": m.publishNext, "publish again": m.publishNext, "exempt": m.exemptHead,
			"set": m.setKeepLast, "restore": m.restoreAndMount, "": m.checkRetained,
		})
	})
}

func TestOldestExemptionIsReleasedToTheCollector(t *testing.T) {
	m := &historyModel{testMount: newFixture(t).newHost("a").createWorkspace("main"), keepLast: 1}
	m.published = []uint64{1}
	m.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(1))})
	for range limits.MaxExemptCount {
		m.exemptHead(nil)
		m.publishNext(nil)
	}
	m.exemptHead(nil)
	m.checkRetained(nil)
	require.EqualValues(t, 2, m.listSequences("main")[0])
	task, err := m.newReader().GetTask(m.workspace.GetId())
	require.NoError(t, err)
	require.Equal(t, m.index, task.GetIndex())
}

func TestLateRollbackKeepsTheExemptionOfTheNextRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	m := f.newHost("a").createWorkspace("job")
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(1))})
	head := f.newReader().findWorkspace("job").GetHeadSequence()
	rollback := &controlv1.RetainHeadRequest{Mount: m.getIdentity(), Sequence: head, IsRolledBack: true}
	for range 2 {
		m.requireApplied("a", &controlv1.RetainHeadRequest{Mount: m.getIdentity(), Sequence: head, MayRollBack: true})
		m.requireApplied("a", rollback) // The second is a delayed try of the first.
	}
	m.publish(m.startAttempt())
	reader := f.newReader()
	require.True(t, reader.isRetained(reader.findWorkspace("job"), head), "keep_last trimmed what was overwritten")
}
