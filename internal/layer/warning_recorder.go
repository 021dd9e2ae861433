package layer

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

// WarningRecorder makes a failed write of data outlast a reboot while no Manager runs, on a kernel without
// volume.CanAbortOnDataError. It holds the volumes open, because ext4's count of warnings ends with the last reference.
type WarningRecorder struct {
	volumes []*volume.Volume
}

// OpenWarningRecorder opens the volumes in directory whose layers have an overlay.
// No Manager may be running. The result is usable with an error too.
func OpenWarningRecorder(ctx context.Context, directory string) (*WarningRecorder, error) {
	r := &WarningRecorder{}
	m, err := newManager(ctx, Config{Directory: directory})
	if err != nil {
		return r, err
	}
	defer m.cancel()
	var shared *volume.Volume
	if path := filepath.Join(directory, SharedImageName); exists(path) {
		shared, err = volume.Open(ctx, path)
	} else {
		shared, err = volume.OpenDevice(directory)
	}
	if err != nil {
		return r, err
	}
	r.volumes = append(r.volumes, shared)
	m.shared = &image{Volume: shared}
	for _, id := range m.listImageIDs() {
		if path, _ := m.findImage(id); m.startupMounts.Contains(m.getOverlayName(id)) {
			opened, openErr := volume.Open(ctx, path)
			if openErr == nil {
				r.volumes = append(r.volumes, opened)
			}
			err = errors.Join(err, openErr)
		}
	}
	return r, err
}

// Record does no I/O unless ext4 has logged a warning. It closes each volume whose warning is then durable.
func (r *WarningRecorder) Record() {
	r.volumes = slices.DeleteFunc(r.volumes, func(opened *volume.Volume) bool {
		isRecorded := opened.RecordWarnings()
		if isRecorded {
			opened.Close()
		}
		return isRecorded
	})
}

// Close first writes all data back, since nothing would see a failure during the unmount of a volume.
func (r *WarningRecorder) Close() {
	for _, opened := range r.volumes {
		_ = opened.Sync() // A failed write leaves a warning.
		opened.RecordWarnings()
		opened.Close()
	}
	r.volumes = nil
}
