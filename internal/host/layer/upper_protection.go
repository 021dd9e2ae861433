package layer

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/immutable"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// ProtectUpperEntries makes the removal or replacement of each entry that the layer itself has in a directory fail
// with EPERM, for jobs too, until release is called. Removing an entry of the base still works, because that only adds
// a whiteout. merged is the overlay's directory at path, and must have been copied up.
//
// The protection is the upper directory's append-only flag. It outlasts a crash, until ClearUpperProtection.
func (l *Layer) ProtectUpperEntries(path string, merged *os.File) (release func() error, err error) {
	var upper int
	err = l.useVolume(func() (err error) {
		upper, err = fd.OpenBeneath(l.root, overlay.UpperDirectory+"/"+path)
		return err
	})
	if err != nil {
		return nil, err
	}
	release = func() error {
		defer fd.Close(upper)
		if err := immutable.SetAppendOnly(upper, false); err != nil {
			return err
		}
		if _, err := unix.Fgetxattr(upper, protectionAttribute, nil); !errors.Is(err, unix.ENODATA) {
			return nil //nolint:nilerr // A job's own flag stays.
		}
		// An overlay inode copies the flag when it is loaded, as after a reboot.
		return immutable.SetAppendOnly(int(merged.Fd()), false)
	}
	err = immutable.SetAppendOnly(upper, true)
	if err == nil && !immutable.IsAppendOnly(int(merged.Fd())) {
		err = fmt.Errorf("directory %q has been moved", path)
	}
	if err != nil {
		return nil, errors.Join(err, release())
	}
	return release, nil
}

// ClearUpperProtection ends a ProtectUpperEntries of a dead process, if there is one.
func (l *Layer) ClearUpperProtection(path string, merged *os.File) error {
	if !immutable.IsAppendOnly(int(merged.Fd())) {
		return nil
	}
	release, err := l.ProtectUpperEntries(path, merged)
	if err != nil {
		return err
	}
	return release()
}

// SealAfterUnlink calls unlink, which removes the layer's own regular file at path, and makes the file immutable if
// that was its last name. An open for writing that had resolved the name earlier then fails with EPERM, where it would
// have returned a file whose data is lost.
func (l *Layer) SealAfterUnlink(path string, unlink func() error) error {
	var upper int
	err := l.useVolume(func() (err error) {
		upper, err = fd.OpenBeneath(l.root, overlay.UpperDirectory+"/"+path)
		return err
	})
	if err != nil {
		return err
	}
	defer fd.Close(upper)
	if err := unlink(); err != nil {
		return err
	}
	var status unix.Stat_t
	if err := unix.Fstat(upper, &status); err != nil || status.Nlink > 0 {
		return err
	}
	return immutable.SetFlags(upper, immutable.Flag, true)
}
