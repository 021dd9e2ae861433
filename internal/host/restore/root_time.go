package restore

import (
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// RootTimeRepair remembers an mtime that a restore could not give back to the mount's root, because a read-only switch
// followed the creation or removal of a directory. The zero value is ready, and it is safe for concurrent use.
type RootTimeRepair struct {
	pending atomic.Pointer[modTimeChange]
}

type modTimeChange struct{ before, after tree.Timestamp }

// apply undoes the pending change, unless a job has changed the mtime of root since.
func (r *RootTimeRepair) apply(root *os.File) error {
	change := r.pending.Load()
	if change == nil {
		return nil
	}
	modTime, err := readModTime(root)
	if err == nil && modTime == change.after {
		err = setModTime(root, change.before)
	}
	if err == nil {
		r.pending.Store(nil)
	} else if errors.Is(err, unix.EPERM) {
		return nil // A root that a job has made immutable must not keep the restore pending.
	}
	return err
}

func readModTime(file *os.File) (tree.Timestamp, error) {
	var status unix.Stat_t
	err := unix.Fstat(getDescriptor(file), &status)
	return getModTime(&status), err
}

// keepRootModTime is keepModTime for c.Root. If only setting the mtime fails, c.RootTimeRepair takes that over.
func (c *Config) keepRootModTime(change func() error) error {
	if err := c.RootTimeRepair.apply(c.Root); err != nil {
		return err
	}
	before, err := readModTime(c.Root)
	if err != nil {
		return err
	}
	var changeErr error
	err = keepModTime(c.Root, func() error {
		changeErr = change()
		return changeErr
	})
	if err != nil && changeErr == nil {
		if after, statErr := readModTime(c.Root); statErr == nil {
			c.RootTimeRepair.pending.Store(&modTimeChange{before: before, after: after})
		}
	}
	return err
}
