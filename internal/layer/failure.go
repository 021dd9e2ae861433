package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer/overlay"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// uncheckedSuffix names an empty file beside an image, from a failed write of data until markLostData has finished.
const uncheckedSuffix = ".unchecked"

// CheckVolume returns an error if the layer must take no more writes. It does no I/O.
func (l *Layer) CheckVolume() error {
	if err := l.checkStored(); err != nil {
		return err
	} else if overrun := l.usage.overrun.Load(); overrun != nil {
		return *overrun
	}
	return nil
}

// checkStored returns an error if the disk may lack what the layer shows.
func (l *Layer) checkStored() error {
	if name := l.getRecord().LostName; name != "" {
		return errcode.Corrupt.Errorf("the host's disk failed to store data, which may include that of layer %s "+
			"and its file %q; keep the rest with `tine rescue`, or use `tine discard`", l.id, name)
	}
	err := l.volume.GetFailure()
	if err == nil {
		return nil
	}
	remediation := "the daemon returns it to its last commit"
	if !l.volume.IsImage() {
		remediation = "stop the daemon and its jobs, and mount " + l.manager.config.Directory + " again"
	}
	return errcode.Corrupt.Errorf(
		"the filesystem of layer %s stopped after a failed write to the host's disk (%v); %s, "+
			"which keeps what was checkpointed or synced",
		l.id, err, remediation,
	)
}

// explainFailure returns err, with the cause and the remediation if the volume has failed.
func (l *Layer) explainFailure(err error) error {
	_ = l.volume.Check() // checkStored has the result.
	return errors.Join(l.checkStored(), err)
}

// checkVolumes reports each volume that has failed since it was opened.
func (m *Manager) checkVolumes() (interval time.Duration) {
	for _, target := range append(m.listOwnImages(), m.shared) {
		if !target.wasFailed && target.mutex.TryLock() {
			if !target.isClosed && target.Check() != nil {
				m.config.ReportFailure(
					fmt.Errorf("a filesystem in %s has failed: %w", m.config.Directory, target.Check()),
				)
			}
			target.mutex.Unlock()
		}
	}
	return idleInterval
}

// openImage opens an image, and first returns it to its last commit if it has failed.
func (m *Manager) openImage(ctx context.Context, path string, host *volume.Volume) (*image, error) {
	opened, err := volume.Open(ctx, path)
	if err != nil {
		return nil, err
	} else if m.isSealing {
		return &image{Volume: opened}, nil
	}
	isLossVisible := false
	hasStoredAllData := false
	if failure := opened.Check(); opened.GetFailure() != nil && opened.WasMounted {
		m.config.Logger.Warn(
			"a filesystem of layers has failed, and returns to its last commit", "path", path, "error", failure,
		)
		hasStoredAllData = !opened.HasWarnings()
		if !hasStoredAllData {
			isLossVisible = opened.IsFailedWriteVisible()
			err = errors.Join(os.WriteFile(path+uncheckedSuffix, nil, 0o600), fd.SyncDirectory(filepath.Dir(path)))
		}
		if err != nil {
			opened.Close()
			return nil, err
		}
		opened, err = opened.Remount(ctx, hasStoredAllData)
		if err != nil {
			return nil, err
		}
	}
	err = opened.Check()
	hasNewErrors, wasLossVisible := opened.FindNewErrors()
	if err == nil && (exists(path+uncheckedSuffix) || hasNewErrors && !hasStoredAllData) {
		err = markLostData(ctx, opened, isLossVisible || wasLossVisible)
		if err == nil {
			err = os.RemoveAll(path + uncheckedSuffix)
		}
	}
	if err == nil {
		err = opened.AcknowledgeErrors()
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	opened.Host = host
	return &image{Volume: opened}, nil
}

// markLostData follows a failed write of data. ext4 may have committed the size of a file whose blocks then read as
// zeros. Such blocks cannot be told from preallocated ones, so every layer with either is failed for good.
// Unless isLossVisible, so is every layer with any data.
func markLostData(ctx context.Context, opened *volume.Volume, isLossVisible bool) error {
	paths := []string{"."}
	ids, _ := fd.ReadNamesAt(opened.Root(), LayersDirectory) // Only the shared volume has that directory.
	for _, id := range ids {
		paths = append(paths, LayersDirectory+"/"+id)
	}
	for _, path := range paths {
		root, err := fd.OpenDirectory(opened.Root(), path)
		if err != nil {
			return err
		}
		err = markLayerIfLost(ctx, root, isLossVisible)
		fd.Close(root)
		if err != nil {
			return err
		}
	}
	return unix.Fsync(opened.Root())
}

func markLayerIfLost(ctx context.Context, root int, isLossVisible bool) error {
	stored, err := readRecord(root)
	if err != nil {
		return nil //nolint:nilerr // It is no layer, or one that Open rejects.
	}
	var found sync.Once
	walker := fd.Walker{HelperCount: walkHelperCount, Visit: func(entry fd.Entry) error {
		if entry.Type != unix.DT_REG {
			return nil
		}
		file, err := fd.OpenFile(entry.Parent, entry.Name)
		if err != nil {
			return err
		}
		defer fd.Close(file)
		_ = unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) // The extents show a failure.
		var stat unix.Stat_t
		extents, err := volume.ListExtents(file, 0)
		err = errors.Join(err, unix.Fstat(file, &stat))
		mayBeLost := func(e volume.Extent) bool { return (e.IsUnwritten || !isLossVisible) && e.Offset < stat.Size }
		if slices.ContainsFunc(extents, mayBeLost) {
			found.Do(func() { stored.LostName = strings.ToValidUTF8(fmt.Sprintf("%.40s", entry.Name), "?") })
		}
		return err
	}}
	if err := walker.Walk(ctx, root, overlay.UpperDirectory); err != nil {
		return err
	}
	return writeRecord(root, stored)
}
