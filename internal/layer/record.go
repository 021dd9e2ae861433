package layer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	recordVersion   = 1
	recordAttribute = "trusted.tine.layer"
	// recordSize is fixed, so that an update allocates nothing and succeeds on a full volume.
	recordSize = 512
)

// record is a layer's own state. It is an extended attribute of the volume's root, so it is journaled in order
// with the job's changes, and no job can reach it.
type record struct {
	Version  int    `json:"version"`
	ID       string `json:"id"`
	MaxBytes int64  `json:"max_bytes"`
	Attempt  uint64 `json:"attempt"`
	// HasFlags is true from before the first immutable flag is set until after the last is cleared.
	HasFlags bool `json:"has_flags"`
}

var errNoRecord = errcode.Corrupt.Errorf("the volume has no record")

func padRecord(text []byte) []byte { return fmt.Appendf(nil, "%-*s", recordSize, text) }

// readRecord fails with errNoRecord on a volume that was never handed out.
func readRecord(opened *volume.Volume) (record, error) {
	buffer := make([]byte, recordSize)
	length, err := unix.Fgetxattr(opened.Root(), recordAttribute, buffer)
	if errors.Is(err, unix.ENODATA) || err == nil && bytes.Equal(buffer, padRecord(nil)) {
		return record{}, errNoRecord
	} else if err != nil {
		return record{}, fmt.Errorf("read the layer's record: %w", err)
	}
	var stored record
	if err := json.Unmarshal(buffer[:length], &stored); err != nil || !idPattern.MatchString(stored.ID) {
		return record{}, errcode.Corrupt.Errorf("the layer's record %q is invalid", bytes.TrimSpace(buffer[:length]))
	}
	if stored.Version != recordVersion {
		return record{}, errcode.Unsupported.Errorf("the layer has format version %d, and this release reads %d; upgrade Tine", stored.Version, recordVersion)
	}
	return stored, nil
}

// updateRecord applies update and stores the result, without a flush.
func (l *Layer) updateRecord(update func(*record)) error {
	l.recordMutex.Lock()
	defer l.recordMutex.Unlock()
	updated := l.record
	update(&updated)
	text, err := json.Marshal(updated)
	if err != nil {
		return err
	}
	if err := unix.Fsetxattr(l.volume.Root(), recordAttribute, padRecord(text), 0); err != nil {
		return l.noteFailure(fmt.Errorf("write the record of layer %s: %w", l.id, err))
	}
	l.record = updated
	return nil
}

func (l *Layer) getRecord() record {
	l.recordMutex.Lock()
	defer l.recordMutex.Unlock()
	return l.record
}
