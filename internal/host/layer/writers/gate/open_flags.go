package gate

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The numbers of open and creat, which only amd64 has.
const (
	openCall  = 2
	creatCall = 85
)

// writeFlags are those of which an open for writing has at least one.
const writeFlags = unix.O_ACCMODE | unix.O_TRUNC

// readOpenFlags reads the arguments of the system call in which the thread tid waits, because a permission event
// lacks them. For a call that it does not know, such as execve, flags is 0, so that no read is ever rejected.
func readOpenFlags(tid int) (flags uint64, isKnown bool) {
	directory := "/proc/" + strconv.Itoa(tid)
	text, _ := os.ReadFile(directory + "/syscall") // The thread may have been killed.
	for deadline := time.Now().Add(time.Second); strings.HasPrefix(string(text), "running") &&
		time.Now().Before(deadline); {
		time.Sleep(50 * time.Microsecond) // The thread queues its event before it sleeps.
		text, _ = os.ReadFile(directory + "/syscall")
	}
	var call int
	var first, second, third uint64
	_, _ = fmt.Sscanf(string(text), "%d %v %v %v", &call, &first, &second, &third) // Otherwise flags stays 0.
	switch {
	case call == unix.SYS_OPENAT:
		flags = third
	case call == unix.SYS_OPENAT2:
		var how [8]byte
		if memory, err := fd.OpenFile(unix.AT_FDCWD, directory+"/mem"); err == nil {
			_, _ = unix.Pread(memory, how[:], int64(third))
			fd.Close(memory)
		}
		flags = binary.NativeEndian.Uint64(how[:])
	case call == openCall && runtime.GOARCH == "amd64":
		flags = second
	case call == creatCall && runtime.GOARCH == "amd64":
		flags = unix.O_WRONLY | unix.O_CREAT
	default:
		return 0, false
	}
	return flags, true
}
