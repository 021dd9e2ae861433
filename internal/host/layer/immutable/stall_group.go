package immutable

import (
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	stallTimeout = 5 * time.Millisecond
	// maxStalledCount bounds the threads that stalled changes occupy in the whole process.
	maxStalledCount = 2048
)

var stalledSlots = make(chan struct{}, maxStalledCount)

// stallGroup keeps a change of one file's flags from delaying those of other files. Such a change waits for the lock of
// the inode, which a write holds for as long as it waits for its source. That also stops the file's other writers.
type stallGroup struct{ stalled errgroup.Group }

// runChange returns the result of change, or nil after stallTimeout. Wait then has the result.
func (g *stallGroup) runChange(change func() error) error {
	result := make(chan error, 1)
	go func() { result <- change() }()
	select {
	case err := <-result:
		return err
	case <-time.After(stallTimeout):
	}
	select {
	case err := <-result:
		return err
	case stalledSlots <- struct{}{}:
	}
	g.stalled.Go(func() error {
		defer func() { <-stalledSlots }()
		return <-result
	})
	return nil
}

// runFileChange is runChange that spares the goroutine if file has no writer, and so no write that could block.
func (g *stallGroup) runFileChange(file int, change func() error) error {
	if _, err := unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return g.runChange(change)
	}
	_, _ = unix.FcntlInt(uintptr(file), unix.F_SETLEASE, unix.F_UNLCK) // The lease may have expired.
	return change()
}

// Wait returns the first error of a stalled change, once all have ended. No runChange may run meanwhile.
func (g *stallGroup) Wait() error { return g.stalled.Wait() }
