package storage

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// commitHintName is a file in log/ with the position of a committed entry. The log saves its commit index only with
// the next entry, so after a crash it cannot tell its last acknowledged entries from those that no majority has had.
//
// Only an offline recovery reads the file. It is never synced, and its errors are ignored: an old or missing position
// only leaves more entries in doubt.
const commitHintName = "commit-hint"

// SaveCommitHint records that the entry at position is committed. It never lowers the hint, which is ahead of a
// restarted server's replay. Only one goroutine may call it.
func (d *Directory) SaveCommitHint(position replica.Position) {
	if position.Index <= d.openedCommitIndex {
		return
	}
	if d.commitHint == nil {
		file, err := d.fs.OpenReadWrite(d.join(logName, commitHintName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		d.commitHint = file
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, position) // Every field has a fixed size.
	_, _ = d.commitHint.WriteAt(encoded, 0)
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
