package volume

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/freeze"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// errorAttribute on the root is an errorRecord. It is short enough to fit into the inode beside warningAttribute.
	errorAttribute = "trusted.tine.errors"
	// visibleFlag stands for IsFailedWriteVisible, and syncedFlag for RecordSync. Release 0.3.0 set no mountCountFlag.
	visibleFlag    = 1
	syncedFlag     = 2
	mountCountFlag = 4
	// These are the position of ext4's superblock on the device, and those of s_mnt_count, s_state, s_lastcheck and
	// s_error_count in it.
	superblockOffset = 1024
	mountCountOffset = 0x34
	stateOffset      = 0x3A
	lastCheckOffset  = 0x40
	errorCountOffset = 0x194
	// errorState is EXT4_ERROR_FS.
	errorState = 2
)

// Evidence is what a volume shows of lost data since the last AcknowledgeErrors.
type Evidence int

// The kinds of Evidence.
const (
	// NoFailure means that the volume has stayed mounted, or that RecordSync preceded its unmount.
	NoFailure Evidence = iota
	// UncleanStop is a power loss, or a failed write that left no record, or one whose record e2fsck has erased.
	// The disk holds the same in all three cases.
	UncleanStop
	// FailedWrite means that ext4 or RecordWarnings has recorded an error.
	FailedWrite
)

// errorRecord is the state of the superblock at the last AcknowledgeErrors.
type errorRecord struct {
	// Checksum covers the traces of an aborted journal that outlast a reboot: the error flag and count, and the time
	// of the last full e2fsck, which clears both. It is 0 after invalidateErrorChecksum.
	Checksum   uint32
	Flags      uint8
	MountCount uint16
}

// readSuperblock returns the present state, with no flags. hasErrors is true if the error flag or count is set.
// It fails in a container that has only the device's filesystem.
func (v *Volume) readSuperblock() (current errorRecord, hasErrors bool, err error) {
	device, _ := os.Open("/dev/" + v.deviceName) // A nil file fails the read.
	defer device.Close()                         //nolint:errcheck // It is only read.
	var block [errorCountOffset + 4]byte
	if _, err := device.ReadAt(block[:], superblockOffset); err != nil {
		return errorRecord{}, false, err
	}
	current.MountCount = binary.LittleEndian.Uint16(block[mountCountOffset:])
	current.Checksum = crc32.ChecksumIEEE(slices.Concat(
		[]byte{block[stateOffset] & errorState}, block[lastCheckOffset:][:4], block[errorCountOffset:],
	))
	hasErrors = block[stateOffset]&errorState != 0 || binary.LittleEndian.Uint32(block[errorCountOffset:]) != 0
	return current, hasErrors, nil
}

func (v *Volume) readErrorRecord() (stored errorRecord, err error) {
	data := make([]byte, binary.Size(stored))
	if _, err := unix.Fgetxattr(v.root, errorAttribute, data); err != nil {
		return stored, err
	}
	_, err = binary.Decode(data, binary.LittleEndian, &stored)
	return stored, err
}

func (v *Volume) writeErrorRecord(stored errorRecord) error {
	data, err := binary.Append(nil, binary.LittleEndian, stored)
	if err == nil {
		err = os.NewSyscallError("fsetxattr", unix.Fsetxattr(v.root, errorAttribute, data, 0))
	}
	if errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return err
}

// FindEvidence covers this mount and earlier ones, and also returns what IsFailedWriteVisible was at the last
// AcknowledgeErrors. Before the first, the result is NoFailure.
func (v *Volume) FindEvidence() (evidence Evidence, wasFailedWriteVisible bool) {
	stored, err := v.readErrorRecord()
	if err != nil {
		return NoFailure, false
	}
	wasFailedWriteVisible = stored.Flags&visibleFlag != 0
	current, hasErrors, err := v.readSuperblock()
	isChanged := current.Checksum != stored.Checksum
	isRemounted := stored.Flags&mountCountFlag != 0 && current.MountCount != stored.MountCount
	switch {
	case err != nil:
	case stored.Checksum == 0, isChanged && hasErrors:
		evidence = FailedWrite
	case stored.Flags&syncedFlag != 0:
	case isChanged, isRemounted:
		evidence = UncleanStop
	}
	return evidence, wasFailedWriteVisible
}

// RecordSync syncs a volume whose layers take no more writes. If that stores all data, FindEvidence ignores an unmount
// and a full e2fsck until the next AcknowledgeErrors. It includes RecordWarnings.
func (v *Volume) RecordSync() {
	stored, err := v.readErrorRecord()
	if err == nil {
		err = errors.Join(freeze.Thaw(v.root), v.Sync())
	}
	v.RecordWarnings()
	if evidence, _ := v.FindEvidence(); err == nil && evidence == NoFailure {
		stored.Flags |= syncedFlag
		_ = v.writeErrorRecord(stored) // Without the flag, the layers are examined.
	}
}

// IsSyncRecorded reports whether RecordSync has succeeded since the last AcknowledgeErrors, with no failure after it.
func (v *Volume) IsSyncRecorded() bool {
	stored, err := v.readErrorRecord()
	if err != nil || stored.Flags&syncedFlag == 0 {
		return false
	}
	evidence, _ := v.FindEvidence()
	return evidence == NoFailure
}

// AcknowledgeErrors records that the layers have been examined for all evidence so far.
func (v *Volume) AcknowledgeErrors() error {
	current, _, err := v.readSuperblock()
	if err != nil {
		return nil //nolint:nilerr // FindEvidence cannot read it either.
	}
	current.Flags = mountCountFlag
	if v.IsFailedWriteVisible() {
		current.Flags |= visibleFlag
	}
	return v.writeErrorRecord(current)
}

// RecordWarnings makes FindEvidence report a warning that Check has not found harmless. Before Linux 6.15 that is all
// that a failed write of data leaves. It needs no Configure, and does nothing on a volume whose journal has aborted.
func (v *Volume) RecordWarnings() {
	warnings, _ := os.Open(v.getSettingPath("warning_count")) // A nil file reads as 0.
	defer warnings.Close()                                    //nolint:errcheck // It is only read.
	if harmlessCount, err := v.readHarmlessCount(); err == nil && readCount(warnings) > harmlessCount {
		_ = v.invalidateErrorChecksum() // Without it, the next mount finds an UncleanStop.
	}
}

// invalidateErrorChecksum makes FindEvidence report FailedWrite, durably. If its fsync fails, the journal aborts.
func (v *Volume) invalidateErrorChecksum() error {
	stored, _ := v.readErrorRecord() // The failure may be that of an earlier boot, on another kernel.
	if err := v.writeErrorRecord(errorRecord{Flags: stored.Flags & visibleFlag}); err != nil {
		return err
	}
	return os.NewSyscallError("fsync", unix.Fsync(v.root))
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
