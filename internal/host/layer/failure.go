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

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// uncheckedSuffix names an empty file beside an image, from a failed write of data until markLostData has finished.
const uncheckedSuffix = ".unchecked"

// CheckVolume returns an error if the layer must take no more writes. It does no I/O.
func (l *Layer) CheckVolume() error {
	if err := l.checkStored(); err != nil {
		return err
	} else if overrun := l.usage.overrun.Load(); overrun != nil && !l.usage.isRestoring.Load() {
		return *overrun
	}
	return nil
}

// checkStored returns an error if the disk may lack what the layer shows.
func (l *Layer) checkStored() error {
	stored := l.getRecord()
	if stored.IsTorn {
		return errcode.Corrupt.Errorf("%w, so any file of layer %s may be wrong; remove it with `tine discard`",
			ErrTorn, l.id)
	} else if name := stored.LostName; name != "" {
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
// It keeps the record of a sync, so call recordWrites before any write.
func (m *Manager) openImage(ctx context.Context, path string, host *volume.Volume) (*image, error) {
	opened, err := volume.Open(ctx, path)
	if err != nil {
		return nil, err
	} else if m.isExternal {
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
	evidence, wasLossVisible := opened.FindEvidence()
	if exists(path + uncheckedSuffix) {
		evidence = volume.FailedWrite
	} else if hasStoredAllData {
		evidence = volume.NoFailure
	}
	if err == nil && hasStoredAllData { // The rollback has still lost what was never written back.
		err = updateRecords(opened, markIfTorn)
	}
	if err == nil && evidence != volume.NoFailure {
		err = markLostData(ctx, opened, evidence, isLossVisible || wasLossVisible)
		if err == nil {
			err = os.RemoveAll(path + uncheckedSuffix)
		}
	}
	if err == nil && !opened.IsSyncRecorded() {
		err = opened.AcknowledgeErrors()
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	opened.Host = host
	return &image{Volume: opened}, nil
}

// markLostData finds the layers that may have lost data. ext4 can commit the size of a file whose blocks then read as
// zeros. Such blocks cannot be told from preallocated ones, so every layer with either counts, and unless isLossVisible
// every layer with any data. After a FailedWrite those layers are failed permanently. After an UncleanStop, which is
// usually harmless, they get a suspect file; see GetSuspectName.
func markLostData(ctx context.Context, opened *volume.Volume, evidence volume.Evidence, isLossVisible bool) error {
	if evidence == volume.NoFailure {
		return nil
	}
	return updateRecords(opened, func(root int, stored record) error {
		if stored.IsTorn || isVolatile(root) {
			return markIfTorn(root, stored)
		}
		return markLayerIfLost(ctx, root, stored, evidence, isLossVisible)
	})
}

// updateRecords calls update for each layer of opened that has a valid record, and makes the changes durable.
func updateRecords(opened *volume.Volume, update func(root int, stored record) error) error {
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
		// A directory with no record is no layer, or one that Open rejects.
		if stored, readErr := readRecord(root); readErr == nil {
			err = update(root, stored)
		}
		fd.Close(root)
		if err != nil {
			return err
		}
	}
	return unix.Fsync(opened.Root())
}

func markLayerIfLost(ctx context.Context, root int, stored record, evidence volume.Evidence, isLossVisible bool) error {
	name := &stored.LostName
	if evidence == volume.UncleanStop {
		name = &stored.SuspectName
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
			found.Do(func() { *name = abbreviateName(entry.Name) })
		}
		return err
	}}
	if err := walker.Walk(ctx, root, overlay.UpperDirectory); err != nil {
		return err
	}
	if stored.LostName != "" {
		stored.SuspectName = "" // Only one name fits in the record.
	}
	return writeRecord(root, stored)
}

// abbreviateName returns at most 40 characters, which take at most 240 bytes in JSON.
func abbreviateName(name string) string { return strings.ToValidUTF8(fmt.Sprintf("%.40s", name), "?") }

// GetSuspectName returns the name of a file in which an unclean stop of the host may have left zeros in place of an
// unsynced write, or "". The layer stays usable, but its job must be told.
func (l *Layer) GetSuspectName() string { return l.getRecord().SuspectName }

// ClearSuspectName follows that report.
func (l *Layer) ClearSuspectName() error {
	return l.useVolume(func() error { return l.updateRecord(func(stored *record) { stored.SuspectName = "" }) })
}
