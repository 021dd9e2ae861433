package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// warningAttribute on the root holds the count of ext4's warnings that a successful sync has shown to be harmless.
const warningAttribute = "trusted.tine.warnings"

// health finds failed writes without a sync. A job's fsync consumes the error of its file, and the error of the
// filesystem is reported once and only by syncfs. But ext4 counts a warning for each, until it is unmounted.
type health struct {
	failure atomic.Pointer[error]

	mutex              sync.Mutex
	warnings, messages *os.File
	// checked has the counts at the last check.
	checked [2]int64
}

func readCount(file *os.File) int64 {
	var text [24]byte
	length, _ := file.ReadAt(text[:], 0) // It ends with io.EOF.
	count, _ := strconv.ParseInt(string(bytes.TrimSpace(text[:length])), 10, 64)
	return count
}

// GetFailure returns the error that has stopped the volume, if one is known. It does no I/O.
func (v *Volume) GetFailure() error {
	if failure := v.health.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// noteFailure makes err permanent, because the kernel reports a failed writeback only once.
func (v *Volume) noteFailure(err error) error {
	if err != nil {
		v.health.failure.CompareAndSwap(nil, &err)
	}
	return v.GetFailure()
}

// Check is GetFailure after a look at the kernel's state. It syncs only if ext4 has logged something.
func (v *Volume) Check() error {
	h := &v.health
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isFirst := h.warnings == nil
	if isFirst {
		var warningErr, messageErr error
		h.warnings, warningErr = os.Open(v.getSettingPath("warning_count"))
		h.messages, messageErr = os.Open(v.getSettingPath("msg_count"))
		if err := errors.Join(warningErr, messageErr); err != nil {
			return err
		}
	}
	counts := [2]int64{readCount(h.warnings), readCount(h.messages)}
	if v.GetFailure() != nil || !isFirst && counts == h.checked {
		return v.GetFailure()
	}
	harmlessCount, err := v.readHarmlessCount()
	if isFirst && err == nil && counts[0] > harmlessCount {
		return v.noteFailure(fmt.Errorf("ext4 on %s logged a warning that no sync has followed", v.deviceName))
	} else if (!isFirst || counts[0] > harmlessCount) && v.Sync() != nil {
		return v.GetFailure()
	}
	h.checked = counts
	// ext4 reports an aborted journal only at the start of a transaction.
	err = unix.Fsetxattr(v.root, warningAttribute, fmt.Appendf(nil, "%020d", counts[0]), 0)
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return v.noteFailure(os.NewSyscallError("fsetxattr", err))
}

func (v *Volume) readHarmlessCount() (int64, error) {
	var stored [20]byte
	_, err := unix.Fgetxattr(v.root, warningAttribute, stored[:])
	count, _ := strconv.ParseInt(string(stored[:]), 10, 64) // It is 0 without the attribute.
	return count, err
}

// HasWarnings follows Check, and is false if the disk has taken every block of data since the volume was mounted.
func (v *Volume) HasWarnings() bool { return readCount(v.health.warnings) > 0 }

// Shutdown stops all I/O at once, as a power loss does. Processes that use the volume get EIO.
func (v *Volume) Shutdown() error {
	const request, noLogFlush = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	return os.NewSyscallError("EXT4_IOC_SHUTDOWN", unix.IoctlSetPointerInt(v.root, request, noLogFlush))
}

// Remount closes a failed image and mounts it again, as after a power loss. Processes can keep the old filesystem for
// any time, so its loop device is first cut off from the image.
//
// hasStoredAllData says that only the journal has failed. The new mount then needs no commit. The disk may still reject
// one, and a failed Remount would lose that knowledge.
func (v *Volume) Remount(ctx context.Context, hasStoredAllData bool) (*Volume, error) {
	path := v.image.Name()
	_ = unix.Syncfs(v.root) // It saves what can still be saved.
	err := errors.Join(v.Shutdown(), fenceLoop(v.deviceName, v.image))
	v.Close()
	if err != nil {
		return nil, fmt.Errorf("detach the failed filesystem of %s: %w", path, err)
	}
	return openImage(ctx, path, hasStoredAllData)
}
