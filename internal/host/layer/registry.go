package layer

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
)

// openRegistry follows openDirectory. It drops the overlays whose layers Config.Directory does not have.
func (m *Manager) openRegistry() (err error) {
	m.registry, err = overlay.OpenRegistry(m.config.RegistryDirectory)
	if err != nil {
		return err
	} else if m.registry == nil {
		return m.createRegistry()
	}
	names, err := m.registry.List()
	if err != nil {
		return err
	}
	ids, err := m.List()
	if err != nil {
		return err
	}
	hasLayer := map[overlay.Name]bool{}
	for _, id := range ids {
		hasLayer[m.getOverlayName(id)] = true
	}
	for _, name := range slices.DeleteFunc(names, func(name overlay.Name) bool { return hasLayer[name] }) {
		m.registry.Remove(name)
	}
	return nil
}

func (m *Manager) createRegistry() (err error) {
	m.registry, err = overlay.CreateRegistry()
	if err != nil || m.config.RegistryDirectory == "" {
		return err
	}
	if err := m.registry.Pin(m.config.RegistryDirectory); err != nil {
		m.config.Logger.Warn(
			"cannot pin the overlay registry; after `umount --lazy` only this worker reaches an overlay", "error", err)
	}
	return nil
}

// closeRegistry removes the pin of an empty registry.
func (m *Manager) closeRegistry() error {
	defer m.registry.Close()
	if m.registry == nil || m.config.RegistryDirectory == "" {
		return nil
	}
	if names, err := m.registry.List(); err != nil || len(names) > 0 {
		return err
	}
	return overlay.UnpinRegistry(m.config.RegistryDirectory)
}

// hasOverlay reports whether the layer id has an overlay in the registry, or had one in this namespace at the start.
func (m *Manager) hasOverlay(id string) bool {
	name := m.getOverlayName(id)
	registered := m.registry.Find(name)
	defer registered.Close()
	return registered.IsOpen() || m.startupMounts.Contains(name)
}

// adoptRegistered follows the search for l.mount in Open. Without a mount, the next Mount attaches the registered
// overlay again. An overlay that an earlier release or another mount namespace created gets its entry here.
func (l *Layer) adoptRegistered() error {
	m := l.manager
	registered := m.registry.Find(l.getOverlayName())
	switch {
	case registered.IsOpen() && l.mount.IsOpen():
		registered.Close()
	case registered.IsOpen() && (l.mayHaveOverlay || registered.IsFailed()):
		l.detached = registered
	case m.isExternal:
		registered.Close()
	default: // A registered overlay is that of another copy of the image.
		registered.Close()
		m.registry.Remove(l.getOverlayName())
		if l.mount.IsOpen() {
			return m.registry.Adopt(l.getOverlayName(), l.mount)
		}
	}
	return nil
}

// unregisterOverlay drops the layer's references to an overlay that is not at its path, and that must be read-only.
// It needs mountMutex, or a closed layer. If no job uses the overlay, it waits for a sync of the layer's filesystem.
func (l *Layer) unregisterOverlay() {
	if l.mayHaveOverlay { // Otherwise the image may have holes, on which a sync before Mount fails on a full disk.
		l.recordStop()
	}
	l.releaseDeadline()
	l.manager.registry.Remove(l.getOverlayName())
	l.releaseDetached()
}

func (l *Layer) releaseDetached() {
	if l.detached.IsOpen() {
		superblock := l.detached.GetSuperblock()
		l.detached.Close()
		l.mayHaveOverlay = !superblock.IsKnownGone()
	}
}
