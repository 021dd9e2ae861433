package gate

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// probeMask is an event that no group of the daemon receives, so that ignoring it has no effect.
const probeMask = unix.FAN_ACCESS

// ProbeWriters calls use with a function that reports whether a regular file is now open for writing, or mapped from
// such a descriptor. A job can neither wait for that function nor fail because of it. If it fails, its result is true.
// No TestWriters for the file runs until use returns.
func (g *Gate) ProbeWriters(file int, use func(hasWriter func() (bool, error)) error) error {
	defer g.lockFile(file)()
	return use(func() (bool, error) {
		if g.ProbeGroup != nil {
			return probeWriters(g.ProbeGroup.GetDescriptor(), file)
		}
		group := g.acquireGroup()
		defer g.releaseGroup()
		if group < 0 {
			return true, errcode.Unavailable.Errorf(
				"cannot test a file for writers, because no fanotify group is left: raise fs.fanotify.max_user_groups")
		}
		return probeWriters(group, file)
	})
}

// probeWriters relies on the kernel's rule that a file that is open for writing gets no ignore mask which a write
// would clear. The call succeeds all the same, so only the removal of the mark shows whether it was added.
func probeWriters(group, file int) (hasWriter bool, err error) {
	if err := unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_IGNORED_MASK, probeMask, file, ""); err != nil {
		return true, fmt.Errorf("test a file for writers with a fanotify mark: %w", err)
	}
	err = unix.FanotifyMark(group, unix.FAN_MARK_REMOVE|unix.FAN_MARK_IGNORED_MASK, probeMask, file, "")
	if errors.Is(err, unix.ENOENT) {
		return true, nil
	}
	return err != nil, err
}
