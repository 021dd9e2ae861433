package gc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// saveBaseAlone returns the key of a pack that has only the root's node and file0. Later roots are deltas of that node.
func saveBaseAlone(f *fixture) (w *writer, key string) {
	getPath := func(index int) string { return fmt.Sprint("file", index) }
	w = f.importContents("trunk", generateFiles(1, 20, 100, getPath))
	key = f.getPackKey(w.save(contents{"file0": uncompressedText}))
	f.writesJobs = true
	return w, key
}

func TestCollectionKeepsTheBaseOfADelta(t *testing.T) {
	t.Parallel()
	f := newFixture(t, servertest.Options{})
	trunk, key := saveBaseAlone(f)
	job := trunk.fork("job")
	f.setKeepLast("job", 1)
	job.save(contents{"file0": "replaced"})
	job.release()
	trunk.releaseAndDelete()
	for range 3 {
		require.Zero(t, f.collect().GetDamagedWorkspaceCount())
	}
	keys, _ := f.listPacks()
	require.Contains(t, keys, key)
	job.requireIntact()
	f.deleteWorkspace("job")
	f.requireEmpty()
}

func TestScrubMarksADeltaThatHasLostItsBase(t *testing.T) {
	f, objects := newScrubFixture(t)
	trunk, key := saveBaseAlone(f)
	trunk.fork("job").save(contents{"file0": "replaced"})
	objects.FlipByte(key, 100)
	f.waitForCorruptRefs("trunk@2", "job@0", "job@1")
}
