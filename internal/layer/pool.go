package layer

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	poolRetryInterval   = time.Second
	recoveryParallelism = 16
)

// readyVolume is a mounted, empty volume in poolDirectory.
type readyVolume struct {
	volume *volume.Volume
	path   string
}

func (m *Manager) createVolume(ctx context.Context) (*readyVolume, error) {
	if m.guard.budget.Load().sharedBytes == 0 {
		m.guard.prepareSpace()
	}
	if m.guard.budget.Load().sharedBytes == 0 {
		return nil, m.newFullError()
	}
	// An image that is cut short by a crash stays in scratchDirectory, so every image in poolDirectory was complete.
	name := rand.Text() + imageSuffix
	scratchPath, path := m.backing.GetPath(scratchDirectory, name), m.backing.GetPath(poolDirectory, name)
	if err := m.template.WriteImage(scratchPath); err != nil {
		return nil, err
	}
	opened, err := volume.Open(ctx, scratchPath) // The mount writes the superblock, and so flushes the image.
	if err != nil {
		return nil, errors.Join(err, os.Remove(scratchPath))
	}
	if err := os.Rename(scratchPath, path); err != nil {
		m.deleteVolume(opened, scratchPath)
		return nil, err
	}
	warmVolume(opened, path)
	return &readyVolume{opened, path}, nil
}

// warmVolume loads the blocks that Create and Mount need, which would otherwise be read one by one during a fork.
func warmVolume(opened *volume.Volume, path string) {
	const name = overlay.WorkDirectory + "/warm"
	// Failures only cost time here, and are reported by the calls that follow.
	_, _ = readRecord(opened)
	_ = unix.Access(fd.GetPath(opened.Root())+"/"+overlay.UpperDirectory+"/absent", unix.F_OK)
	_ = unix.Mkdirat(opened.Root(), name, 0o700)
	_ = unix.Unlinkat(opened.Root(), name, unix.AT_REMOVEDIR)
	_ = opened.MaskFreeBlocks(path) // It initializes the bitmaps that the first allowance needs.
}

func (m *Manager) fillPool(ctx context.Context) {
	for ctx.Err() == nil {
		ready, err := m.createVolume(ctx)
		if err != nil {
			if ctx.Err() == nil {
				m.config.Logger.Warn("cannot prepare a layer volume", "error", err)
			}
			select {
			case <-time.After(poolRetryInterval):
			case <-ctx.Done():
			}
			continue
		}
		select {
		case m.pool <- ready:
		case <-ctx.Done():
			m.deleteVolume(ready.volume, ready.path)
		}
	}
}

func (m *Manager) takeReadyVolume(ctx context.Context) (*readyVolume, error) {
	select {
	case ready := <-m.pool:
		return ready, nil
	default:
		m.metrics.poolMisses.Inc()
		return m.createVolume(ctx)
	}
}

// deleteVolume closes a volume that is shut down or has no overlay, and deletes its image.
func (m *Manager) deleteVolume(opened *volume.Volume, path string) {
	opened.Close()
	// A process that still holds the volume would keep an unlinked image's blocks.
	if err := errors.Join(os.Truncate(path, 0), os.Remove(path)); err != nil {
		m.config.Logger.Warn("cannot delete a layer volume", "path", path, "error", err)
	}
}

// recoverImages deletes what an earlier Manager left, except the layers that it handed out.
func (m *Manager) recoverImages(ctx context.Context) error {
	for _, name := range []string{usedDirectory, poolDirectory, scratchDirectory} {
		if err := os.MkdirAll(m.backing.GetPath(name), 0o700); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(recoveryParallelism)
	for name, recoverPath := range map[string]func(string) error{
		scratchDirectory: os.Remove,
		poolDirectory:    func(path string) error { return m.recoverPoolImage(ctx, path) },
	} {
		entries, err := os.ReadDir(m.backing.GetPath(name))
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		for _, entry := range entries {
			group.Go(func() error {
				path := m.backing.GetPath(name, entry.Name())
				if err := recoverPath(path); err != nil {
					m.config.Logger.Warn("cannot recover a file of an earlier run; it is kept", "path", path, "error", err)
				}
				return nil
			})
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// recoverPoolImage returns an unused volume to the pool. A power loss can undo the rename by which Create took an
// image, so the record inside the volume decides. It is journaled before any write by a job.
func (m *Manager) recoverPoolImage(ctx context.Context, path string) error {
	opened, err := volume.Open(ctx, path)
	if err != nil {
		return err
	}
	stored, err := readRecord(opened)
	if !errors.Is(err, errNoRecord) {
		opened.Close()
		if err != nil {
			return err
		}
		return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, m.getImagePath(stored.ID), unix.RENAME_NOREPLACE)
	}
	if geometry, err := volume.ReadGeometry(path); err == nil && geometry == m.template.Geometry {
		select {
		case m.pool <- &readyVolume{opened, path}:
			return nil
		default:
		}
	}
	m.deleteVolume(opened, path)
	return nil
}
