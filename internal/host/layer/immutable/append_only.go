package immutable

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// directoryLocks serialize the changes of a directory's flags, by inode number. The ioctl sets all flags at once, so a
// change of the append-only flag could otherwise undo a concurrent read-only switch.
var directoryLocks [256]sync.Mutex

func setDirectoryFlags(directory int, changed uint32, isSet bool) error {
	_, inode := fd.GetIdentity(directory)
	lock := &directoryLocks[inode%uint64(len(directoryLocks))]
	lock.Lock()
	defer lock.Unlock()
	return SetFlags(directory, changed, isSet)
}

// SetAppendOnly sets or clears the flag with which a directory gains entries, but loses and replaces none.
func SetAppendOnly(directory int, isSet bool) error {
	return setDirectoryFlags(directory, appendFlag, isSet)
}

// IsAppendOnly reports whether directory has that flag. A directory of the overlay has its upper directory's.
func IsAppendOnly(directory int) bool {
	flags, err := unix.IoctlGetUint32(directory, unix.FS_IOC_GETFLAGS)
	return err == nil && flags&appendFlag != 0
}
