package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/writers/freeze"
)

const (
	// errorAttribute on the root has the result of readErrorChecksum at the last AcknowledgeErrors, and then one byte
	// of flags. It is short enough to fit into the inode beside warningAttribute.
	errorAttribute = "trusted.tine.errors"
	// visibleFlag stands for IsFailedWriteVisible, and syncedFlag for RecordSync.
	visibleFlag = 1
	syncedFlag  = 2
	// These are the position of ext4's superblock on the device, and those of s_state, s_lastcheck and s_error_count.
	superblockOffset = 1024
	stateOffset      = 0x3A
	lastCheckOffset  = 0x40
	errorCountOffset = 0x194
	// errorState is EXT4_ERROR_FS.
	errorState = 2
)

// readErrorChecksum covers the traces of an aborted journal that outlast a reboot: the superblock's error flag and
// count, and the time of the last full e2fsck, which clears both. It returns nil if the device cannot be read, as in a
// container that has only its filesystem. hasErrors is true if the flag or the count is set.
func (v *Volume) readErrorChecksum() (checksum []byte, hasErrors bool) {
	device, _ := os.Open("/dev/" + v.deviceName) // A nil file fails the read.
	defer device.Close()                         //nolint:errcheck // It is only read.
	var block [errorCountOffset + 4]byte
	if _, err := device.ReadAt(block[:], superblockOffset); err != nil {
		return nil, false
	}
	hasErrors = block[stateOffset]&errorState != 0 || binary.LittleEndian.Uint32(block[errorCountOffset:]) != 0
	return binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(slices.Concat(
		[]byte{block[stateOffset] & errorState}, block[lastCheckOffset:][:4], block[errorCountOffset:],
	))), hasErrors
}

// FindNewErrors reports whether ext4 has recorded an error since the last AcknowledgeErrors, in this mount or an
// earlier one, and what IsFailedWriteVisible was at that call. Both are false before the first.
func (v *Volume) FindNewErrors() (hasNewErrors, wasFailedWriteVisible bool) {
	var stored [crc32.Size + 1]byte
	if _, err := unix.Fgetxattr(v.root, errorAttribute, stored[:]); err != nil {
		return false, false
	}
	checksum, hasErrors := v.readErrorChecksum()
	flags := stored[crc32.Size]
	isChanged := checksum != nil && !bytes.Equal(checksum, stored[:crc32.Size])
	return isChanged && (hasErrors || flags&syncedFlag == 0), flags&visibleFlag != 0
}

// RecordSync syncs a volume whose layers take no more writes. If that stores all data, FindNewErrors ignores a full
// e2fsck until the next AcknowledgeErrors. It includes RecordWarnings.
func (v *Volume) RecordSync() {
	var stored [crc32.Size + 1]byte
	_, err := unix.Fgetxattr(v.root, errorAttribute, stored[:])
	if err == nil {
		err = errors.Join(freeze.Thaw(v.root), v.Sync())
	}
	v.RecordWarnings()
	if hasNewErrors, _ := v.FindNewErrors(); err == nil && !hasNewErrors {
		stored[crc32.Size] |= syncedFlag
		_ = unix.Fsetxattr(v.root, errorAttribute, stored[:], 0) // Without the flag, the layers are examined.
	}
}

// AcknowledgeErrors records that the layers have been examined for every error so far.
func (v *Volume) AcknowledgeErrors() error {
	checksum, _ := v.readErrorChecksum()
	if checksum == nil {
		return nil
	}
	return v.writeErrorAttribute(checksum, v.IsFailedWriteVisible())
}

func (v *Volume) writeErrorAttribute(checksum []byte, isFailedWriteVisible bool) error {
	var visibility byte
	if isFailedWriteVisible {
		visibility = visibleFlag
	}
	err := unix.Fsetxattr(v.root, errorAttribute, append(checksum, visibility), 0)
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return os.NewSyscallError("fsetxattr", err)
}

// RecordWarnings makes FindNewErrors report a warning that Check has not found harmless. Before Linux 6.15 that is all
// that a failed write of data leaves. It needs no Configure, and does nothing on a volume whose journal has aborted.
func (v *Volume) RecordWarnings() (isRecorded bool) {
	warnings, _ := os.Open(v.getSettingPath("warning_count")) // A nil file reads as 0.
	defer warnings.Close()                                    //nolint:errcheck // It is only read.
	harmlessCount, err := v.readHarmlessCount()
	return err == nil && readCount(warnings) > harmlessCount && v.invalidateErrorChecksum() == nil
}

// invalidateErrorChecksum makes FindNewErrors report an error, durably. If its fsync fails, the journal aborts.
func (v *Volume) invalidateErrorChecksum() error {
	_, wasVisible := v.FindNewErrors() // The failure may be that of an earlier boot, on another kernel.
	if err := v.writeErrorAttribute(make([]byte, crc32.Size), wasVisible); err != nil {
		return err
	}
	return os.NewSyscallError("fsync", unix.Fsync(v.root))
}

// CanAbortOnDataError reports whether data_err=abort covers every failed write of data, as it does from Linux 6.15 on.
// Before, it covers only one that a commit waits for, and whose error no fsync has consumed.
func CanAbortOnDataError() bool {
	var major, minor int
	_, _ = fmt.Sscanf(readKernelRelease(), "%d.%d", &major, &minor) // Missing numbers stay 0.
	return (major > 6 || major == 6 && minor >= 15) && !failpoint.Enabled("no-abort-on-data-error")
}

// EnableAbortOnDataError gives a device the option that every image has. Without it ext4 keeps no record of a failed
// write of data.
func (v *Volume) EnableAbortOnDataError() error {
	options, err := v.readOptions()
	if err != nil || bytes.Contains(options, []byte("\ndata_err=abort\n")) {
		return err
	}
	return fd.Reconfigure(v.root, "data_err=abort")
}
