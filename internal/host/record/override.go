package record

import (
	"errors"
	"io/fs"
	"os"
)

// overrideMode on a record stands for a change that a full disk has rejected, with no marker or reserve to help: a
// change of mode needs neither a block nor an inode. On the host's record it negates IsDraining, and on that of a
// mount it means Unmounted. A replacement of the file removes it.
const overrideMode = fs.ModeSticky

func hasOverride(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&overrideMode != 0
}

// setOverride sets or clears overrideMode durably, or fails and leaves it.
func setOverride(path string, isSet bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It is open for reading.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	mode := info.Mode() &^ overrideMode
	if isSet {
		mode |= overrideMode
	}
	if err := file.Chmod(mode); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return errors.Join(err, file.Chmod(info.Mode()))
	}
	return nil
}
