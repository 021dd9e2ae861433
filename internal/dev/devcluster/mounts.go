package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/procstat"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// loopReleaseTimeout bounds the wait for loop devices, which last as long as any process uses their mounts.
const loopReleaseTimeout = 2 * time.Second

// DetachMounts removes the mounts and loop devices that a killed host left, as a reboot would, except that its
// layers are written out first. It deletes nothing.
func (c *Cluster) DetachMounts(ctx context.Context, name string) error {
	node, processes, err := c.findNodeProcesses(name)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(processes, func(process procfs.ProcStat) bool { return !isKilled(process) }) {
		return errcode.Busy.Errorf("%s still runs; kill it before detaching its mounts", name)
	}
	return detachMounts(ctx, node)
}

// detachMounts removes the mounts below the node's directory, and the overlays of its layers wherever they are.
// It asks the kernel first, because the data directory may be gone.
func detachMounts(ctx context.Context, node *Node) error {
	if err := releaseBlockedThreads(node); err != nil {
		return err
	}
	if err := waitForKilledProcesses(ctx, node); err != nil {
		return err
	}
	isOwnSource := map[string]bool{}
	for _, device := range findLoopDevices(node) {
		for _, layerID := range device.listLayers() {
			isOwnSource["tine:"+layerID] = true
		}
	}
	// A host that has stopped has no loop devices, but leaves a placeholder for each mount that was in use.
	records, _ := os.ReadDir(filepath.Join(node.DataDirectory, "mounts"))
	for _, record := range records {
		isOwnSource["tine:"+strings.TrimSuffix(record.Name(), filepath.Ext(record.Name()))] = true
	}
	var unmountErr error
	err := waitUntil(ctx, func() (bool, error) {
		mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
			// A clone of a data directory has the same sources, so below the nodes' directories only the path counts.
			if strings.HasPrefix(mount.Mountpoint, filepath.Dir(node.Directory)+"/") {
				return !strings.HasPrefix(mount.Mountpoint, node.Directory+"/"), false
			}
			return !isOwnSource[mount.Source], false
		})
		unmountErr = nil
		for _, mount := range slices.Backward(mounts) {
			if err := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
				unmountErr = fmt.Errorf("unmount %q: %w", mount.Mountpoint, err)
			}
		}
		return len(mounts) == 0, err
	})
	if err != nil {
		return errors.Join(err, unmountErr)
	}
	ctx, cancel := context.WithTimeout(ctx, loopReleaseTimeout)
	defer cancel()
	// The kernel detaches a device when its last user ends, so a timeout leaks nothing.
	_ = waitUntil(ctx, func() (bool, error) { return len(findLoopDevices(node)) == 0, nil })
	return nil
}

// releaseBlockedThreads ends the waits on a dead host's FUSE mount, which not even SIGKILL ends.
func releaseBlockedThreads(node *Node) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(node.Directory))
	for _, mount := range mounts {
		if strings.HasPrefix(mount.FSType, "fuse") {
			err = errors.Join(err, fusedev.Abort(mount.Mountpoint))
		}
	}
	return err
}

// isKilled is true for a process that cannot exit yet, because a thread is blocked.
func isKilled(process procfs.ProcStat) bool {
	const signaledFlag = 0x400 // PF_SIGNALED, which a thread has once it has taken its fatal signal.
	thread, err := procstat.ReadThread(fmt.Sprint("/proc/", process.PID))
	if err != nil || thread.IsKilled || thread.State == 'Z' {
		return true
	}
	current, err := procfs.NewProc(process.PID)
	if err == nil {
		process, err = current.Stat()
	}
	return err != nil || process.Flags&signaledFlag != 0
}

// waitForKilledProcesses follows releaseBlockedThreads. It cannot use findProcesses, which misses a zombie.
func waitForKilledProcesses(ctx context.Context, node *Node) error {
	return waitUntil(ctx, func() (bool, error) {
		table, err := readProcessTable()
		return !slices.ContainsFunc(table[readSessionID(node)], isKilled), err
	})
}

type loopDevice struct {
	name, imagePath string
}

// findLoopDevices returns the devices whose image is below the node's directory, or on such a device.
func findLoopDevices(node *Node) []loopDevice {
	var devices, detached []loopDevice
	isOwnNumber := map[uint64]bool{}
	names, _ := volume.ListAttachedDevices() // Without the list, nothing can be released.
	for _, name := range names {
		device := readLoopDevice(name)
		var stat unix.Stat_t
		if strings.HasPrefix(device.imagePath, node.Directory+"/") && unix.Stat("/dev/"+device.name, &stat) == nil {
			devices = append(devices, device)
			isOwnNumber[stat.Rdev] = true
		} else if strings.HasPrefix(device.imagePath, "/used/") { // The backing filesystem has no mount point.
			detached = append(detached, device)
		}
	}
	for _, device := range detached {
		if len(devices) > 0 && isOwnNumber[device.readImageDevice()] {
			devices = append(devices, device)
		}
	}
	return devices
}

func readLoopDevice(name string) loopDevice {
	path, _ := os.ReadFile("/sys/block/" + name + "/loop/backing_file") // A free device has none.
	return loopDevice{name: name, imagePath: string(path)}
}

// readImageDevice returns the number of the device that holds the image, or 0.
func (d loopDevice) readImageDevice() uint64 {
	device, err := unix.Open("/dev/"+d.name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer fd.Close(device)
	status, err := unix.IoctlLoopGetStatus64(device)
	if err != nil {
		return 0
	}
	return status.Device
}

// listLayers returns the IDs of the layers on the device. Each step fails only if the device is gone or has failed.
func (d loopDevice) listLayers() []string {
	if name := filepath.Base(strings.TrimSpace(d.imagePath)); !strings.HasPrefix(name, layer.SharedImageName) {
		id, _, _ := strings.Cut(name, ".")
		return []string{id}
	}
	device, err := unix.Open("/dev/"+d.name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer fd.Close(device)
	// While it is open, the device cannot pass to another image.
	if readLoopDevice(d.name) != d {
		return nil
	}
	mount, err := fd.CreateMount("ext4", 0, "source=/dev/"+d.name, "noinit_itable")
	if err != nil {
		return nil
	}
	defer fd.Close(mount)
	ids, _ := fd.ReadNamesAt(mount, layer.LayersDirectory)
	return ids
}
