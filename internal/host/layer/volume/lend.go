package volume

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/pause"
)

func getSpareName(index int) string { return fmt.Sprint("spare", index) }

func (v *Volume) getSpareCount() int { return max(v.SpareInodeCount, lentInodeCount) }

// LendSpace lets use create a few files and directories, and allocate extraBytes more, even if jobs have taken every
// block and every inode.
//
// ext4 cannot reserve an inode, so a job can take one that was freed for use. Its process is then paused, and use is
// repeated while spare ones are left. holdOpens, unless it is nil, also stops jobs that start a process for each file.
func (v *Volume) LendSpace(extraBytes int64, holdOpens func() (admit func()), use func() error) error {
	s := v.GetSpace()
	hasInodes := s.FreeInodeCount > 16*lentInodeCount
	if s.AvailableBytes > 16*lentBytes+extraBytes && hasInodes {
		return use()
	}
	if hasInodes {
		return v.LendBlocks(extraBytes, use)
	}
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	if holdOpens != nil {
		defer holdOpens()()
	}
	return v.lowerReserve(extraBytes, func() error { return v.lendInodes(use) })
}

// LendBlocks is LendSpace for a function that creates no file.
func (v *Volume) LendBlocks(extraBytes int64, use func() error) error {
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	return v.lowerReserve(extraBytes, use)
}

// lowerReserve makes at least lentBytes and extraBytes available while use runs. The caller holds spaceMutex.
func (v *Volume) lowerReserve(extraBytes int64, use func() error) error {
	err := v.applyReserve(min(v.GetSpace().AvailableBytes, 0) - lentBytes - extraBytes)
	if err == nil {
		err = use()
	}
	return errors.Join(err, v.applyReserve(0))
}

func (v *Volume) lendInodes(use func() error) error {
	creators := pause.WatchCreators(v.root)
	defer creators.Close()
	defer v.CreateSpareInodes()
	for index := 0; ; {
		for ; index < v.getSpareCount() && v.GetSpace().FreeInodeCount < lentInodeCount; index++ {
			_ = unix.Unlinkat(v.root, getSpareName(index), 0) // A job may have taken it during an earlier call.
			creators.PauseAll()
		}
		err := use()
		if err == nil || index == v.getSpareCount() || v.GetSpace().FreeInodeCount >= lentInodeCount {
			return err
		}
	}
}

// CreateSpareInodes sets aside the inodes for LendSpace, as far as it can.
func (v *Volume) CreateSpareInodes() {
	for index := range v.getSpareCount() {
		_ = unix.Mknodat(v.root, getSpareName(index), unix.S_IFREG|0o600, 0) // It usually exists.
	}
}
