package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/capture"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

const (
	probeFileName   = "probe"
	clockProbeCount = 64
)

// features are the differences between supported kernels.
type features struct {
	needsStaging bool
	clock        capture.Clock
}

// probeKernel tries each kernel feature on a volume of its own.
func (m *Manager) probeKernel(ctx context.Context) (err error) {
	lower := overlay.Lower{Path: "/dev"} // Any directory will do that is not itself on a stack of overlays.
	// A worker must start on a full disk too, so the probe's volume is in memory.
	memory, err := fd.CreateMount("tmpfs", 0)
	if err != nil {
		return newMissingFeatureError(err)
	}
	defer fd.Close(memory)
	path := fmt.Sprintf("/proc/%d/fd/%d/probe.img", os.Getpid(), memory)
	opened, err := volume.Create(ctx, path, volume.Format{
		CapacityBytes: 32 << 20,
		InodeCount:    64,
		JournalBytes:  4 << 20,
	})
	if err != nil {
		return newMissingFeatureError(err)
	}
	defer m.background.Go(opened.Close)
	if err := createOverlayDirectories(opened.Root(), CreateOptions{RootMode: 0o700}); err != nil {
		return newMissingFeatureError(err)
	}
	mount, err := m.getUpper(opened, ".").Create("tine-probe", lower, false)
	if errors.Is(err, unix.EINVAL) {
		if err := m.enableStaging(); err != nil {
			return newMissingFeatureError(err)
		}
		mount, err = m.getUpper(opened, ".").Create("tine-probe", lower, false)
	}
	if err != nil {
		return newMissingFeatureError(err)
	}
	defer mount.Close()
	if isAlive, err := m.getUpper(opened, ".").IsAlive(); !isAlive {
		return newMissingFeatureError(
			errors.Join(errors.New("the kernel does not report an upper directory as in use"), err),
		)
	}
	return m.probeFile(opened, mount)
}

func newMissingFeatureError(err error) error {
	if errors.Is(err, unix.EPERM) {
		return errcode.PermissionDenied.Errorf(
			"%w; run the host daemon as root in the initial user namespace, or in a privileged container", err,
		)
	}
	return errcode.Unsupported.Errorf("%w; layers need Linux 6.1 or later with ext4, overlayfs and loop devices", err)
}

// probeFile finds out how ctimes advance, and whether fanotify sees an open through the overlay.
func (m *Manager) probeFile(opened *volume.Volume, mount *overlay.Mount) error {
	file, err := mount.CreateFile(probeFileName)
	if err != nil {
		return newMissingFeatureError(err)
	}
	defer fd.Close(file)
	var stat unix.Stat_t
	upperPath := overlay.UpperDirectory + "/" + probeFileName
	for range clockProbeCount {
		previous := stat.Ctim
		_, writeErr := unix.Pwrite(file, []byte{0}, 0)
		if err := errors.Join(writeErr, unix.Fstatat(opened.Root(), upperPath, &stat, 0)); err != nil {
			return fmt.Errorf("write to the probe's volume: %w", err)
		}
		if stat.Ctim == previous {
			m.features.clock.Resolution = time.Nanosecond
		}
	}
	group, err := watch.NewGroup()
	if err == nil {
		err = checkOpenEvent(group, opened, file, upperPath)
		if err == nil {
			m.group = group
			m.gate.ProbeGroup = group
			return nil
		}
		err = errors.Join(err, group.Close())
	}
	requirement := "Linux 6.10 or later"
	if errors.Is(err, unix.EMFILE) {
		requirement = "a higher fs.fanotify.max_user_groups, and then a new worker"
	}
	m.config.Logger.Warn(
		"change notification needs "+requirement+"; each checkpoint scans its whole layer", "error", err,
	)
	return nil
}

func checkOpenEvent(group *watch.Group, opened *volume.Volume, file int, upperPath string) error {
	inode, err := watch.ReadInode(opened.Root(), upperPath)
	if err != nil {
		return err
	}
	subscription, err := group.Subscribe(opened.Root(), opened.Root())
	if err != nil {
		return err
	}
	defer subscription.Close()
	second, err := unix.Open(fd.GetPath(file), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer fd.Close(second)
	if _, isReported := subscription.TakeHints().Inodes[inode]; !isReported {
		return errors.New("fanotify does not report an open through the overlay")
	}
	return nil
}
