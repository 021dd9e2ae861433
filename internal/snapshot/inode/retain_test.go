package inode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

func openTable(t *testing.T) *Table {
	t.Helper()
	table, err := Open(createFile(t), 100)
	require.NoError(t, err)
	return table
}

// lookUpAndForget leaves key in the table only if it is retained.
func lookUpAndForget(t *testing.T, table *Table, key *Key, isCopiedUp bool) ID {
	t.Helper()
	id, err := table.Acquire(key, 1)
	require.NoError(t, err)
	if isCopiedUp {
		table.Retain(id)
	}
	table.Release(id, 1)
	return id
}

func listKnown(table *Table, ids ...ID) (isKnown []bool) {
	for _, id := range ids {
		_, _, ok := table.Get(id)
		isKnown = append(isKnown, ok)
	}
	return isKnown
}

func buildLinkKey(snapshot SnapshotID, name string, start uint32) *Key {
	entry := &tree.Entry{Name: name, Type: tree.File, Link: &tree.Link{ID: tree.LinkID{1}, Count: 2}}
	entry.Ref.Locator.Start = start
	key := (&Key{Snapshot: snapshot}).DeriveChild(entry)
	return &key
}

func TestNamesOfALinkHaveOneIDInEveryTable(t *testing.T) {
	snapshot := ComputeSnapshotID(tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}, Owner{1, 2})
	table := openTable(t)
	id := lookUpAndForget(t, table, buildLinkKey(snapshot, "a", 0), false)
	require.Equal(t, "89108c0c8824d669", fmt.Sprintf("%x", uint64(id)), "layers store this number")
	require.Equal(t, id, lookUpAndForget(t, table, buildLinkKey(snapshot, "b", 7), false))
	require.Equal(t, id, lookUpAndForget(t, openTable(t), buildLinkKey(snapshot, "b", 7), false))
	require.NotEqual(t, id, lookUpAndForget(t, table, buildLinkKey(SnapshotID{2}, "a", 0), false))
}

func TestSweepKeepsWhatAnOverlayMayNeed(t *testing.T) {
	table := openTable(t)
	isAttached := func(id SnapshotID) bool { return id == SnapshotID{2} }
	beforeMount := lookUpAndForget(t, table, buildKey(0), true)
	holder, err := table.Acquire(&Key{Type: HolderType, Snapshot: SnapshotID{1}}, 1)
	require.NoError(t, err)
	onlyRead := lookUpAndForget(t, table, buildKey(1), false)
	older := lookUpAndForget(t, table, buildKey(2), true)
	newer := lookUpAndForget(t, table, buildKey(3), true)
	var links []ID
	for _, snapshot := range []SnapshotID{{1}, {2}, {3}} {
		links = append(links, lookUpAndForget(t, table, buildLinkKey(snapshot, "a", 0), false))
	}
	require.Equal(t, []bool{true, false, true, true}, listKnown(table, beforeMount, onlyRead, older, newer))

	table.Sweep(10, isAttached)
	require.Equal(t, []bool{false, true, true}, listKnown(table, beforeMount, older, newer))
	table.Sweep(1, isAttached)
	require.Equal(t, []bool{false, true}, listKnown(table, older, newer))
	require.Equal(t, []bool{true, true, false}, listKnown(table, links...))

	table.Release(holder, 1)
	table.Sweep(10, func(SnapshotID) bool { return false })
	count, _ := table.GetUsage()
	require.Zero(t, count)
}
