package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The names in Config.Directory. The shared volume has LayersDirectory and scratchDirectory.
const (
	// SharedImageName is the image of the shared volume, unless Config.Directory is a device's own filesystem.
	SharedImageName = "shared.img"
	// LayersDirectory has a directory for each layer, named by its ID.
	LayersDirectory = "directories"
	imagesDirectory = "used"
	// scratchDirectory is emptied without a look at its content.
	scratchDirectory = "scratch"
	// stagingDirectory holds temporary mount points.
	stagingDirectory = "staging"
	imageSuffix      = ".img"
)

func exists(path string) bool { return unix.Access(path, unix.F_OK) == nil }

func (m *Manager) getPath(elements ...string) string {
	return filepath.Join(m.config.Directory, filepath.Join(elements...))
}

// recoverStaging removes the mount points that an earlier Manager left.
func (m *Manager) recoverStaging() error {
	path := m.getPath(stagingDirectory)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if err := overlay.RemoveMountPoint(filepath.Join(path, entry.Name())); err != nil {
			m.config.Logger.Warn(
				"cannot remove an old mount point", "directory", path, "name", entry.Name(), "error", err,
			)
		}
	}
	m.unmountStaging()
	return err
}

// enableStaging puts the mount points into a tmpfs, because layers must be mounted on a full disk too.
func (m *Manager) enableStaging() error {
	m.unmountStaging()
	m.features.needsStaging = true
	const flags = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	path := m.getPath(stagingDirectory)
	err := unix.Mount("tine-staging", path, "tmpfs", flags, "mode=700")
	if err == nil { // Mounts inside it then reach no other namespace.
		err = unix.Mount("", path, "", unix.MS_PRIVATE, "")
	}
	return os.NewSyscallError("mount", err)
}

func (m *Manager) unmountStaging() {
	_ = unix.Unmount(m.getPath(stagingDirectory), unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // It is often no mount.
}

// openDirectory opens or creates the shared volume, and deletes what an earlier Manager left, except its layers.
func (m *Manager) openDirectory(ctx context.Context) error {
	m.deleteScratchImages(m.config.Directory)
	if err := m.openLegacy(ctx); err != nil {
		return err
	}
	if err := m.openShared(ctx, m.legacy != nil || len(m.listImageIDs()) > 0); err != nil {
		return err
	}
	if err := errors.Join(m.deleteEmptyLegacy(), m.shared.Configure(volume.NoLimit)); err != nil {
		return err
	}
	m.allocator.growNow(m.shared)
	for _, path := range []string{m.shared.GetPath(LayersDirectory), m.shared.GetPath(scratchDirectory),
		m.getPath(imagesDirectory), m.getPath(scratchDirectory)} {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	m.shared.SpareInodeCount = sharedSpareInodeCount
	m.shared.CreateSpareInodes()
	space := m.shared.GetSpace()
	m.config.InodeCount = cmp.Or(
		m.config.InodeCount, min((space.InodeCount+space.FreeInodeCount)/2, maxDefaultInodeCount),
	)
	names, err := fd.ReadNamesAt(m.shared.Root(), scratchDirectory)
	m.background.Go(func() {
		for _, name := range names {
			m.deleteTree(name)
		}
	})
	return errors.Join(err, m.usageLimiter.setMargin())
}

func (m *Manager) openShared(ctx context.Context, hasImages bool) (err error) {
	directory := m.config.Directory
	path := m.getPath(SharedImageName)
	if exists(path) {
		m.shared, err = m.openImage(ctx, path, nil)
		if err != nil {
			return err
		}
		return m.shared.recordWrites()
	}
	hasLayers := exists(m.getPath(LayersDirectory))
	if m.config.MustExist && !hasLayers && !hasImages {
		return errcode.FailedPrecondition.Errorf(
			"%s has no %s, which holds this host's mounts", directory, SharedImageName,
		)
	}
	device, err := volume.OpenDevice(directory)
	if err != nil {
		return err
	} else if isWholeFilesystem(directory) && device.IsJournaledExt4() {
		return m.adoptDevice(ctx, device)
	}
	device.Close()
	if hasLayers { // Hiding these layers would look like a power loss before their first write.
		return errcode.FailedPrecondition.Errorf(
			"%s has layers that were made on a journaled ext4 filesystem of its own, "+
				"and is no longer the root of one; mount a filesystem there that holds them",
			directory,
		)
	}
	created, err := volume.Create(ctx, path+".new", m.planSharedFormat())
	if err != nil {
		return err
	}
	m.shared = &image{Volume: created}
	return errors.Join(os.Rename(path+".new", path), fd.SyncDirectory(directory))
}

// planSharedFormat fixes what ext4 cannot change later. The inode table and the journal are allocated at once.
func (m *Manager) planSharedFormat() volume.Format {
	const maxCapacityBytes, bytesPerInode = 2 << 40, 32 << 10
	freeBytes, totalBytes := volume.MeasureFilesystem(m.config.Directory)
	capacityBytes := min(totalBytes, maxCapacityBytes)
	inodeCount := min(freeBytes/bytesPerInode, m.config.MaxHeadroomBytes/2/volume.InodeSize, 32<<20)
	inodeCount = max(inodeCount, min(capacityBytes/bytesPerInode, 512<<10), 2*m.config.InodeCount, minInodeCount)
	return volume.Format{
		CapacityBytes: capacityBytes, InodeCount: min(inodeCount, capacityBytes/(2*volume.BlockSize)),
		JournalBytes: max(min(capacityBytes/128, m.config.MaxHeadroomBytes/8, 256<<20), 4<<20),
	}
}

// isWholeFilesystem is false for a bind mount of a subdirectory, such as a container's volume.
func isWholeFilesystem(directory string) bool {
	root, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(root)
	id, _ := fd.GetMountID(root)                // No mount has the ID 0.
	path, _ := filepath.EvalSymlinks(directory) // No mount has an empty path.
	mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.ID != id, mount.ID == id
	})
	return len(mounts) == 1 && mounts[0].Mountpoint == path && mounts[0].Root == "/"
}

// listImageRoots returns the directories that can have an imagesDirectory.
func (m *Manager) listImageRoots() []string {
	if m.legacy == nil {
		return []string{m.config.Directory}
	}
	return []string{m.config.Directory, m.legacy.GetPath()}
}

func (m *Manager) deleteScratchImages(root string) {
	paths, _ := filepath.Glob(filepath.Join(root, scratchDirectory, "*"+imageSuffix)) // The pattern is valid.
	for _, path := range paths {
		m.deleteImage(path)
	}
}

func renameExclusively(oldPath, newPath string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE); err != nil {
		return fmt.Errorf("rename %s to %s: %w", oldPath, newPath, err)
	}
	return nil
}

func (m *Manager) listImageIDs() (ids []string) {
	for _, root := range m.listImageRoots() {
		names, _ := fd.ReadNamesAt(unix.AT_FDCWD, filepath.Join(root, imagesDirectory)) // It may not exist yet.
		for _, name := range names {
			if id, isImage := strings.CutSuffix(name, imageSuffix); isImage {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// List returns the IDs of all layers that were created and not destroyed, open or not.
func (m *Manager) List() ([]string, error) {
	ids, err := fd.ReadNamesAt(m.shared.Root(), LayersDirectory)
	return append(ids, m.listImageIDs()...), err
}

// findImage returns the path of a layer's own image, or "". host is the volume that holds it, if that is an image too.
func (m *Manager) findImage(id string) (path string, host *volume.Volume) {
	for index, root := range m.listImageRoots() {
		path = filepath.Join(root, imagesDirectory, id+imageSuffix)
		if errors.Is(unix.Access(path, unix.F_OK), unix.ENOENT) {
			continue
		} else if index > 0 {
			host = m.legacy.Volume
		}
		return path, host
	}
	return "", nil
}

// releaseHeadroom returns the shared volume's free space to the host, unless an overlay may still write to it.
func (m *Manager) releaseHeadroom() {
	ids, listErr := m.List()
	table, tableErr := overlay.ReadTable()
	registered, registryErr := m.registry.List()
	if errors.Join(listErr, tableErr, registryErr, m.shared.GetFailure()) != nil || len(registered) > 0 {
		return
	}
	if !slices.ContainsFunc(ids, func(id string) bool { return table.Contains(m.getOverlayName(id)) }) {
		m.allocator.resize(m.shared, -volume.NoLimit)
	}
}

// getSpoolDirectory returns a directory for unnamed files, outside the layers' filesystem.
func (m *Manager) getSpoolDirectory() string {
	if m.shared.IsImage() {
		return m.config.Directory
	}
	return filepath.Dir(m.config.Directory)
}
