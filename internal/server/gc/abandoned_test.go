package gc_test

import (
	"fmt"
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

func TestDeletedCycleWithLargeFrontiersIsCollected(t *testing.T) {
	const parentCount, childCount = 450, 100
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateFiles(1, parentCount*childCount, 8, func(index int) string {
		return fmt.Sprintf("parent%d/child%d/file", index%parentCount, index)
	}))
	first, second := trunk.fork("first"), trunk.fork("second")
	// Each fork then enters the trunk at every child directory.
	for seed, fork := range []*writer{first, second} {
		fork.save(generateFiles(uint64(2+seed), parentCount, 8, func(index int) string {
			return fmt.Sprintf("parent%d/edited", index)
		}))
	}
	firstOutput := generateFiles(4, 3, 5000, func(index int) string { return fmt.Sprintf("first/%d", index) })
	secondOutput := generateFiles(5, 3, 5000, func(index int) string { return fmt.Sprintf("second/%d", index) })
	first.save(firstOutput)
	second.save(secondOutput)
	firstHead, secondHead := first.getHead(), second.getHead()
	first.save(secondOutput, secondHead)
	second.save(firstOutput, firstHead)
	trunk.releaseAndDelete()
	first.releaseAndDelete()
	f.collect()
	second.requireIntact()

	second.releaseAndDelete()
	f.requireEmpty()
}
