package immutable

import "golang.org/x/sys/unix"

// flagFile sets Flag. ext4 tests it only at the first store to a clean page, so if the file mayBeMapped,
// the pages that became dirty while the flag was set are then written back.
func flagFile(file int, mayBeMapped bool) error {
	err := SetFlags(file, Flag, true)
	if err == nil && mayBeMapped {
		_ = unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) // The volume's check finds a failure.
	}
	return err
}
