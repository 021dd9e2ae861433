package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// commitHintName is a file in log/ with the position of a committed entry. The log saves its commit index only with
// the next entry, so after a crash it cannot tell its last acknowledged entries from those that no majority has had.
//
// Only an offline recovery uses the position. An old or missing one leaves more entries in doubt.
const commitHintName = "commit-hint"

// SaveCommitHint records that the entry at position is committed, and with mustSync makes that survive a power loss.
// It never lowers the hint, which is ahead of a restarted server's replay. Only one goroutine may call it.
func (d *Directory) SaveCommitHint(position replica.Position, mustSync bool) (err error) {
	if position.Index <= d.openedCommitIndex {
		return nil
	}
	if d.commitHint == nil {
		err = d.openCommitHint()
	}
	if err == nil {
		encoded, _ := binary.Append(nil, binary.BigEndian, position) // Every field has a fixed size.
		_, err = d.commitHint.WriteAt(encoded, 0)
	}
	if err == nil && mustSync {
		err = d.commitHint.SyncData()
	}
	if err != nil {
		return fmt.Errorf("save the commit index %d: %w", position.Index, err)
	}
	return nil
}

func (d *Directory) openCommitHint() error {
	file, err := d.fs.OpenReadWrite(d.join(logName, commitHintName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.commitHint = file
	return d.syncPath(d.join(logName))
}

// ReadCommitIndex returns the last index of the log that is known to be committed.
func (d *Directory) ReadCommitIndex() uint64 {
	commitIndex := d.Log.GetHardState().GetCommit()
	file, err := d.fs.Open(d.join(logName, commitHintName))
	if err != nil {
		return commitIndex
	}
	defer func() { _ = file.Close() }()
	var hint replica.Position
	if binary.Read(file, binary.BigEndian, &hint) != nil {
		return commitIndex
	}
	if term, err := d.Log.Term(hint.Index); err != nil || term != hint.Term {
		return commitIndex
	}
	return max(commitIndex, hint.Index)
}
