package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestDeletedCycleWithLostPacksIsCollected(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	parent := trunk.fork("parent")
	parent.save(contents{"a/file": "parent"})
	child := parent.fork("child")
	edits := generateContents(2, 3, 5000)
	child.save(edits)
	lostPacks := []pack.ID{f.getRootPack(parent), f.getRootPack(child)}
	parent.save(edits, child.getHead())
	for _, id := range lostPacks {
		require.NoError(t, objects.Delete(t.Context(), []string{id.Key(f.cluster.ClusterID)}))
	}
	trunk.releaseAndDelete()
	child.releaseAndDelete()
	require.NotZero(t, f.collect().GetDamagedWorkspaceCount())
	trunk.requireIntact()

	parent.releaseAndDelete()
	f.collect()
	f.requireEmpty()
}
