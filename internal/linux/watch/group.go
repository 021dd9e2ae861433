// Package watch collects fanotify events on the layers' filesystems as hints of where to look for changes.
package watch

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	entryMask = unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVED_FROM | unix.FAN_MOVED_TO
	eventMask = entryMask | unix.FAN_OPEN | unix.FAN_MODIFY | unix.FAN_CLOSE_WRITE | unix.FAN_ATTRIB | unix.FAN_ONDIR

	bufferSize   = 128 << 10
	maxEventSize = 1024
	// maxDrainReadCount reads hold more events than the kernel queues by default.
	maxDrainReadCount = 256
	// batchInterval lets the kernel merge events, and saves writers the cost of a wake-up per event.
	batchInterval = 2 * time.Millisecond
)

// Group reads the events of any number of layers with one goroutine.
//
// mutex guards the fields below it and the hints of every Subscription. Events are read and delivered in one critical
// section, so a caller that drains the queue has every earlier event in its hints, or finds them Incomplete.
type Group struct {
	// stopEvent is an eventfd that ends the goroutine.
	stopEvent int
	reader    sync.WaitGroup

	mutex sync.Mutex
	// descriptor is -1 after Close.
	descriptor  int
	buffer      []byte
	filesystems map[filesystemID]*filesystem
	threads     map[int]*threadState
}

// NewGroup starts a group.
func NewGroup() (*Group, error) {
	const reports = unix.FAN_REPORT_DFID_NAME_TARGET | unix.FAN_REPORT_TID
	descriptor, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK|reports, unix.O_RDONLY)
	if err != nil {
		return nil, os.NewSyscallError("fanotify_init", err)
	}
	stopEvent, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(descriptor))
	}
	group := &Group{
		stopEvent: stopEvent, descriptor: descriptor, buffer: make([]byte, bufferSize),
		filesystems: map[filesystemID]*filesystem{}, threads: map[int]*threadState{},
	}
	group.reader.Go(func() {
		// Go's poller would stay registered during the sleep, and every event would make its writer wake a thread.
		polled := []unix.PollFd{
			{Fd: int32(descriptor), Events: unix.POLLIN}, {Fd: int32(stopEvent), Events: unix.POLLIN},
		}
		for polled[1].Revents == 0 {
			_, _ = unix.Poll(polled, -1) // After a failure, the loop only runs once more than it needs to.
			group.mutex.Lock()
			group.drainLocked()
			group.mutex.Unlock()
			time.Sleep(batchInterval)
		}
	})
	return group, nil
}

// GetDescriptor returns the fanotify group. Neither the call nor a use of its result may overlap with Close.
func (g *Group) GetDescriptor() int { return g.descriptor }

// Close stops the group. Its subscriptions give incomplete hints from then on.
func (g *Group) Close() error {
	if _, err := unix.Write(g.stopEvent, binary.NativeEndian.AppendUint64(nil, 1)); err != nil {
		return os.NewSyscallError("write eventfd", err)
	}
	g.reader.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := errors.Join(unix.Close(g.descriptor), unix.Close(g.stopEvent))
	g.descriptor = -1
	return err
}

// drainLocked delivers every event that was queued before the call.
func (g *Group) drainLocked() {
	for range maxDrainReadCount {
		length, err := unix.Read(g.descriptor, g.buffer)
		if errors.Is(err, unix.EAGAIN) {
			return
		} else if err != nil {
			break
		}
		g.deliverEvents(g.buffer[:length])
		if length < bufferSize-maxEventSize {
			return
		}
	}
	g.markAllIncomplete()
}

func (g *Group) deliverEvents(buffer []byte) {
	for len(buffer) > 0 {
		event, length := parseEvent(buffer)
		// The kernel omits a file handle that it fails to encode.
		if length == 0 || event.object == 0 || event.mask&unix.FAN_Q_OVERFLOW != 0 {
			g.markAllIncomplete()
			return
		}
		g.routeEvent(&event)
		buffer = buffer[length:]
	}
}

func (g *Group) markAllIncomplete() {
	for _, owner := range g.filesystems {
		for _, subscription := range owner.subscriptions {
			subscription.hints.markIncomplete()
			subscription.changeCount.Add(1)
			subscription.removalCount.Add(1)
		}
	}
}
