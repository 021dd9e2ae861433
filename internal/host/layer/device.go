package layer

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/freeze"
)

// adoptDevice makes the operator's filesystem the shared volume.
func (m *Manager) adoptDevice(ctx context.Context, device *volume.Volume) error {
	m.shared = &image{Volume: device}
	if err := freeze.Thaw(device.Root()); err != nil {
		return err
	}
	m.shared.wasFailed = device.Check() != nil
	if m.shared.wasFailed && device.HasWarnings() {
		// It fails if the journal has stopped, which then has committed nothing more.
		_ = markLostData(ctx, device, volume.FailedWrite, device.IsFailedWriteVisible())
	}
	if err := m.checkTimestampResolution(); err != nil || m.shared.wasFailed {
		return err
	}
	evidence, wasLossVisible := device.FindEvidence()
	if err := markLostData(ctx, device, evidence, wasLossVisible); err != nil {
		return err
	}
	return errors.Join(device.AcknowledgeErrors(), device.EnableAbortOnDataError())
}

// checkTimestampResolution rejects a shared volume whose timestamps are whole seconds. One that has layers is accepted
// so that they can be saved, and each capture then waits for the next second.
func (m *Manager) checkTimestampResolution() error {
	var stat unix.Statx_t
	if err := unix.Statx(m.shared.Root(), ".", 0, unix.STATX_CTIME|unix.STATX_BTIME, &stat); err != nil {
		return os.NewSyscallError("statx", err)
	}
	// ext4 keeps the nanoseconds, and after them the creation time, beyond the first 128 bytes of an inode.
	if stat.Mask&unix.STATX_BTIME != 0 || stat.Ctime.Nsec != 0 {
		return nil
	}
	err := errcode.Unsupported.Errorf("the filesystem at %s has inodes of 128 bytes, whose timestamps are whole "+
		"seconds; format it with `mkfs.ext4 -I 256` once the host has no mounts", m.config.Directory)
	if ids, _ := m.List(); len(ids) == 0 { // A new filesystem has no LayersDirectory.
		return err
	}
	m.config.Logger.Warn("the layers' filesystem must be replaced", "error", err)
	m.features.clock.Resolution = time.Second
	return nil
}
