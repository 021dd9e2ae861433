package volume

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// By default (dioread_nolock) ext4 writes data to unwritten extents, and converts them when the write completes.
// Older kernels have two faults in that conversion. It cannot take a tree block from the reserve, so on a full volume
// it zeroes the adjacent blocks instead, whose own writes may be in flight, and reports no error. And it converts
// extents whose write has failed. With dioread_lock, writeback allocates written extents, and can use the reserve.

// isConversionSafe is true for the kernel releases that are known to have neither fault. Only a race shows the first,
// so no probe can replace the list. False is safe on every kernel.
func isConversionSafe(release string) bool {
	var major, minor, patch int
	_, _ = fmt.Sscanf(release, "%d.%d.%d", &major, &minor, &patch) // Missing numbers stay 0.
	return major >= 7 || major == 6 && minor == 12 && patch >= 124
}

func hasSafeConversion() bool { return isConversionSafe(readKernelRelease()) }

func readKernelRelease() string {
	var system unix.Utsname
	_ = unix.Uname(&system) // It cannot fail.
	return unix.ByteSliceToString(system.Release[:])
}

func (v *Volume) readOptions() ([]byte, error) {
	return os.ReadFile("/proc/fs/ext4/" + v.deviceName + "/options")
}

// convertsExtents reports whether writeback goes through unwritten extents.
func (v *Volume) convertsExtents() (bool, error) {
	options, err := v.readOptions()
	return bytes.Contains(options, []byte("\ndioread_nolock\n")) && bytes.Contains(options, []byte("\ndelalloc\n")), err
}

// IsFailedWriteVisible reports whether an extent stays IsUnwritten after the disk has failed its first write.
func (v *Volume) IsFailedWriteVisible() bool {
	converts, _ := v.convertsExtents() // It is false on an error.
	return converts && hasSafeConversion()
}

func (v *Volume) disableUnsafeConversion() error {
	if hasSafeConversion() || v.GetFailure() != nil {
		return nil
	}
	converts, err := v.convertsExtents()
	if !converts {
		return err
	}
	return fd.Reconfigure(v.root, "dioread_lock")
}
