package layer

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/deadline"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/freeze"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

// switchParallelism is high because a layer can wait for the writeback of its open files, and the others must not.
const switchParallelism = 512

// Enforcer makes every mounted layer in Directory read-only, for a process that cannot start a Manager.
//
// It keeps the images that many layers share open until Close. Opening an image locks its superblock exclusively, and
// so waits for every running sync of that filesystem, which writes the data of all its layers.
type Enforcer struct {
	Directory string
	// RegistryDirectory and DeadlineDirectory are those of Config.
	RegistryDirectory, DeadlineDirectory string

	// mutex serializes the methods, and guards images, which has the open ones by file name.
	mutex  sync.Mutex
	images map[string]*image
	// isPrepared is true once Prepare has finished before the end of its context. preparedImage is then the shared
	// image that it held, or nil for a device. Both need mutex.
	isPrepared    bool
	preparedImage *image
}

// Prepare opens the shared images ahead of SetAllReadOnly. Call it after each start of a Manager, which may have
// replaced them.
func (e *Enforcer) Prepare(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	err := e.openImages(ctx)
	if err == nil && ctx.Err() == nil {
		e.isPrepared = true
		e.preparedImage = e.images[SharedImageName]
	}
	return err
}

// SyncSharedLayers syncs the shared volume, and returns those of ids whose writes are therefore all stored. That needs
// a volume that has stayed mounted since Prepare, because a new mount reports no earlier failure.
func (e *Enforcer) SyncSharedLayers(ids []string) (syncedIDs []string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(ids) == 0 || !e.isPrepared || e.preparedImage != e.images[SharedImageName] {
		return nil
	}
	shared := e.preparedImage
	if shared == nil {
		device, err := volume.OpenDevice(e.Directory)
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
func (e *Enforcer) openImages(ctx context.Context) error {
	if e.images == nil {
		e.images = map[string]*image{}
	}
	for _, name := range []string{SharedImageName, legacyImageName} {
		if held := e.images[name]; held != nil {
			if held.IsCurrent() {
				held.WasMounted = true // A Manager may have mounted overlays on it since it was opened.
				continue
			}
			delete(e.images, name)
			go held.close() // It may wait for the unmount.
		}
		opened, err := volume.Open(ctx, filepath.Join(e.Directory, name))
		if err == nil {
			e.images[name] = &image{Volume: opened}
		} else if !errors.Is(err, fs.ErrNotExist) || exists(filepath.Join(e.Directory, name)) {
			return err
		}
	}
	return nil
}

// HasOverlays reports whether a layer in Directory may have an overlay, in the registry or in this mount namespace.
// It opens no image.
func (e *Enforcer) HasOverlays() bool {
	identity, err := volume.ReadIdentity(filepath.Join(e.Directory, SharedImageName))
	if errors.Is(err, fs.ErrNotExist) {
		identity, err = volume.ReadIdentity(e.Directory)
	}
	if err != nil {
		return false
	}
	registry, err := overlay.OpenRegistry(e.RegistryDirectory)
	if err != nil {
		return true
	}
	defer registry.Close()
	names, listErr := registry.List()
	if slices.ContainsFunc(names, func(name overlay.Name) bool { return name.Owner == identity }) {
		return true
	}
	table, tableErr := overlay.ReadTable()
	return errors.Join(listErr, tableErr) != nil || table.ContainsOwner(identity)
}

// Close releases the images.
func (e *Enforcer) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, held := range e.images {
		held.close()
	}
	clear(e.images)
}

// SetAllReadOnly sends no request to the lower filesystem, which may have no server. No other process may have the
// layers open. Writes stop before the syncs with which the switches of the superblocks end, but SetAllReadOnly returns
// only after them.
func (e *Enforcer) SetAllReadOnly(ctx context.Context) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	m, err := newManager(ctx, Config{Directory: e.Directory})
	if err != nil {
		return err
	}
	m.isExternal = true
	m.hasPinnedDeadlines = deadline.IsInstalled(e.DeadlineDirectory)
	m.group, _ = watch.NewGroup() // Without it, the flags reach the open files later.
	defer func() {
		m.shared = nil
		m.legacy = nil
		_ = m.closeResources() // Only the group can fail to close.
	}()
	if err := e.openImages(ctx); err != nil {
		return err
	}
	m.shared = e.images[SharedImageName]
	m.legacy = e.images[legacyImageName]
	if m.shared == nil {
		device, err := volume.OpenDevice(e.Directory)
		if err != nil {
			return err
		}
		defer device.Close()
		m.shared = &image{Volume: device}
		if exists(m.getPath(LayersDirectory)) && isWholeFilesystem(e.Directory) {
			if err := freeze.Thaw(device.Root()); err != nil {
				return err
			}
		}
	}
	var registryErr error
	m.registry, registryErr = overlay.OpenRegistry(e.RegistryDirectory) // Without it, the mount table remains.
	return errors.Join(registryErr, m.setMountedLayersReadOnly(ctx))
}

func (m *Manager) setMountedLayersReadOnly(ctx context.Context) error {
	ids, _ := m.List() // A directory of release 0.1.0 has only images.
	var group errgroup.Group
	group.SetLimit(switchParallelism)
	for _, id := range ids {
		if !m.hasOverlay(id) {
			continue
		}
		group.Go(func() error {
			opened, err := m.Open(ctx, id)
			if err != nil {
				return err
			}
			return opened.SetReadOnly(ctx)
		})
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
		if taskErr := m.switchErr.Swap(nil); taskErr != nil {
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
