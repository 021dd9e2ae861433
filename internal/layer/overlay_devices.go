package layer

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/mounttable"
	"github.com/nuvola-labs/tine/internal/writers/handles"
)

// OverlayDevices is a directory with a symlink from the id of each layer that may have an overlay to that overlay's
// device number. By that a Sealer finds an overlay that is in no mount namespace. If it is empty, nothing is recorded.
type OverlayDevices string

func (d OverlayDevices) add(id string, superblock overlay.Superblock) error {
	if d == "" {
		return nil
	}
	if device, isRecorded := d.read(id); isRecorded && device == uint64(superblock) {
		return nil
	}
	d.remove(id)
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	return os.Symlink(strconv.FormatUint(uint64(superblock), 10), filepath.Join(string(d), id))
}

func (d OverlayDevices) remove(id string) {
	if d != "" {
		_ = unix.Unlink(filepath.Join(string(d), id)) // It may not exist, and a stale link at most causes a seal.
	}
}

func (d OverlayDevices) read(id string) (device uint64, isRecorded bool) {
	target, _ := os.Readlink(filepath.Join(string(d), id)) // An empty target is no number.
	device, err := strconv.ParseUint(target, 10, 64)
	return device, d != "" && err == nil && device != 0
}

func (d OverlayDevices) listIDs() []string {
	ids, _ := fd.ReadNamesAt(unix.AT_FDCWD, string(d)) // The directory is created with its first link.
	return ids
}

// recordOverlayDevice needs an open mount. A failure, as on a full disk, must not keep the layer from being mounted.
func (l *Layer) recordOverlayDevice() {
	if err := l.manager.config.OverlayDevices.add(l.id, l.mount.GetSuperblock()); err != nil {
		l.manager.config.Logger.Warn("cannot record an overlay's device number; after `umount --lazy` only a running "+
			"worker stops its writes", "layer", l.id, "error", err)
	}
}

// setMayHaveOverlay needs mountMutex, or a layer that no other goroutine uses.
func (l *Layer) setMayHaveOverlay(mayHaveOverlay bool) {
	l.mayHaveOverlay = mayHaveOverlay
	if !mayHaveOverlay {
		l.manager.config.OverlayDevices.remove(l.id)
	}
}

// overlayHandle is a reference by which a process can change the overlay with the number device.
type overlayHandle struct {
	path   string
	device uint64
}

// isOpen sends no request to a FUSE server.
func (h overlayHandle) isOpen() bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, h.path, unix.AT_STATX_DONT_SYNC, 0, &stat) == nil &&
		unix.Mkdev(stat.Dev_major, stat.Dev_minor) == h.device
}

// findHandles returns a handle for each of ids whose overlay has one. It reads /proc only if an id has a link.
func (d OverlayDevices) findHandles(ids []string) map[string]overlayHandle {
	found := map[string]overlayHandle{}
	startedAt := time.Now()
	for _, id := range ids {
		device, isRecorded := d.read(id)
		if !isRecorded {
			continue
		}
		candidates, _ := handles.FindSince(device, startedAt) // One of its two scans may have succeeded.
		if len(candidates) > 0 && !isDeviceReused(id, device, candidates[0].PID) {
			found[id] = overlayHandle{candidates[0].Path, device}
		}
	}
	return found
}

// isDeviceReused reports whether the mount table of process pid has device for anything but the layer id.
func isDeviceReused(id string, device uint64, pid int) bool {
	table, _ := mounttable.Read(strconv.Itoa(pid)) // The process may have exited, and a needless seal loses nothing.
	return slices.ContainsFunc(table, func(mount *mountinfo.Info) bool {
		return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device && mount.Source != getSource(id)
	})
}
