package catalog

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// The indexes of labels and ages are a function of the workspaces' rows, and transaction.recordChanges applies the
// difference between a row before and after each command. So no operation maintains them itself.
//
// A catalog of an earlier release has no index rows. Commands add those of the workspaces that they create or change,
// and IndexWorkspaces those of all others. An index row is never stale meanwhile, but may be missing, so a selection
// uses the indexes only once Cluster.is_indexed is set.

const (
	// agePeriod is the resolution of the index of ages, and part of the format. A workspace's row in that index moves
	// at most once in each period.
	agePeriod = 5 * time.Minute
	// maxIndexedCount is the number of rows that one IndexWorkspaces reads. Publications wait behind it in the applier.
	maxIndexedCount = 128
)

func getAgePeriod(nanoseconds int64) uint64 { return uint64(max(nanoseconds, 0) / int64(agePeriod)) }

// newLabelPrefix returns the start of the index keys of the workspaces that have the label in term.
func newLabelPrefix(term selectorTerm) key {
	if term.hasValue {
		return newKey(labelTable).addStrings(term.label + "=" + term.value)
	}
	return newKey(labelTable).addStrings(term.label)
}

func addNameAndID(prefix key, workspace *catalogv1.Workspace) key {
	return prefix.addStrings(workspace.GetName()).addNumbers(workspace.GetId())
}

func decodeNameAndID(suffix key) (name string, id uint64) {
	nameEnd := len(suffix) - numberLength
	return suffix[:nameEnd].getString(), suffix[nameEnd:].getNumber(0)
}

// listWorkspaceIndexKeys returns the keys of workspace, which may be nil, in both indexes.
func listWorkspaceIndexKeys(workspace *catalogv1.Workspace) []key {
	if workspace == nil || workspace.GetIsDeleted() {
		return nil
	}
	keys := []key{addNameAndID(newKey(ageTable, getAgePeriod(getAgeStart(workspace))), workspace)}
	labels := workspace.GetOptions().GetLabels()
	for _, label := range slices.Sorted(maps.Keys(labels)) {
		keys = append(keys,
			addNameAndID(newLabelPrefix(selectorTerm{label: label}), workspace),
			addNameAndID(newLabelPrefix(selectorTerm{label: label, value: labels[label], hasValue: true}), workspace))
	}
	return keys
}

// haveSameIndexKeys is true for most checkpoints, which then build no key.
func haveSameIndexKeys(before, after *catalogv1.Workspace) bool {
	if before == nil || after == nil || before.GetIsDeleted() != after.GetIsDeleted() {
		return false
	}
	return getAgePeriod(getAgeStart(before)) == getAgePeriod(getAgeStart(after)) &&
		maps.Equal(before.GetOptions().GetLabels(), after.GetOptions().GetLabels())
}

func containsKey(keys []key, k key) bool {
	return slices.ContainsFunc(keys, func(other key) bool { return bytes.Equal(other, k) })
}

// updateIndexes takes a workspace's row before and after a command. Either may be nil.
func (t *transaction) updateIndexes(before, after *catalogv1.Workspace) {
	if haveSameIndexKeys(before, after) {
		return
	}
	oldKeys := listWorkspaceIndexKeys(before)
	newKeys := listWorkspaceIndexKeys(after)
	for _, k := range oldKeys {
		if !containsKey(newKeys, k) {
			t.deleteRow(k)
		}
	}
	for _, k := range newKeys {
		if !containsKey(oldKeys, k) {
			t.putValue(k, nil)
		}
	}
}

// indexWorkspaces reports whether every workspace is in the indexes afterwards.
func (t *transaction) indexWorkspaces() bool {
	if t.cluster.GetIsIndexed() {
		return true
	}
	t.hasWrites = true
	count := 0
	lower := newKey(workspaceTable, t.cluster.GetIndexCursor())
	for suffix, value := range t.scanRange(1, lower, newKey(workspaceTable).getPrefixEnd()) {
		if count == maxIndexedCount {
			t.cluster.IndexCursor = suffix.getNumber(0)
			return false
		}
		count++
		workspace := &catalogv1.Workspace{}
		t.decode(value, workspace)
		t.updateIndexes(nil, workspace)
		t.restoreOriginReference(workspace)
	}
	t.cluster.IndexCursor = 0
	t.cluster.IsIndexed = true
	return true
}
