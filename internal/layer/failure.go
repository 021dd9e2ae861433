package layer

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// CheckVolume returns an error once the volume is known to have stopped after a failed write to its image.
// It does no I/O. Closing the layer with no overlay left, and opening it again, returns it to its last commit.
func (l *Layer) CheckVolume() error {
	if !l.hasFailed.Load() {
		return nil
	}
	return errcode.Corrupt.Errorf("the volume of layer %s stopped after a failed write to the host's disk, which is full or faulty; "+
		"free space, stop the job and restart the host daemon, which keeps what was checkpointed or synced, or use `tine discard`", l.id)
}

// noteFailure returns err, with the remedy if it says that ext4 has aborted its journal.
func (l *Layer) noteFailure(err error) error {
	if !errors.Is(err, unix.EROFS) && !errors.Is(err, unix.EIO) {
		return err
	}
	l.hasFailed.Store(true)
	return errors.Join(l.CheckVolume(), err)
}

// probeVolume starts a transaction, because ext4 reports an aborted journal only then. The caller holds lifetime.
func (l *Layer) probeVolume() {
	_ = l.updateRecord(func(*record) {}) // CheckVolume has the result.
}
