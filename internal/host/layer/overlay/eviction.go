package overlay

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	maxEvictionCount = 32
	// evictionTimeout ends the repeats, each of which can wait for a job's sync of the overlay.
	evictionTimeout = 100 * time.Millisecond
)

// EvictInodes drops the overlay's unused inodes, as every reconfiguration of a superblock does. It repeats that, to
// reach those that a system call is using just then. It needs no working lower filesystem.
func (m *Mount) EvictInodes() error {
	deadline := time.Now().Add(evictionTimeout)
	for count := 0; count == 0 || count < maxEvictionCount && time.Now().Before(deadline); count++ {
		context, err := unix.Fspick(m.root, "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
		if err != nil {
			return os.NewSyscallError("fspick", err)
		}
		err = unix.FsconfigReconfigure(context)
		fd.Close(context)
		if err != nil {
			return os.NewSyscallError("fsconfig", err)
		}
	}
	return nil
}
