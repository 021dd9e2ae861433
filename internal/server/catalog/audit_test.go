package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// listDependentCalls returns each call that builds on source, with its error if source is unverified, then corrupt.
func listDependentCalls(h *testHost, source *controlv1.Checkpoint) map[proto.Message][2]error {
	writer := h.startImport(fmt.Sprint("writer", h.index))
	publish := writer.startAttempt()
	publish.Sources = []*controlv1.CheckpointID{
		{WorkspaceId: source.GetWorkspaceId(), Sequence: source.GetSequence(), Epoch: source.GetEpoch()},
	}
	rejections := [2]error{errcode.Unavailable, errcode.Corrupt}
	return map[proto.Message][2]error{
		&controlv1.ForkRequest{Ref: naming.FormatRef(source)}:                                     rejections,
		&controlv1.AcquireRequest{Mount: h.newMount().getIdentity(), Name: source.GetWorkspace()}: rejections,
		&controlv1.PinRequest{Mount: writer.getIdentity(), Ref: naming.FormatRef(source)}:         rejections,
		publish: {errcode.SourceGone, errcode.SourceGone},
	}
}

func TestOnlyAnIntactCheckpointIsBuiltOn(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	source := a.createWorkspace("main").workspace.GetHead()
	f.restoreCatalog()
	a.reconcile()
	calls := listDependentCalls(a, source)
	for state := range 2 {
		for operation, expected := range calls {
			f.requireRejected("a", operation, expected[state])
			needed, err := f.newReader().ListAuditsNeeded(wrapOperation(operation))
			require.NoError(t, err)
			require.Len(t, needed, 1)
		}
		f.requireApplied("a", &controlv1.PinRequest{Mount: a.newMount().getIdentity(), Ref: "main"})
		f.finishAudit(source)
	}
	refs, err := f.newReader().ListCorruptRefs(10)
	require.NoError(t, err)
	require.Equal(t, []string{"main@1"}, refs)

	// An operator has put the packs back. A late result of the earlier audit changes nothing.
	auditIndex := f.newReader().cluster.GetAuditIndex()
	ids := []*controlv1.CheckpointID{contract.GetCheckpointID(source)}
	f.requireApplied("", &catalogv1.RecordAudit{AuditIndex: auditIndex, Intact: ids})
	f.requireApplied("", &catalogv1.RecordAudit{AuditIndex: auditIndex, Corrupt: ids})
	for operation := range calls {
		f.requireApplied("a", operation)
	}
	require.Zero(t, f.newReader().cluster.GetCorruptCheckpointCount())
}

func TestEachRestoreNeedsItsOwnAudit(t *testing.T) {
	f := newFixture(t)
	source := f.newHost("a").createWorkspace("main").workspace.GetHead()
	f.restoreCatalog()
	early := &catalogv1.RecordAudit{AuditIndex: f.index,
		Intact: []*controlv1.CheckpointID{contract.GetCheckpointID(source)}}
	f.requireApplied("", early)
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: "between"})

	f.restoreCatalog()
	f.requireRejected("", early, errcode.FailedPrecondition)
	for _, ref := range []string{"main", "between"} {
		f.requireRejected("", &controlv1.ForkRequest{Ref: ref}, errcode.Unavailable)
	}
	f.finishAudit(source)
	f.requireRejected("", &controlv1.ForkRequest{Ref: "main"}, errcode.Corrupt)
	byDigest, err := f.resolve(naming.Ref{Digest: source.GetDigest()}.String())
	require.NoError(t, err)
	require.Equal(t, "between", byDigest.GetWorkspace())
}

func TestNamesChosenAfterARecoveryStartAboveLostSequences(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	a.createWorkspace("main")
	f.restoreCatalog()
	fenceIndex := f.index
	f.finishAudit()
	a.reconcile()
	listFirstSequences := func(prefix string) (sequences []uint64) {
		for _, name := range []string{prefix + "-fork", ""} {
			response := requireResponse[*controlv1.ForkResponse](f, "", &controlv1.ForkRequest{Ref: "main", Name: name})
			sequences = append(sequences, f.listSequences(response.GetWorkspace().GetName())...)
		}
		a.createWorkspace(prefix + "-import")
		return append(sequences, f.listSequences(prefix+"-import")...)
	}
	require.Equal(t, []uint64{fenceIndex, 0, fenceIndex}, listFirstSequences("during"))
	f.requireApplied("", &controlv1.SetCollectionRequest{Suspended: false})
	require.Equal(t, []uint64{fenceIndex, 0, fenceIndex}, listFirstSequences("after"))
}

func TestRecoveryThatAnEarlierReleaseFinishedStaysFinished(t *testing.T) {
	f := newFixture(t)
	f.isVersion2 = true
	f.newHost("a").createWorkspace("main")
	f.restoreCatalog()
	f.finishAudit()
	f.requireApplied("", &controlv1.SetCollectionRequest{Suspended: false})
	f.isVersion2 = false
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.Equal(t, []uint64{0}, f.listSequences("job"))
}
