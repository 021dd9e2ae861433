package freeze

import (
	"errors"
	"io"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// helperName is the only argument of the helper process, whose descriptor helperRoot is in the filesystem.
	helperName = "layer-freezer"
	helperRoot = 3
	// maxDuration is when the helper ends a freeze by itself.
	maxDuration = 10 * time.Second
	// These are FIFREEZE and FITHAW, which package unix lacks.
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

// The helper is this program again. Every program that can start one, test binaries too, must therefore act as one.
func init() {
	if len(os.Args) == 1 && os.Args[0] == helperName {
		var errno unix.Errno
		errors.As(runHelper(), &errno)
		unix.Exit(int(errno)) // With the race detector, os.Exit sleeps for a second.
	}
}

// runHelper freezes the filesystem, writes one byte, and thaws it at the end of its input or after maxDuration.
func runHelper() error {
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE)
	timeout := time.After(maxDuration)
	inputClosed := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the freeze too.
		close(inputClosed)
	}()
	isFrozen := make(chan struct{})
	go restartSplices(helperRoot, isFrozen)
	if err := unix.IoctlSetInt(helperRoot, freezeRequest, 0); err != nil {
		return err
	}
	close(isFrozen)
	_, _ = os.Stdout.Write([]byte{0}) // If the daemon has died, the input is closed.
	select {
	case <-inputClosed:
	case <-timeout:
	}
	return Thaw(helperRoot)
}

// Thaw ends any freeze of the filesystem of the directory root, such as that of a helper that was killed together with
// its daemon.
func Thaw(root int) error {
	if err := unix.IoctlSetInt(root, thawRequest, 0); !errors.Is(err, unix.EINVAL) { // EINVAL: it is not frozen.
		return os.NewSyscallError("FITHAW", err)
	}
	return nil
}
