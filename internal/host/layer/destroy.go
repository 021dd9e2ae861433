package layer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// releaseInterval groups the releases of overlays, each of which syncs all layers.
	releaseInterval = time.Second
	// busyDeletionTimeout bounds the wait for the deletion of a layer that a job still uses.
	busyDeletionTimeout = 2 * time.Second
)

// Destroy deletes the layer with all of its changes, and closes it. Its space returns in the background.
// It detaches the mount if there is one; the writes of processes that still use it fail.
// A power loss can undo it until CommitDeletions has returned.
func (l *Layer) Destroy() error {
	if !l.markClosed() {
		return errcode.NotFound.Errorf("layer %s is closed or destroyed", l.id)
	}
	defer l.manager.setLayer(l.id, nil)
	var err error
	if !l.isShared() && l.mayHaveOverlay {
		err = l.volume.Shutdown() // It stops the overlay's users, and spares the writeback of data that nobody needs.
	}
	l.setDeadlineReadOnly(true)
	l.releaseDeadline()
	isBusy := false
	if l.mount.IsOpen() && err == nil {
		_ = l.tryDetach() // The mount stays open if it is busy.
		isBusy = l.mount.IsOpen()
		if isBusy {
			l.detached = l.manager.registry.Find(l.getOverlayName())
			err = l.mount.Detach()
		}
	}
	failpoint.Reach("layer-destroy")
	if err == nil {
		err = l.removeFiles(isBusy)
	} else {
		l.closeDescriptors()
	}
	if err != nil {
		return fmt.Errorf("destroy layer %s: %w", l.id, err)
	}
	return nil
}

// CommitDeletions makes every completed Destroy durable. It can wait for other layers' writeback.
func (m *Manager) CommitDeletions() error { return m.shared.Commit() }

// removeFiles moves the layer to a scratch directory, and then deletes it and closes its descriptors in the background.
// The move of an image is durable on return. With shouldWait so is any, and the layer's files take no more writes.
func (l *Layer) removeFiles(shouldWait bool) error {
	m := l.manager
	name := rand.Text()
	path := l.volume.GetPath(l.path)
	scratchPath := m.shared.GetPath(scratchDirectory, name)
	if l.imagePath != "" {
		path = l.imagePath
		scratchPath = filepath.Join(filepath.Dir(filepath.Dir(path)), scratchDirectory, name+imageSuffix)
	}
	if err := m.shared.LendSpace(0, nil, func() error { return os.Rename(path, scratchPath) }); err != nil {
		l.closeDescriptors()
		return err
	}
	m.registry.Remove(l.getOverlayName()) // l.detached keeps the superblock.
	deleted := make(chan struct{})
	m.background.Go(func() {
		if l.imagePath != "" {
			close(deleted)
			l.closeDescriptors()
			m.deleteImage(scratchPath)
			return
		}
		defer l.closeDescriptors()
		l.stopTask()
		m.deleteTree(name)
		l.releaseOverlay(shouldWait, deleted)
	})
	if !shouldWait && l.imagePath == "" {
		return nil
	}
	err := fd.SyncDirectory(filepath.Dir(path))
	if shouldWait {
		select {
		case <-deleted:
		case <-time.After(busyDeletionTimeout):
		}
	}
	return err
}

// releaseOverlay follows the deletion, so that its sync skips the deleted data. It closes stopped once the files that
// jobs still have open take no more writes.
func (l *Layer) releaseOverlay(isBusy bool, stopped chan struct{}) {
	stopWriters := func(mount *overlay.Mount) {
		if mount.IsOpen() {
			// A file that stays writable only wastes space, until its job ends.
			_ = l.getFlagTarget(mount).SetOpenFiles()
		}
	}
	if isBusy {
		stopWriters(l.detached)
	}
	close(stopped)
	if l.detached.IsOpen() {
		tick.Sleep(l.manager.lifetime, releaseInterval-time.Duration(time.Now().UnixNano())%releaseInterval)
		l.releaseDetached()
	}
	inContainer, release := l.findOverlay()
	defer release()
	stopWriters(inContainer)
}

// deleteTree deletes a name in the shared volume's scratch directory, while a job may still be adding to it.
func (m *Manager) deleteTree(name string) {
	walker := fd.Walker{
		Enter: func(directory int, _ fd.Entry) error {
			return errors.Join(immutable.SetFlags(directory, immutable.Flag, false),
				immutable.SetAppendOnly(directory, false))
		},
		Visit: deleteFile,
		Leave: func(_ int, entry fd.Entry) error { return unix.Unlinkat(entry.Parent, entry.Name, unix.AT_REMOVEDIR) },
	}
	err := walker.Walk(m.lifetime, m.shared.Root(), scratchDirectory+"/"+name)
	for errors.Is(err, unix.ENOTEMPTY) || errors.Is(err, unix.EISDIR) {
		err = walker.Walk(m.lifetime, m.shared.Root(), scratchDirectory+"/"+name)
	}
	if err != nil && m.lifetime.Err() == nil {
		m.config.Logger.Warn("cannot delete a layer's files; the next start tries again", "name", name, "error", err)
	}
}

// deleteFile also truncates a large file, whose blocks a job could keep by a descriptor.
func deleteFile(entry fd.Entry) error {
	var stat unix.Stat_t
	_ = unix.Fstatat(entry.Parent, entry.Name, &stat, unix.AT_SYMLINK_NOFOLLOW) // The unlink reports a failure.
	if stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Blocks*512 < minLayerBytes {
		if err := unix.Unlinkat(entry.Parent, entry.Name, 0); !errors.Is(err, unix.EPERM) {
			return err
		}
	}
	file, err := fd.OpenFile(entry.Parent, entry.Name)
	if err != nil {
		return err
	}
	defer fd.Close(file)
	err = errors.Join(immutable.ClearFlags(file, -1), unix.Unlinkat(entry.Parent, entry.Name, 0))
	_ = unix.Truncate(fd.GetPath(file), 0) // It fails for a running program.
	return err
}

func (m *Manager) deleteImage(path string) {
	// A process that still holds the volume would keep an unlinked image's blocks.
	if err := errors.Join(os.Truncate(path, 0), os.Remove(path)); err != nil {
		m.config.Logger.Warn("cannot delete a layer's image", "path", path, "error", err)
	}
	if m.legacy != nil && m.shared != nil && !m.hasLegacyImage() {
		_ = errors.Join(m.legacy.Commit(), m.legacy.Resize(-volume.NoLimit)) // The next start deletes it.
	}
}
