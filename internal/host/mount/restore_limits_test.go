package mount

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

func (f *fixture) restoreJob(ref string) error {
	request := &tinev1.RestoreRequest{RequestId: "restore", Mount: "job", Ref: ref}
	_, err := f.Restore(f.Context(), f.newCall("restore"), request)
	return err
}

// requireModTimeIsSaved writes a file at a live mtime of a restore, calls afterWrite, and saves the mount.
func requireModTimeIsSaved(t *testing.T, afterWrite func(f *fixture, path string)) {
	f := startFixture(t)
	f.forkWithWork("job")
	path := f.getPath("job") + "/work"
	written, err := os.Stat(path)
	require.NoError(t, err)
	afterWrite(f, path)
	// A restore chooses its live mtimes at random, so the test adds the view of one that has hit the file's.
	views := f.mounts.list()[0].views
	require.NoError(t, views.Add(&view.View{
		ID: views.NewID(), StoredTimes: []tree.Timestamp{{Seconds: 1}},
		Start: written.ModTime().Add(-time.Microsecond), Offsets: []time.Duration{time.Microsecond},
	}))
	require.NoError(t, f.saveMount("job"))
	require.Equal(t, tree.NewTimestamp(written.ModTime()), f.lookUpHead("job").ModTime, backdatedMessage)
}

const backdatedMessage = "the checkpoint has the mtime of a restored file"

func TestFileThatIsWrittenAtALiveTimeOfARestoreKeepsItsModTime(t *testing.T) {
	t.Parallel()
	requireModTimeIsSaved(t, func(*fixture, string) {})
}

func TestFileThatIsWrittenAtALiveTimeOfARestoreKeepsItsModTimeAfterAChmod(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-backdates-new-file", backdatedMessage) {
		return
	}
	requireModTimeIsSaved(t, func(f *fixture, path string) {
		f.waitUntil("a new ctime", func() bool {
			var status unix.Stat_t
			return os.Chmod(path, 0o600) == nil && unix.Stat(path, &status) == nil && status.Ctim != status.Mtim
		})
	})
}

// observedSource calls beforeRead in each Read.
type observedSource struct {
	pack.Source
	beforeRead func()
}

func (s observedSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	s.beforeRead()
	return s.Source.Read(ctx, extent)
}

func TestRestoreOfAFileAboveTheLayersCapacityGivesNoSpace(t *testing.T) {
	t.Parallel()
	const freeBytes = 8 << 20
	f := startFixture(t)
	data := make([]byte, 3*freeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	source := t.TempDir()
	f.writeWork(source, string(data))
	f.importDirectory("large", source)

	// Past twice freeBytes, the restore's next read waits until the layer's restriction has flagged its file.
	f.Reader = snapshot.NewReader(observedSource{f.packs, func() {
		slots, _ := filepath.Glob(f.getPath("job") + "/" + exclude.StagingPrefix + "*/0")
		if len(slots) == 0 {
			return
		}
		f.waitUntil("the restriction", func() bool {
			var status unix.Statx_t
			err := unix.Statx(unix.AT_FDCWD, slots[0], 0, unix.STATX_SIZE, &status)
			return err != nil || status.Size < 2*freeBytes || status.Attributes&unix.STATX_ATTR_IMMUTABLE != 0
		})
	}}, snapshot.ReaderConfig{})
	options := &controlv1.WorkspaceOptions{ExcludePatterns: []string{"filler"}}
	request := &tinev1.ForkRequest{RequestId: "fork", Ref: "main", Name: "job"}
	_, err := f.Fork(t.Context(), f.newCall("fork"), request, options)
	require.NoError(t, err)
	filler, err := os.Create(f.getPath("job") + "/filler")
	require.NoError(t, err)
	for offset := int64(0); offset < f.MaxLayerBytes-freeBytes; offset += freeBytes {
		f.waitUntil("the volume's growth", func() bool {
			return unix.Fallocate(int(filler.Fd()), 0, offset, freeBytes) == nil
		})
	}
	require.NoError(t, filler.Close())
	err = f.restoreJob("large")
	require.Equal(t, errcode.NoSpace, errcode.Classify(err), "%v", err)
}

func TestRestoreReplacesAFileWithTheMaximumLinkCount(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-fails-at-link-limit", `copy up "alias": too many links`) {
		return
	}
	const maxLinkCount = 65_000 // That of ext4.
	f := startFixture(t)
	source := t.TempDir()
	f.writeWork(source, "base")
	require.NoError(t, os.Link(source+"/work", source+"/alias"))
	f.importDirectory("linked", source)
	// The job adds the other names, which is faster than a copy-up of each.
	path := f.forkRef("linked", "job")
	f.writeWork(path, "edited")
	require.NoError(t, os.Mkdir(path+"/links", 0o755))
	for index := range maxLinkCount - 2 {
		require.NoError(t, os.Link(path+"/work", fmt.Sprint(path, "/links/", index)))
	}
	require.NoError(t, f.restoreJob("linked"))
	require.Equal(t, "base", f.checkStatus("job"))
}

func TestRestoreReplacesADirectoryWithALongPathByASymlink(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-fails-for-long-directory-path", unix.EXDEV.Error()) {
		return
	}
	text, err := os.ReadFile("/sys/module/overlay/parameters/redirect_max")
	require.NoError(t, err)
	maxRedirectBytes, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	component := strings.Repeat("n", 63) + "/"
	longPath := strings.Repeat(component, maxRedirectBytes/len(component)+1) + "library"

	f := startFixture(t)
	source, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, source.Close()) }()
	require.NoError(t, source.MkdirAll(longPath, 0o755))
	f.importDirectory("directory", source.Name())
	require.NoError(t, source.Remove(longPath))
	require.NoError(t, source.Symlink("shared", longPath))
	f.importDirectory("symlink", source.Name())

	root, err := os.OpenRoot(f.forkRef("directory", "job"))
	require.NoError(t, err)
	defer func() { require.NoError(t, root.Close()) }()
	require.NoError(t, f.restoreJob("symlink"))
	target, err := root.Readlink(longPath)
	require.NoError(t, err)
	require.Equal(t, "shared", target)
}
