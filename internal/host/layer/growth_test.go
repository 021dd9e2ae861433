package layer

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The reserve for a growth of 4 GiB is many times the 16 MiB that are available before it.
func TestSpaceStaysAvailableDuringALargeGrowth(t *testing.T) {
	disk := createHostDisk(t, "16G", "-E", "lazy_journal_init=1")
	f := newFixture(t, nil)
	f.config = Config{Directory: filepath.Join(disk.path, "layers")}
	f.start(CreateOptions{})
	defer f.stallAllocator()()
	shared := f.manager.shared
	for range 5 {
		require.NoError(t, errors.Join(shared.Resize(16<<20-shared.GetSpace().AvailableBytes), shared.Sync()))
		grown := make(chan struct{})
		var growthErr error
		go func() {
			defer close(grown)
			growthErr = shared.Resize(4 << 30)
		}()
		// ext4 repeats most failed allocations after a commit, so only a long gap would fail a write.
		stat := unix.Statfs_t{Bavail: 1}
		var err error
		for err == nil && stat.Bavail > 0 && !isClosed(grown) {
			err = unix.Fstatfs(shared.Root(), &stat)
		}
		<-grown
		require.NoError(t, errors.Join(err, growthErr))
		require.Positive(t, stat.Bavail)
		require.Greater(t, shared.GetSpace().AvailableBytes, int64(4<<30))
	}
}
