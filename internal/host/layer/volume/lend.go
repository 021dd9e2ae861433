package volume

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/pause"
)

func getSpareName(index int) string { return fmt.Sprint("spare", index) }

func (v *Volume) getSpareCount() int { return max(v.SpareInodeCount, lentInodeCount) }

// LendSpace lets use create a few files and directories, even if jobs have taken every block and every inode.
//
// ext4 cannot reserve an inode, so a job can take one that was freed for use. Its process is then paused, and use is
// repeated while spare ones are left. holdOpens, unless it is nil, also stops jobs that start a process for each file.
func (v *Volume) LendSpace(holdOpens func() (admit func()), use func() error) error {
	s := v.GetSpace()
	hasInodes := s.FreeInodeCount > 16*lentInodeCount
	if s.AvailableBytes > 16*lentBytes && hasInodes {
		return use()
	}
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	if holdOpens != nil && !hasInodes {
		defer holdOpens()()
	}
	err := v.applyReserve(min(v.GetSpace().AvailableBytes, 0) - lentBytes)
	if err == nil && hasInodes {
		err = use()
	} else if err == nil {
		err = v.lendInodes(use)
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
