package layer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// createLowerLinks gives the lower directory fileCount empty files, each with the names first/N and second/N.
// It puts them on a tmpfs, whose file handles are as long as those of FUSE.
func (f *fixture) createLowerLinks(fileCount int) {
	f.hasLinks = true
	require.NoError(f, unix.Mount("lower", f.lower, "tmpfs", 0, "mode=755"))
	f.Cleanup(func() { require.NoError(f, unix.Unmount(f.lower, unix.MNT_DETACH)) })
	require.NoError(f, os.Mkdir(filepath.Join(f.lower, "second"), 0o755))
	for index := range fileCount {
		path := fmt.Sprint(f.lower, "/first/", index)
		writeFile(f, path, "")
		require.NoError(f, os.Link(path, fmt.Sprint(f.lower, "/second/", index)))
	}
}

// takeEveryBlock allocates all that the layer may to the file "filler", and the rest to files of one block.
func (f *fixture) takeEveryBlock() {
	file := f.openFile("filler", os.O_WRONLY|os.O_CREATE)
	require.NoError(f, unix.Syncfs(int(file.Fd())))
	for byteCount := int64(64 << 20); byteCount >= volume.BlockSize; {
		size, err := file.Seek(0, io.SeekEnd)
		require.NoError(f, err)
		if err := fd.Fallocate(int(file.Fd()), 0, size, byteCount); err != nil {
			require.ErrorIs(f, err, unix.ENOSPC)
			byteCount /= 2
		}
	}
	require.NoError(f, file.Close())
	// That file may have lacked a further block for its extent tree.
	for index, err := 0, error(nil); !errors.Is(err, unix.ENOSPC); index++ {
		small := f.openFile(fmt.Sprint("filler", index), os.O_WRONLY|os.O_CREATE)
		err = fd.Fallocate(int(small.Fd()), 0, 0, volume.BlockSize)
		require.NoError(f, errors.Join(ignoreENOSPC(err), small.Close()))
	}
}

// openLinkInFullLayer makes overlayfs copy an empty hard link up while no block is free.
func (f *fixture) openLinkInFullLayer() {
	require.NoError(f, os.Chmod(f.getPath("first"), 0o700))
	f.takeEveryBlock()
	file, err := os.OpenFile(f.getPath("first/0"), os.O_WRONLY, 0)
	if !errors.Is(err, unix.ENOSPC) {
		require.NoError(f, errors.Join(err, file.Close()))
	}
}

func (f *fixture) countUncountedEntries() int {
	names, err := overlay.ListUncountedEntries(f.layer.root)
	require.NoError(f, err)
	return len(names)
}

// requireEditOutlastsItsName evicts the overlay's inodes, and then edits the hard link and removes that name.
func (f *fixture) requireEditOutlastsItsName() {
	require.NoError(f, errors.Join(os.Remove(f.getPath("filler")), f.layer.Sync(1), f.layer.mount.EvictInodes()))
	f.writeFile("first/0", "edit")
	require.NoError(f, errors.Join(os.Remove(f.getPath("first/0")), f.layer.mount.EvictInodes()))
	require.Equal(f, "edit", f.readFile("second/0"), "the edit is reverted")
}

// startWithUncountedEntry returns a full layer with inodes of 256 bytes, whose manager runs no periodic check.
func startWithUncountedEntry(t *testing.T) *fixture {
	f := newFixture(t, nil)
	f.config.Directory = createHostDisk(t, "256M", "-I", "256").path
	f.createLowerLinks(1)
	f.start(CreateOptions{})
	f.stopChecks()
	f.openLinkInFullLayer()
	require.Equal(t, 1, f.countUncountedEntries())
	return f
}

func (f *fixture) stopChecks() {
	f.manager.cancel()
	f.manager.loops.Wait()
}

func TestHardLinkKeepsItsCountAfterACopyUpInAFullLayer(t *testing.T) {
	t.Run("a new image needs no repair", func(t *testing.T) {
		f := newMemoryFixture(t, nil)
		f.createLowerLinks(1)
		f.start(CreateOptions{MaxBytes: 8 << 20})
		f.stopChecks()
		f.openLinkInFullLayer()
		f.requireEditOutlastsItsName()
		require.True(t, f.layer.volume.HasLargeInodes())
	})
	t.Run("small inodes are repaired before a mount", func(t *testing.T) {
		f := startWithUncountedEntry(t)
		f.unmount()
		require.NoError(t, f.mount(false))
		f.requireEditOutlastsItsName()
	})
	t.Run("small inodes are repaired while mounted", func(t *testing.T) {
		f := startWithUncountedEntry(t)
		f.reopenLayer()
		require.Eventually(t, func() bool { return f.countUncountedEntries() == 0 }, conditionTimeout, time.Millisecond)
		f.requireEditOutlastsItsName()
	})
}

func TestHardLinkKeepsItsCountIfItIsEvictedBeforeItsRepair(t *testing.T) {
	if knownbug.ExpectFailure(t, "evicted-link-loses-count", "the edit is reverted") {
		return
	}
	startWithUncountedEntry(t).requireEditOutlastsItsName()
}

// The second names of the index's entries take more than the space that the kernel's own directories get.
func TestFullLayerWithManyChangedLinksIsMounted(t *testing.T) {
	f := newMemoryFixture(t, nil)
	f.createLowerLinks(16000)
	f.start(CreateOptions{MaxBytes: 80 << 20})
	f.writeFile("first/0", "edit")
	require.NoError(t, os.RemoveAll(f.getPath("first")))
	f.takeEveryBlock()
	f.unmount()
	require.NoError(t, f.mount(false))
	require.Equal(t, "edit", f.readFile("second/0"))
	require.NoError(t, os.Remove(f.getPath("filler")))
}
