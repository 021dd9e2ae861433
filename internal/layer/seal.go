package layer

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/layer/volume"
	"github.com/nuvola-labs/tine/internal/watch"
	"github.com/nuvola-labs/tine/internal/writers/freeze"
)

// sealParallelism is high because a layer can wait for the writeback of its open files, and the others must not.
const sealParallelism = 512

// Sealer makes every mounted layer in Directory read-only, for a process that cannot start a Manager.
//
// It keeps the images that many layers share open until Close. Opening an image locks its superblock exclusively, and
// so waits for every running sync of that filesystem, which writes the data of all its layers.
type Sealer struct {
	Directory string
	// OverlayDevices is that of Config.
	OverlayDevices OverlayDevices

	// mutex serializes the methods, and guards images, which has the open ones by file name.
	mutex  sync.Mutex
	images map[string]*image
	// overlays are those that TrackOverlays has found alive. It needs mutex too.
	overlays overlay.Liveness
	// lastHandle is the reason for which isAnyOverlayHeld last returned true. It needs mutex too.
	lastHandle overlayHandle
	// isPrepared is true once Prepare has finished before the end of its context. preparedImage is then the shared
	// image that it held, or nil for a device. Both need mutex.
	isPrepared    bool
	preparedImage *image
}

// Prepare opens the shared images ahead of Seal. Call it after each start of a Manager, which may have replaced them.
func (s *Sealer) Prepare(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.openImages(ctx)
	if err == nil && ctx.Err() == nil {
		s.isPrepared = true
		s.preparedImage = s.images[SharedImageName]
	}
	return err
}

// SyncSharedLayers syncs the shared volume, and returns those of ids whose writes are therefore all stored. That needs
// a volume that has stayed mounted since Prepare, because a new mount reports no earlier failure.
func (s *Sealer) SyncSharedLayers(ids []string) (syncedIDs []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(ids) == 0 || !s.isPrepared || s.preparedImage != s.images[SharedImageName] {
		return nil
	}
	shared := s.preparedImage
	if shared == nil {
		device, err := volume.OpenDevice(s.Directory)
		if err != nil {
			return nil
		}
		defer device.Close()
		shared = &image{Volume: device}
	}
	if errors.Join(shared.Sync(), shared.Check()) != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		return !exists(shared.GetPath(LayersDirectory, id))
	})
}

// openImages needs mutex.
func (s *Sealer) openImages(ctx context.Context) error {
	if s.images == nil {
		s.images = map[string]*image{}
	}
	for _, name := range []string{SharedImageName, legacyImageName} {
		if held := s.images[name]; held != nil {
			if held.IsCurrent() {
				held.WasMounted = true // A Manager may have mounted overlays on it since it was opened.
				continue
			}
			delete(s.images, name)
			go held.close() // It may wait for the unmount.
		}
		opened, err := volume.Open(ctx, filepath.Join(s.Directory, name))
		if err == nil {
			s.images[name] = &image{Volume: opened}
		} else if !errors.Is(err, fs.ErrNotExist) || exists(filepath.Join(s.Directory, name)) {
			return err
		}
	}
	return nil
}

// HasMounts reports whether this mount namespace may have an overlay of a layer in Directory. It opens no image.
func (s *Sealer) HasMounts() bool {
	return s.findOverlays(func(*overlay.Table, string) bool { return false })
}

// TrackOverlays is HasMounts that also counts each overlay that an earlier call has seen, for as long as anything uses
// that, and each of OverlayDevices that a process can change. Seal covers those too.
func (s *Sealer) TrackOverlays() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findOverlays(s.overlays.Update) || s.isAnyOverlayHeld()
}

// isAnyOverlayHeld needs mutex. It reads /proc again only once the last handle has been closed.
func (s *Sealer) isAnyOverlayHeld() bool {
	if s.lastHandle.isOpen() {
		return true
	}
	s.lastHandle = overlayHandle{}
	for _, handle := range s.OverlayDevices.findHandles(s.OverlayDevices.listIDs()) {
		s.lastHandle = handle
	}
	return s.lastHandle != overlayHandle{}
}

func (s *Sealer) findOverlays(hasOthers func(table *overlay.Table, owner string) bool) bool {
	identity, err := volume.ReadIdentity(filepath.Join(s.Directory, SharedImageName))
	if errors.Is(err, fs.ErrNotExist) {
		identity, err = volume.ReadIdentity(s.Directory)
	}
	table, tableErr := overlay.ReadTable()
	return err == nil && (tableErr != nil || hasOthers(table, identity) || table.ContainsOwner(identity))
}

// Close releases the images.
func (s *Sealer) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range s.images {
		held.close()
	}
	clear(s.images)
}

// Seal sends no request to the lower filesystem, which may have no server. No other process may have the layers open.
// Writes stop before the syncs with which the switches of the superblocks end, but Seal returns only after them.
func (s *Sealer) Seal(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m, err := newManager(ctx, Config{Directory: s.Directory})
	if err != nil {
		return err
	}
	m.isSealing = true
	m.group, _ = watch.NewGroup() // Without it, the flags reach the open files later.
	defer func() {
		m.shared = nil
		m.legacy = nil
		_ = m.closeResources() // Only the group can fail to close.
	}()
	if err := s.openImages(ctx); err != nil {
		return err
	}
	m.shared = s.images[SharedImageName]
	m.legacy = s.images[legacyImageName]
	if m.shared == nil {
		device, err := volume.OpenDevice(s.Directory)
		if err != nil {
			return err
		}
		defer device.Close()
		m.shared = &image{Volume: device}
		if exists(m.getPath(LayersDirectory)) && isWholeFilesystem(s.Directory) {
			if err := freeze.Thaw(device.Root()); err != nil {
				return err
			}
		}
	}
	return m.sealMountedLayers(ctx, &s.overlays, s.OverlayDevices)
}

func (m *Manager) sealMountedLayers(ctx context.Context, tracked *overlay.Liveness, devices OverlayDevices) error {
	ids, _ := m.List() // A directory of release 0.1.0 has only images.
	var group errgroup.Group
	group.SetLimit(sealParallelism)
	startSeal := func(id string) {
		group.Go(func() error {
			opened, err := m.Open(ctx, id)
			if err != nil {
				return err
			}
			return opened.SetReadOnly(ctx)
		})
	}
	var unlistedIDs []string
	for _, id := range ids {
		if name := m.getOverlayName(id); m.startupMounts.Contains(name) || tracked.Contains(name) {
			startSeal(id)
		} else {
			unlistedIDs = append(unlistedIDs, id)
		}
	}
	for id := range devices.findHandles(unlistedIDs) { // The other layers do not wait for this search.
		startSeal(id)
	}
	err := group.Wait()
	recordHealth := func(opened *volume.Volume) {
		if err != nil { // A layer may still take writes.
			opened.RecordWarnings()
		} else {
			opened.RecordSync()
		}
	}
	for _, opened := range m.listOpenLayers() {
		if opened.task != nil {
			select {
			case <-opened.task.done:
			case <-ctx.Done():
			}
		}
		if taskErr := m.sealErr.Swap(nil); taskErr != nil {
			err = errors.Join(err, *taskErr)
		}
		if !opened.isShared() {
			recordHealth(opened.volume.Volume)
		}
		opened.Close()
	}
	recordHealth(m.shared.Volume) // No Manager may follow before a reboot.
	return errors.Join(err, ctx.Err())
}
