package volume

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	// RestoreSpareCount is the number of inodes that a layer's own volume keeps from its job, for restores.
	RestoreSpareCount = 1024
	// restoreSpareDirectory has an empty file for each. Volumes of earlier releases lack it, and get no such files.
	restoreSpareDirectory = "restore-spares"
)

func getRestoreSpareName(index int) string { return fmt.Sprint(restoreSpareDirectory, "/", index) }

// CreateRestoreSpares sets aside the inodes for LendRestoreSpares in a new volume.
func (v *Volume) CreateRestoreSpares() error {
	if err := unix.Mkdirat(v.root, restoreSpareDirectory, 0o700); err != nil {
		return fmt.Errorf("create %s: %w", restoreSpareDirectory, err)
	}
	v.RefillRestoreSpares()
	return nil
}

// LendRestoreSpares frees the spare inodes if few others are free.
func (v *Volume) LendRestoreSpares() {
	if v.GetSpace().FreeInodeCount >= 4*RestoreSpareCount {
		return
	}
	// The last one goes first, because RefillRestoreSpares takes it as the proof that all exist.
	for index := RestoreSpareCount - 1; index >= 0; index-- {
		_ = unix.Unlinkat(v.root, getRestoreSpareName(index), 0) // A job may have taken it during an earlier restore.
	}
}

// RefillRestoreSpares undoes LendRestoreSpares, also that of an earlier process, as far as inodes are free.
func (v *Volume) RefillRestoreSpares() {
	if unix.Faccessat(v.root, getRestoreSpareName(RestoreSpareCount-1), unix.F_OK, 0) == nil {
		return
	}
	for index := range RestoreSpareCount {
		if err := unix.Mknodat(v.root, getRestoreSpareName(index), unix.S_IFREG|0o600, 0); err != nil &&
			err != unix.EEXIST {
			return
		}
	}
}
