package layer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// CreateOptions describe a new layer.
type CreateOptions struct {
	// MaxBytes, unless it is 0, gives the layer a volume of its own, where the kernel limits its data and directories.
	MaxBytes int64
	// UID, GID, RootMode and RootModTime are the attributes of the mount's root directory.
	UID, GID    uint32
	RootMode    uint32
	RootModTime time.Time
}

// Create makes an empty layer, whose first capture is relative to the base as the head.
// The id has 1 to 64 letters, digits, "-" or "_", and must be unique in the directory.
//
// Create need not flush. After a power loss the layer exists if any write to it is durable.
func (m *Manager) Create(ctx context.Context, id string, options CreateOptions) (*Layer, error) {
	if options.MaxBytes < 0 || options.MaxBytes > m.config.CapacityBytes {
		return nil, errcode.InvalidArgument.Errorf("max bytes %d: expected 0 to %d, the layer capacity of this host",
			options.MaxBytes, m.config.CapacityBytes)
	}
	return m.registerLayer(id, func() (*Layer, error) {
		l := m.newLayer(id)
		if imagePath, _ := m.findImage(id); imagePath != "" || exists(m.shared.GetPath(l.path)) {
			return nil, errcode.AlreadyExists.Errorf("layer %s exists", id)
		}
		if err := l.create(ctx, options); err != nil {
			_ = l.removeFiles(true) // What remains has no file of a job, so Open deletes it.
			return nil, fmt.Errorf("create layer %s: %w", id, err)
		}
		return l, nil
	})
}

func (m *Manager) newLayer(id string) *Layer {
	return &Layer{manager: m, id: id, volume: m.shared, path: LayersDirectory + "/" + id, root: -1}
}

func (l *Layer) create(ctx context.Context, options CreateOptions) (err error) {
	m := l.manager
	if options.MaxBytes > 0 {
		err = l.createVolume(ctx, options.MaxBytes)
	} else {
		err = m.allocator.admitLayer(m.shared, 0)
		if err == nil {
			err = unix.Mkdirat(m.shared.Root(), l.path, 0o700)
		}
	}
	if err == nil {
		l.root, err = fd.OpenDirectory(l.volume.Root(), l.path)
	}
	if err == nil {
		err = createOverlayDirectories(l.root, options)
	}
	failpoint.Reach("layer-create")
	if err == nil { // The journal orders the record after the directories, and before every write by a job.
		err = l.updateRecord(func(stored *record) {
			*stored = record{Version: recordVersion, ID: l.id, MaxBytes: options.MaxBytes}
		})
	}
	if err == nil && !l.isShared() {
		err = l.volume.SetLimit(options.MaxBytes)
	}
	if err == nil {
		l.tracker, err = capture.NewEmptyTracker(ctx, l.newTrackerConfig())
	}
	l.usage.growth = m.usageLimiter.getGrowth()
	return err
}

// createVolume makes an image with room for twice maxBytes, for WithExtraSpace.
func (l *Layer) createVolume(ctx context.Context, maxBytes int64) error {
	m := l.manager
	format := volume.Format{
		InodeCount: min(max(min(maxBytes/volume.BlockSize, 256<<10), maxBytes>>15, minInodeCount),
			m.config.InodeCount) + volume.RestoreSpareCount,
		JournalBytes: min(max(maxBytes/64, 4<<20), 16<<20),
	}
	_, hostBytes := volume.MeasureFilesystem(m.config.Directory)
	format.CapacityBytes = min(volume.GetImageBytes(2*maxBytes), hostBytes) + format.GetMetadataBytes() + 128<<20
	if err := m.allocator.admitLayer(m.shared, format.GetMetadataBytes()+minLayerBytes); err != nil {
		return err
	}
	l.imagePath = m.getPath(scratchDirectory, rand.Text()+imageSuffix)
	created, err := volume.Create(ctx, l.imagePath, format)
	if err != nil {
		return err
	}
	l.volume = &image{Volume: created}
	l.path = "."
	if err := created.CreateRestoreSpares(); err != nil {
		return err
	}
	if err := created.Configure(maxBytes + minLayerBytes); err != nil {
		return err
	}
	m.allocator.growNow(l.volume)
	path := m.getPath(imagesDirectory, l.id+imageSuffix)
	if err := renameExclusively(l.imagePath, path); err != nil {
		return err
	}
	l.imagePath = path
	return fd.SyncDirectory(filepath.Dir(path))
}

func createOverlayDirectories(root int, options CreateOptions) error {
	modTime := unix.Timespec{Sec: options.RootModTime.Unix(), Nsec: int64(options.RootModTime.Nanosecond())}
	return cmp.Or(
		unix.Mkdirat(root, overlay.WorkDirectory, 0o700),
		unix.Mkdirat(root, overlay.UpperDirectory, 0o700),
		unix.Fchownat(root, overlay.UpperDirectory, int(options.UID), int(options.GID), 0),
		unix.Fchmodat(root, overlay.UpperDirectory, options.RootMode&0o7777, 0),
		unix.UtimesNanoAt(root, overlay.UpperDirectory, []unix.Timespec{modTime, modTime}, 0),
	)
}

// Open opens an existing layer. If its overlay is still mounted, the layer adopts the mount without disturbing its
// users. The first capture is relative to the base.
func (m *Manager) Open(ctx context.Context, id string) (*Layer, error) {
	return m.registerLayer(id, func() (*Layer, error) {
		l := m.newLayer(id)
		err := l.open(ctx)
		if err == nil {
			return l, nil
		}
		if errors.Is(err, errNoRecord) && removeEmptyUpperDirectory(l.root) {
			// If another power loss brought it back, it would hide the layer that is next created with this id.
			if err := l.removeFiles(true); err != nil {
				return nil, fmt.Errorf("delete the unused layer %s: %w", id, err)
			}
			return nil, errcode.NotFound.Errorf("layer %s was lost in a crash, before any write to it was durable", id)
		}
		l.closeDescriptors()
		if l.imagePath == "" && l.root < 0 && errors.Is(err, fs.ErrNotExist) {
			return nil, errcode.NotFound.Errorf("layer %s does not exist", id)
		}
		return nil, errcode.Classify(err).Errorf("open layer %s: %w", id, err)
	})
}

// removeEmptyUpperDirectory reports whether the layer holds no job's file.
func removeEmptyUpperDirectory(root int) bool {
	err := unix.Unlinkat(root, overlay.UpperDirectory, unix.AT_REMOVEDIR)
	return err == nil || errors.Is(err, unix.ENOENT)
}

func (l *Layer) open(ctx context.Context) (err error) {
	m := l.manager
	var host *volume.Volume
	l.imagePath, host = m.findImage(l.id)
	if l.imagePath != "" {
		// Release 0.1.0 makes an empty image for a mount whose layer is in the shared volume.
		if !m.isExternal && unix.Faccessat(l.volume.Root(), l.path, unix.F_OK, 0) == nil {
			return errcode.Corrupt.Errorf("it exists twice, after a downgrade; move the image %s away, and restart "+
				"the daemon", l.imagePath)
		}
		opened, err := m.openImage(ctx, l.imagePath, host)
		if err != nil {
			return err
		}
		l.volume = opened
		l.path = "."
	}
	l.root, err = fd.OpenDirectory(l.volume.Root(), l.path)
	if err != nil {
		return err
	}
	if !m.isExternal { // Even a read of the record waits while a sync writes its block.
		l.record, err = readRecord(l.root)
		if err != nil {
			return err
		}
		l.record.HasFlags = l.record.HasFlags || hasFlagMarker(l.root)
	}
	if !l.isShared() && !m.isExternal {
		if err := l.configureVolume(); err != nil {
			return err
		}
	}
	_, wasLeftMounted := m.leftMounted.LoadAndDelete(l.id)
	l.mayHaveOverlay = l.volume.WasMounted || wasLeftMounted
	l.mount = m.startupMounts.Find(l.getOverlayName())
	// An overlay keeps its volume mounted.
	if l.mount != nil && !l.mayHaveOverlay && !l.mount.IsFailed() { // It is that of another copy of the image.
		l.mount.Close()
	} else if l.mount == nil && l.mayHaveOverlay {
		table, err := overlay.ReadTable()
		if err != nil {
			return err
		}
		l.mount = table.Find(l.getOverlayName())
	}
	if err := l.adoptRegistered(); err != nil {
		return err
	}
	held := l.getHeldMount()
	if held.IsOpen() {
		l.isReadOnly, _ = held.IsReadOnly() // A mount that cannot be examined takes no write.
	}
	l.mayHaveUnmarkedFlags = !held.IsOpen() || held.IsFailed()
	l.isReadOnly = l.isReadOnly || l.record.HasFlags
	l.usage.measured = amount{volume.NoLimit, volume.NoLimit}
	l.tracker = capture.NewTracker(l.newTrackerConfig())
	return nil
}

func (l *Layer) configureVolume() error {
	if err := l.volume.Configure(l.getMaxBytes()); err != nil {
		return err
	}
	failpoint.Reach("layer-adopt")
	l.manager.allocator.growNow(l.volume)
	return nil
}

// DeleteImage deletes a layer that Open cannot open.
func (m *Manager) DeleteImage(id string) error {
	_, err := m.registerLayer(id, func() (*Layer, error) {
		l := m.newLayer(id)
		l.imagePath, _ = m.findImage(id)
		return nil, l.removeFiles(true)
	})
	return err
}
