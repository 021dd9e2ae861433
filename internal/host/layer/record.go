package layer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// A layer of version 1 is a volume of its own, which release 0.1.0 made. It is used as it is.
	recordVersion   = 2
	recordAttribute = "trusted.tine.layer"
	// recordSize is fixed, so that an update allocates nothing and succeeds on a full volume.
	recordSize = 512
)

// record is a layer's own state. It is an extended attribute of the layer's directory, so it is journaled in order
// with the job's changes, and no job can reach it.
type record struct {
	Version  int    `json:"version"`
	ID       string `json:"id"`
	MaxBytes int64  `json:"max_bytes"`
	Attempt  uint64 `json:"attempt"`
	// ParentSequence and Nonce are those of SetLastCapture.
	ParentSequence uint64 `json:"parent,omitempty"`
	Nonce          uint64 `json:"nonce,omitempty"`
	// HasFlags is true from before the first immutable flag is set until after the last is cleared.
	HasFlags bool `json:"has_flags"`
	// LostName is the name of a file whose data the disk may have failed to store. It is permanent.
	LostName string `json:"lost_name,omitempty"`
	// IsTorn is permanent; see markIfTorn.
	IsTorn bool `json:"is_torn,omitempty"`
	// SuspectName is the result of GetSuspectName.
	SuspectName string `json:"suspect_name,omitempty"`
}

var errNoRecord = errcode.Corrupt.Errorf("the layer has no record")

func padRecord(text []byte) []byte { return fmt.Appendf(nil, "%-*s", recordSize, text) }

// readRecord fails with errNoRecord on a layer that was never handed out.
func readRecord(root int) (record, error) {
	buffer := make([]byte, recordSize)
	length, err := unix.Fgetxattr(root, recordAttribute, buffer)
	if errors.Is(err, unix.ENODATA) || err == nil && bytes.Equal(buffer, padRecord(nil)) {
		return record{}, errNoRecord
	} else if err != nil {
		return record{}, fmt.Errorf("read the layer's record: %w", err)
	}
	var stored record
	if err := json.Unmarshal(buffer[:length], &stored); err != nil || !idPattern.MatchString(stored.ID) {
		return record{}, errcode.Corrupt.Errorf("the layer's record %q is invalid", bytes.TrimSpace(buffer[:length]))
	}
	if stored.Version < 1 || stored.Version > recordVersion {
		return record{}, errcode.Unsupported.Errorf(
			"the layer has format version %d, and this release reads up to %d; upgrade Tine",
			stored.Version, recordVersion,
		)
	}
	return stored, nil
}

func writeRecord(root int, stored record) error {
	text, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return unix.Fsetxattr(root, recordAttribute, padRecord(text), 0)
}

// setFlagMarker sets or clears the sticky bit of a layer's directory, which means the same as record.HasFlags.
// An Enforcer uses it because it needs no read of the record.
func setFlagMarker(root int, isSet bool) error {
	var stat unix.Stat_t
	if err := unix.Fstat(root, &stat); err != nil || (stat.Mode&unix.S_ISVTX != 0) == isSet {
		return os.NewSyscallError("fstat", err)
	}
	return os.NewSyscallError("fchmod", unix.Fchmod(root, (stat.Mode^unix.S_ISVTX)&0o7777))
}

func hasFlagMarker(root int) bool {
	var stat unix.Stat_t
	return unix.Fstat(root, &stat) != nil || stat.Mode&unix.S_ISVTX != 0
}

// updateRecord applies update and stores the result, without a flush.
func (l *Layer) updateRecord(update func(*record)) error {
	l.recordMutex.Lock()
	defer l.recordMutex.Unlock()
	updated := l.record
	update(&updated)
	if err := writeRecord(l.root, updated); err != nil {
		return fmt.Errorf("write the record of layer %s: %w", l.id, err)
	}
	l.record = updated
	return nil
}

func (l *Layer) getRecord() record {
	l.recordMutex.Lock()
	defer l.recordMutex.Unlock()
	return l.record
}

// SetLastCapture records which checkpoint a capture follows, and which it becomes. The next Sync makes that durable.
func (l *Layer) SetLastCapture(parentSequence, nonce uint64) error {
	return l.useVolume(func() error {
		err := l.updateRecord(func(stored *record) {
			stored.ParentSequence = parentSequence
			stored.Nonce = nonce
		})
		if err != nil {
			return l.explainFailure(err)
		}
		return nil
	})
}

// GetLastCapture returns the last arguments of SetLastCapture that survived, or zeros.
func (l *Layer) GetLastCapture() (parentSequence, nonce uint64) {
	stored := l.getRecord()
	return stored.ParentSequence, stored.Nonce
}
